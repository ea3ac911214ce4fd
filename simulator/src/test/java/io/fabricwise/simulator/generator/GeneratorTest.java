package io.fabricwise.simulator.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.History;
import io.fabricwise.simulator.generator.Judge.Grade;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.scenario.Span;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A quick share of {@code fabricwise sim generate}, which replays any seed that fails here. */
class GeneratorTest {
  static Answer why(History history, Question question) {
    return new Diagnoser().why(history, question);
  }

  @Test
  void oneIncidentOfEachKindIsDiagnosedRightly() {
    Survey survey =
        Survey.run(0, Kind.values().length, EnumSet.allOf(Kind.class), GeneratorTest::why);

    assertThat(survey.kinds()).containsOnlyKeys(Kind.values());
    assertThat(survey.misses()).isEmpty();
    assertThat(survey.held()).isTrue();
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource({
    "9000407, a second link failure removes a member that a bug had kept",
    "10002772, a drain removes a member that a bug had kept",
    "9000014, a link failure steers packets away from a missing route",
    "9001136, a switch that drops silently dies just before the question"
  })
  void aLossThatAnUnrelatedChangeEndedIsStillFound(long seed, String story) {
    assertThat(Survey.run(seed, 1, EnumSet.allOf(Kind.class), GeneratorTest::why).misses())
        .as(story)
        .isEmpty();
  }

  @Test
  void aLateFailureDoesNotExcuseTheLossBeforeIt() {
    // Its c9 is a link failure at 2.513 s, and routing has 250 ms.
    Reruns reruns = Generated.of(13003001).oracle().reruns();

    assertThat(reruns.isWithinConvergence(new Span(2.513, 2.6), List.of("c9"))).isTrue();
    assertThat(reruns.isWithinConvergence(new Span(1, 2.6), List.of("c9"))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"4.5, true", "3.5, false"})
  void aLiftedDrainMayBeNamedOnlyIfItCameInTheSecondBeforeTheLoss(double lifted, boolean allowed) {
    Scenario scenario =
        ScenarioReader.parse(
            "undrained",
            """
            duration_s: 10
            fabric: {pod_groups: [{pods: 2, tors_per_pod: 1, planes: [0, 1]}], spines_per_plane: [1, 1]}
            incidents:
            - changes:
              - {id: drain, at: 1, until: %s, kind: config, file: drain.conf, line: 1, stmt: {type: drain, device: agg-0-0}}
              - {id: discard, at: 5, kind: config, file: te.conf, line: 1, stmt: {type: route, devices: agg-0-0, dst: 'rack:1', via: discard}}
            """
                .formatted(lifted));

    Finding finding = new Oracle(scenario, 0, 1).find(new Span(0, 10)).orElseThrow();

    assertThat(finding.causes()).containsExactly("discard");
    assertThat(finding.allowed().contains("drain")).isEqualTo(allowed);
  }

  @Test
  void aSeedAlwaysGivesTheSameFile() {
    long seed = Kind.MUTATION.ordinal();

    assertThat(Generated.of(seed).text()).isEqualTo(Generated.of(seed).text());
  }

  @Test
  void anAnswerThatNamesOnlyOneOfTwoJointCausesIsWrong() {
    Survey survey =
        Survey.run(
            0,
            1,
            EnumSet.of(Kind.PINNED_ROUTE),
            (history, question) -> withFirstCauseOnly(why(history, question)));

    assertThat(survey.held()).isFalse();
    assertThat(survey.misses())
        .singleElement()
        .satisfies(miss -> assertThat(miss.grade()).isEqualTo(Grade.WRONG))
        .satisfies(miss -> assertThat(miss.reason()).startsWith("does not name"));
  }

  private static Answer withFirstCauseOnly(Answer a) {
    return new Answer(
        a.verdict(),
        a.missing(),
        a.lagging(),
        a.window(),
        a.racks(),
        a.loss(),
        List.of(a.causes().getFirst()),
        CauseRelation.SINGLE,
        a.confirmed(),
        a.restores(),
        a.chain(),
        a.paths(),
        a.context(),
        a.failing(),
        a.working(),
        a.vertices());
  }
}
