package io.fabricwise.simulator.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Relations;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.history.History;
import io.fabricwise.simulator.generator.Judge.Grade;
import io.fabricwise.simulator.generator.Judge.Ruling;
import io.fabricwise.simulator.generator.Withholding.How;
import io.fabricwise.simulator.generator.Withholding.Withheld;
import io.fabricwise.simulator.run.VirtualRun;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Names;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.scenario.Seconds;
import io.fabricwise.simulator.scenario.Span;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * With records withheld, an answer is the true one, or incomplete with only withheld devices named.
 * {@code -Dwithheld.seed=S -Dwithheld.count=N} runs other incidents.
 */
class WithheldRecordsTest {
  private static final int WITHHOLDINGS = 12;

  /** {@code fault} is empty if the answer passes. */
  private record Trial(String how, boolean complete, String fault) {}

  @Test
  void anAnswerIsTrueOrNamesWhatWasWithheld() {
    List<Trial> trials =
        LongStream.range(0, Integer.getInteger("withheld.count", Kind.values().length))
            .parallel()
            .mapToObj(i -> new Incident(Long.getLong("withheld.seed", 300) + i).trials())
            .flatMap(List::stream)
            .toList();

    System.out.println(
        "withheld: "
            + trials.stream()
                .collect(
                    Collectors.groupingBy(
                        trial ->
                            trial.how()
                                + (!trial.fault().isEmpty()
                                    ? " failed"
                                    : trial.complete() ? " true" : " incomplete"),
                        TreeMap::new,
                        Collectors.counting())));
    assertThat(trials.stream().map(Trial::fault).filter(fault -> !fault.isEmpty())).isEmpty();
    assertThat(trials).anyMatch(Trial::complete).anyMatch(trial -> !trial.complete());
  }

  @Test
  void aBrokenAppIsNotNamedForASwitchThatCannotBeRead() {
    assertThat(new Incident(8000146).trials()).extracting(Trial::fault).containsOnly("");
  }

  private static final class Incident {
    private final Generated incident;
    private final Question asked;
    private final VirtualRun run;
    private final SplittableRandom random;

    /** Those that the true answer rests on, and those that the packets pass. */
    private final List<String> involved = new ArrayList<>();

    Incident(long seed) {
      incident = Generated.of(seed);
      asked = incident.question();
      run = play(incident.scenario());
      random = new SplittableRandom(seed);
    }

    private VirtualRun play(Scenario scenario) {
      try {
        var played = new VirtualRun(scenario);
        played.playUntil(asked.at());
        return played;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private Answer why(History history) {
      return GeneratorTest.why(history, run.question(asked.src(), asked.dst(), asked.about()));
    }

    private Judge judgeWith(List<Span> gaps) {
      return new Judge(incident.scenario(), incident.oracle(), run.happenings(), gaps);
    }

    List<Trial> trials() {
      Answer whole = why(run.history());
      Ruling ruling = judgeWith(List.of()).rule(asked, whole);
      if (ruling.grade() != Grade.RIGHT) {
        return List.of(new Trial("nothing", false, "seed " + incident.seed() + ": " + ruling));
      }
      Stream.concat(
              whole.vertices().stream().map(Vertex::device),
              incident.oracle().waysAt(0).stream().flatMap(way -> way.path().stream()))
          .distinct()
          .forEach(involved::add);
      List<Trial> trials = new ArrayList<>();
      for (int i = 0; i < WITHHOLDINGS; i++) {
        trials.add(withhold(How.values()[i % How.values().length]));
      }
      trials.add(crash());
      return trials;
    }

    private String device() {
      List<String> among = random.nextInt(4) == 0 ? run.history().devices() : involved;
      return among.get(random.nextInt(among.size()));
    }

    private Trial withhold(How how) {
      Map<String, Withheld> withheld = new TreeMap<>();
      for (int i = random.nextInt(1, 4); i > 0; i--) {
        withheld.put(device(), new Withheld(how, run.clock().time(random.nextDouble(asked.at()))));
      }
      try {
        Answer answer = why(new Withholding(run.history(), withheld));
        List<Span> gaps = withheld.values().stream().map(this::span).toList();
        return judge(
            how.toString(), withheld.toString(), withheld.keySet(), judgeWith(gaps), answer);
      } catch (BadInputException e) {
        // With no inventory at all, the racks' names mean nothing.
        boolean fair = how == How.ABSENT && withheld.containsKey(Relations.INVENTORY_DEVICE);
        return new Trial(how.toString(), false, fair ? "" : "seed " + incident.seed() + ": " + e);
      }
    }

    private Span span(Withheld what) {
      return new Span(
          run.happenings().seconds(what.from()),
          what.how() == How.COUNTS_GAP ? run.happenings().seconds(what.gapEnd()) : Seconds.NEVER);
    }

    /** A real gap: the agent loses what it had not sent, and then restates its tuples. */
    private Trial crash() {
      String device = device();
      double at = Math.rint(random.nextDouble(1, 8) * 100) / 100;
      String fault =
          "recorder_faults: [{kind: agent_crash, target: %s, at: %s, until: %s}]"
              .formatted(device, at, at + 2);
      Scenario crashed = ScenarioReader.parse("crash", incident.text() + fault);
      VirtualRun played = play(crashed);
      var judge = new Judge(crashed, incident.oracle(), played.happenings());
      return judge("CRASH", fault, Set.of(device), judge, why(played.history()));
    }

    /** A dead switch withholds its own records, and only its monitor's can excuse that. */
    private boolean died(String device) {
      return incident.scenario().changes().stream()
          .anyMatch(
              c -> c.action() instanceof Change.SwitchDown(Names down) && down.matches(device));
    }

    private Trial judge(String how, String what, Set<String> withheld, Judge judge, Answer answer) {
      Ruling ruling = judge.rule(asked, answer);
      List<String> named = answer.missing().stream().map(Missing::device).toList();
      boolean passes =
          ruling.grade() == Grade.INCOMPLETE
              ? named.stream().anyMatch(withheld::contains)
                  && named.stream().allMatch(device -> withheld.contains(device) || died(device))
              : ruling.grade() != Grade.WRONG;
      return new Trial(
          how,
          answer.complete(),
          passes ? "" : "seed %s without %s: %s".formatted(incident.seed(), what, ruling));
    }
  }
}
