package io.fabricwise.adapters.lab;

import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.Reason;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;

/** A small fabric of real programs, with a seeded fault. It needs a public, empty constructor. */
public interface Lab {
  /** A program, by name on the path or by absolute path, and the Debian package that has it. */
  record Need(String program, String debianPackage) {}

  /** Beyond what {@link Bench} needs. */
  List<Need> needs();

  /**
   * Builds the fabric, records it, and breaks it. Everything keeps running until the bench closes.
   *
   * @return the question to ask, once pings have failed and the fault has had time to show
   */
  Question run(Bench bench, ClusterFolder cluster, long seed, Consumer<String> progress)
      throws IOException, InterruptedException;

  /**
   * Whether the answer is about a loss that began after this time, and no longer waits for records,
   * such as those that show whether rerouting ends it.
   */
  static boolean showsLossAfter(Answer answer, Instant start) {
    return answer.loss() != null
        && answer.loss().began() != null
        && answer.loss().began().isAfter(start)
        && answer.missing().stream()
            .noneMatch(
                missing ->
                    missing.reason() == Reason.IN_FLIGHT || missing.reason() == Reason.LAGGING);
  }

  static Answer ask(ClusterApi api, Question question) throws IOException, InterruptedException {
    return Json.read(ClusterApi.await(api.why(question)), Answer.class);
  }

  /** Whether the loss has ended in the tables, and probes have arrived since. */
  static boolean showsRepair(Answer answer) {
    return answer.loss() != null
        && answer.loss().ended() != null
        && answer.context().unseen().isEmpty();
  }
}
