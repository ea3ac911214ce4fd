package io.fabricwise.cli.rehearse;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.cli.common.Output;
import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.diagnosis.LossSearch;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.simulator.generator.Generated;
import io.fabricwise.simulator.generator.Kind;
import io.fabricwise.simulator.generator.Survey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "generate",
    description =
        "Diagnoses random incidents in virtual time, and checks each answer. Exits 0 only if none is wrong and 99%% are right.",
    footer = {
      "%nExamples: fabricwise sim generate --count 300 --seed 1",
      "          fabricwise sim generate --seed 17 --write incident.yaml"
    })
final class GenerateCommand implements Callable<Integer> {
  private static final int MAX_COUNT = 1_000_000;

  @Option(names = "--count", paramLabel = "N", description = "How many incidents (default: 300).")
  @Nullable Integer count;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "The first incident's seed; the others count up from it (default: 0).")
  long seed;

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      split = ",",
      description = "Skip the seeds of other kinds. One of: ${COMPLETION-CANDIDATES}.")
  List<Kind> kinds = new ArrayList<>();

  @Option(
      names = "--write",
      paramLabel = "FILE",
      description = "Diagnose only the incident of --seed, and write it as a file for 'sim run'.")
  @Nullable Path file;

  @Option(
      names = "--lists",
      description =
          "Check 'losses' and each change's 'impact', over all rack pairs, and not 'why'.")
  boolean lists;

  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    int incidents = count != null ? count : file == null ? 300 : 1;
    require(incidents >= 1 && incidents <= MAX_COUNT, "--count is 1 to %s", MAX_COUNT);
    if (file != null) {
      require(count == null && kinds.isEmpty(), "--write goes with --seed, not --count or --kind");
      Files.writeString(file, Generated.of(seed).text());
    }
    Set<Kind> among = kinds.isEmpty() ? EnumSet.allOf(Kind.class) : EnumSet.copyOf(kinds);
    Survey survey =
        lists
            ? Survey.ofLists(seed, incidents, among, GenerateCommand::list)
            : Survey.run(
                seed,
                incidents,
                among,
                (history, question) -> new Diagnoser().why(history, question));
    output.print(survey, survey::text);
    return survey.held() ? Output.DONE : Output.FAILED;
  }

  static List<LossList> list(MemoryHistory history, Question question, List<String> changes) {
    Supplier<LossSearch> search =
        () ->
            new LossSearch(
                history, history.devices(), new Diagnoser(), LossSearch.MAX_DEVICE_SECONDS);
    int all = Integer.MAX_VALUE;
    List<LossList> lists = new ArrayList<>();
    lists.add(search.get().losses(question.since(), question.until(), all));
    lists.addAll(search.get().impacts(changes, question.since(), question.until(), all));
    return lists;
  }
}
