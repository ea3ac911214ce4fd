package io.fabricwise.cli.ask;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.cli.common.Output;
import io.fabricwise.cli.common.Target;
import io.fabricwise.cli.text.AnswerText;
import io.fabricwise.cli.text.TraceText;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.diagnosis.Evidence;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.PairTrace;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.api.QuestionParameters;
import io.fabricwise.model.codec.BlankChecksum;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "why",
    description = "Says why packets from one rack stopped reaching another.",
    footer = "%nExample: fabricwise why 17 903 --since 10m")
public final class WhyCommand implements Callable<Integer> {
  @Mixin PairOptions pair = new PairOptions();
  @Mixin WindowOptions window = new WindowOptions();
  @Mixin Target target = new Target();
  @Mixin Output output = new Output();

  // Lets a reader check each step. Off because a proof has dozens of records, which bury the
  // verdict. Use it to audit an answer. The gain was not measured. No journal entry covers it.
  @Option(names = "--proof", description = "Also print every record of the proof.")
  boolean proof;

  @Option(
      names = "--working",
      arity = "2",
      paramLabel = "RACK",
      description = "Compare with the flow between these two racks.")
  List<String> working = new ArrayList<>();

  @Option(
      names = "--working-at",
      paramLabel = "T",
      description = "Compare with the flow as it was at this time.")
  @Nullable String workingAt;

  // Lets an answer be repeated after its records have expired. Off because the file holds config
  // lines, outside the cluster's access control. Use it for a post-mortem. The gain was not
  // measured. See journal/decisions/stored-formats.md.
  @Option(names = "--save", paramLabel = "FILE", description = "Also write the evidence to a file.")
  @Nullable Path save;

  @Option(
      names = "--from",
      paramLabel = "FILE",
      description = "Diagnose saved evidence, with no cluster.")
  @Nullable Path from;

  @Option(
      names = "--html",
      paramLabel = "FILE",
      description = "Also write a post-mortem that opens in any browser.")
  @Nullable Path html;

  @Override
  public Integer call() throws IOException, InterruptedException {
    window.parameters.forEach(pair::put);
    if (!working.isEmpty()) {
      pair.put("working_src", working.get(0));
      pair.put("working_dst", working.get(1));
    }
    pair.put("working_at", workingAt);
    if (from != null) {
      require(
          save == null && !pair.hasOptions(),
          "saved evidence holds its own question: give --from without other options");
      Answer answer = diagnose(from);
      try {
        return output.answer(answer, proof);
      } finally {
        if (html != null) {
          new PostMortem(answer, Map.of()).write(html);
        }
      }
    }
    Map<String, String> question = pair.checked();
    return target.talk(api -> ask(api, question));
  }

  private int ask(ClusterApi api, Map<String, String> question)
      throws IOException, InterruptedException {
    Answer answer;
    if (save == null) {
      answer = Target.get(api, "why", question, Answer.class);
    } else {
      byte[] evidence = ClusterApi.await(api.get("evidence", question));
      PrivateFiles.write(save, evidence);
      answer = diagnose(evidence);
    }
    try {
      int status = output.answer(answer, proof);
      if (!output.json && answer.verdict() == Verdict.NO_FAULT) {
        showWays(api, waysOf(question, answer));
      }
      return status;
    } finally {
      // The answer comes first, since this takes further questions. Its reader may have gone.
      if (html != null) {
        var report = new PostMortem(answer, question);
        report.askAbout(api);
        report.write(html);
      }
    }
  }

  /** The parameters of a trace of the same packets, at the end of the answer's window. */
  static Map<String, String> waysOf(Map<String, String> question, Answer answer) {
    Map<String, String> ways = new TreeMap<>(question);
    ways.keySet().retainAll(QuestionParameters.OF_TRACE);
    ways.put("at", answer.window().until().toString());
    return ways;
  }

  /** An answer with no fault has no paths of its own. It stands without them. */
  private static void showWays(ClusterApi api, Map<String, String> question)
      throws IOException, InterruptedException {
    PairTrace trace;
    try {
      trace = Target.get(api, "trace", question, PairTrace.class);
    } catch (IOException | BadInputException e) {
      Output.note("The ways were not traced: " + e.getMessage());
      return;
    }
    Output.lines(List.of(""));
    Output.lines(TraceText.of(trace));
  }

  private static boolean areAbout(List<String> racks, Question question) {
    return Stream.of(question.src(), question.dst())
        .map(QuestionParameters::rack)
        .toList()
        .equals(racks.stream().map(QuestionParameters::rack).toList());
  }

  private Answer diagnose(Path file) throws IOException {
    try {
      return diagnose(BlankChecksum.checked(Files.readAllBytes(file)));
    } catch (BadInputException e) {
      throw new BadInputException(file + ": " + e.getMessage(), e);
    }
  }

  private Answer diagnose(byte[] evidence) {
    Evidence.Outcome saved = Evidence.repeat(evidence);
    Question question = saved.question();
    require(
        from == null || pair.racks().isEmpty() || areAbout(pair.racks(), question),
        "the evidence is about %s to %s",
        question.src(),
        question.dst());
    if (!saved.repeated()) {
      Output.note("This is the answer as it was saved: this release needs more to repeat it.");
    } else if (!saved.differingFields().isEmpty()) {
      Output.note(
          "This answer differs from the saved one in "
              + String.join(", ", saved.differingFields())
              + ": another release gave that, or the file has been changed. It began: "
              + AnswerText.of(saved.saved(), false).getFirst());
    }
    return saved.answer();
  }
}
