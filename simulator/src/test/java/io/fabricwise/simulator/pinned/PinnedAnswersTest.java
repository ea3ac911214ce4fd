package io.fabricwise.simulator.pinned;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.diagnosis.index.ForwardingIndex;
import io.fabricwise.diagnosis.read.TableIndex;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.History;
import io.fabricwise.simulator.generator.Generated;
import io.fabricwise.simulator.run.VirtualRun;
import io.fabricwise.simulator.run.check.Asked;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.scenario.Span;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * No answer changes, and none gets dearer, unless its commit says why. {@code -Dpinned.update}
 * writes the files anew.
 */
class PinnedAnswersTest {
  private static final Path FOLDER = Path.of("src/test/resources/pinned");
  private static final long FIRST_SEED = 60_000_000;
  private static final int SEEDS = 40;
  private static final int MOMENTS = 3;

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void questionsLikeThoseOfOncallWithTheIndexAndSharedFindings() throws IOException {
    VirtualRun run = new VirtualRun(ScenarioReader.read(FOLDER.resolve("oncall-small.yaml")));
    Diagnoser diagnoser = new Diagnoser(following(run.history()));
    List<Pin> pins = new ArrayList<>();
    List<Asked> asked =
        run.play(
            (history, question) -> {
              String name = "%s:%s>%s".formatted(pins.size(), question.src(), question.dst());
              return Pin.ask(name, diagnoser, history, question, pins::add);
            });

    assertThat(asked).map(Asked::describe).filteredOn(it -> !it.endsWith(": RIGHT")).isEmpty();
    compare(pins, "oncall.txt");
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void generatedIncidentsFromRawRecords() throws IOException {
    compare(
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
            .parallel()
            .mapToObj(PinnedAnswersTest::pinsOf)
            .flatMap(List::stream)
            .toList(),
        "generated.txt");
  }

  /** As the run goes on, about the present and about the time just after its last change. */
  private static List<Pin> pinsOf(long seed) {
    Generated incident = Generated.of(seed).timed();
    var asked = incident.question();
    VirtualRun run = start(incident.scenario());
    List<Pin> pins = new ArrayList<>();
    for (int moment = 1; moment <= MOMENTS; moment++) {
      double now = asked.at() * moment / MOMENTS;
      run.playUntil(now);
      double changed =
          incident.scenario().changes().stream()
              .mapToDouble(change -> change.at() + 0.3)
              .filter(at -> at <= now)
              .reduce(now / 2, Math::max);
      Question past = run.question(asked.src(), asked.dst(), new Span(0, changed));
      Question present = Question.of(past.src(), past.dst());
      Pin.ask(seed + "/" + moment + "/now", new Diagnoser(), run.history(), present, pins::add);
      Pin.ask(seed + "/" + moment + "/past", new Diagnoser(), run.history(), past, pins::add);
    }
    return pins;
  }

  private static VirtualRun start(Scenario scenario) {
    try {
      return new VirtualRun(scenario);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An index that is level with the history whenever it is asked, as a node's is on a good day. */
  private static TableIndex following(History history) {
    ForwardingIndex index = ForwardingIndex.of(history, List.of(), 0);
    Map<String, Long> loaded = new HashMap<>();
    return device -> {
      if (!Long.valueOf(history.now()).equals(loaded.put(device, history.now()))) {
        index.load(history, device, 0);
      }
      return index.device(device);
    };
  }

  private static void compare(List<Pin> pins, String name) throws IOException {
    Path file = FOLDER.resolve(name);
    if (Boolean.getBoolean("pinned.update")) {
      Files.write(
          file, Stream.concat(Stream.of(Pin.HEADING), pins.stream().map(Pin::toString)).toList());
    }
    List<Pin> pinned = Files.readAllLines(file).stream().skip(1).map(Pin::parse).toList();
    assertThat(pins).hasSameSizeAs(pinned);
    assertThat(
            IntStream.range(0, pins.size())
                .filter(i -> !pins.get(i).keepsTo(pinned.get(i)))
                .mapToObj(i -> "\n-" + pinned.get(i) + "\n+" + pins.get(i)))
        .as("%s. If this is meant, run with -Dpinned.update and say why in the commit", Pin.HEADING)
        .isEmpty();
  }
}
