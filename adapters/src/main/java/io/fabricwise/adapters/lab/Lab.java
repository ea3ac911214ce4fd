package io.fabricwise.adapters.lab;

import static java.util.Objects.requireNonNull;

import io.fabricwise.adapters.Caveats;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A small fabric of real programs, with a seeded fault. It needs a public, empty constructor. */
public interface Lab {
  /** For how long probes must have arrived before a fabric counts as healthy. */
  Duration PROBED = Duration.ofSeconds(2);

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
        && !awaitsRecords(answer);
  }

  static boolean awaitsRecords(Answer answer) {
    return answer.missing().stream()
        .anyMatch(
            missing -> missing.reason() == Reason.IN_FLIGHT || missing.reason() == Reason.LAGGING);
  }

  static Answer ask(ClusterApi api, Question question) throws IOException, InterruptedException {
    return Json.read(ClusterApi.await(api.why(question)), Answer.class);
  }

  /** What answers questions. */
  interface Asked {
    Answer why(Question question) throws IOException, InterruptedException;
  }

  /**
   * Waits for a complete {@code no_fault}, and returns the question that got it. Its window begins
   * after the probes did. Of the time before, the tables must show that they delivered.
   */
  static Question awaitNoFault(Asked recorders, Question question)
      throws IOException, InterruptedException {
    AtomicReference<Question> probed = new AtomicReference<>();
    AtomicReference<Answer> last = new AtomicReference<>();
    Bench.await(
        () -> "the tables and the probes to be recorded: " + summary(requireNonNull(last.get())),
        () -> {
          Answer whole = recorders.why(question);
          Question recent = question.during(whole.window().until().minus(PROBED), null);
          probed.set(recent);
          Answer judged = showsNoLoss(whole) ? recorders.why(recent) : whole;
          last.set(judged);
          return showsNoLoss(whole) && judged.verdict() == Verdict.NO_FAULT;
        });
    return requireNonNull(probed.get());
  }

  private static String summary(Answer answer) {
    return "%s, loss %s, missing %s".formatted(answer.window(), answer.loss(), answer.missing());
  }

  /**
   * Whether the tables are known to have delivered throughout the window. A gap in a kernel's
   * listing says nothing of them, nor do probes that a starved switch once dropped, and no wait
   * would undo either.
   */
  static boolean showsNoLoss(Answer answer) {
    return Stream.concat(Stream.ofNullable(answer.loss()), answer.context().earlier().stream())
            .allMatch(loss -> loss.symptom() == Outcome.SILENT && loss.ended() != null)
        && answer.context().unmodelled().isEmpty()
        && answer.missing().stream()
            .allMatch(
                missing ->
                    missing.reason() == Reason.UNMODELLED
                        || (missing.reason() == Reason.GAP && Caveats.isKernel(missing.device())));
  }

  /**
   * Whether the loss has ended in the tables, probes have arrived since, and no record is awaited.
   */
  static boolean showsRepair(Answer answer) {
    return answer.loss() != null
        && answer.loss().ended() != null
        && answer.context().unseen().isEmpty()
        && !awaitsRecords(answer);
  }
}
