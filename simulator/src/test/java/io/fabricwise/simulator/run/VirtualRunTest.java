package io.fabricwise.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.codec.Json;
import io.fabricwise.simulator.run.check.Asked;
import io.fabricwise.simulator.run.check.Proofs;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.scenario.Span;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scenarios in virtual time, answered by the real diagnosis. */
class VirtualRunTest {
  private static final String FABRIC =
      """
      fabric: {pod_groups: [{pods: 3, tors_per_pod: 4, planes: [0, 1]}], spines_per_plane: 2}
      tables: {routes: {tor: 100, agg: 100, spine: 100}, config_lines_per_app: 100}
      """;

  static void assertAllRight(Scenario scenario) throws IOException {
    List<Asked> asked = new VirtualRun(scenario).play(new Diagnoser()::why);

    assertThat(asked).isNotEmpty();
    assertThat(
            asked.stream()
                .filter(one -> !one.score().right() || !one.hole().isEmpty())
                .map(one -> one.describe() + one.hole()))
        .isEmpty();
  }

  /** Another file can be played with {@code -Dscenario=/its/path}. */
  @Test
  void everyQuestionOfAFileIsAnsweredRightly() throws IOException {
    assertAllRight(
        ScenarioReader.read(Path.of(System.getProperty("scenario", "../scenarios/small.yaml"))));
  }

  /** These seeds lose 0.42 and 0.57 in the two seconds between the rollout and the window's end. */
  @ParameterizedTest
  @ValueSource(ints = {36, 23})
  void aShareThatLateCountsLeaveFewSecondsForIsThePairsOwnCount(int seed) throws IOException {
    Scenario scenario =
        ScenarioReader.parse(
            "late counts",
            """
            seed: %d
            duration_s: 10
            fabric: {pod_groups: [{pods: 2, tors_per_pod: 2, planes: [0, 1, 2, 3]}], spines_per_plane: 1,
                     propagation_ms: {app: [5, 50], switch: [10, 400]}}
            traffic: {packets_per_s: 0, active_pairs: 0, asked_pair_pps: 20000}
            incidents:
            - changes:
              - {id: sink, at: 1, rollout_s: 4, kind: config, file: mitigation.conf, line: 20417,
                 stmt: {type: route, devices: agg-0-*, dst: 'rack:3/hi', via: discard}}
              questions:
              - {at: 10, src: 0, dst: 3, about: [0, 10], truth: {verdict: cause, loss: 0.5, causes: [sink]}}
            """
                .formatted(seed));
    var run = new VirtualRun(scenario);
    Question pulledBack = run.question(0, 3, new Span(0, 8));

    Asked asked = run.play((history, _) -> new Diagnoser().why(history, pulledBack)).getFirst();

    assertThat(Math.abs(asked.answer().at("/loss/share").asDouble() - 0.5)).isGreaterThan(0.07);
    assertThat(asked.score().right()).as(asked::describe).isTrue();
  }

  /**
   * Rerouting passes through three apps. The same fabric without the pin shows what its undo does.
   */
  @ParameterizedTest
  @CsvSource({"1000, false", "3000, false", "3400, true"})
  void aPinIsACauseOnlyOnceRoutingHasLeftTheDeadLink(int appMillis, boolean stillLosing)
      throws IOException {
    String pin =
        "- {id: pin, at: 1, kind: config, file: te.conf, line: 5120,"
            + " stmt: {type: route, devices: tor-0, dst: 'rack:9', via: agg-0-1}}";

    JsonNode unpinned = tenSecondsAfterACut(appMillis, "");
    JsonNode pinned = tenSecondsAfterACut(appMillis, pin);

    assertThat(unpinned.at("/loss/ended").isNull()).isEqualTo(stillLosing);
    assertThat(pinned.path("confirmed").asBoolean()).isTrue();
    assertThat(pinned.path("relation").asText()).isEqualTo(stillLosing ? "single" : "joint");
  }

  private static JsonNode tenSecondsAfterACut(int appMillis, String pin) throws IOException {
    Scenario scenario =
        ScenarioReader.parse(
            "slow routing",
            """
            duration_s: 60
            fabric: {pod_groups: [{pods: 3, tors_per_pod: 4, planes: [0, 1]}], spines_per_plane: 2,
                     propagation_ms: {app: [%d, %d], switch: [10, 10]}}
            incidents:
            - changes:
              %s
              - {id: cut, at: 30, kind: link_down, links: [[tor-0, agg-0-1]]}
              questions:
              - {at: 50, src: 0, dst: 9, about: [20, 40], truth: {verdict: cause, causes: [cut]}}
            """
                .formatted(appMillis, appMillis, pin));
    return new VirtualRun(scenario).play(new Diagnoser()::why).getFirst().answer();
  }

  @Test
  void aRolloutWithItsControllerHeldBackIsIncompleteUntilTheRecordsArrive() throws IOException {
    assertAllRight(
        ScenarioReader.parse(
            "held back",
            FABRIC
                + """
                change_rate: {bursts: [{at: 1, rules: 50000, over_s: 2}], in_use_share: 0.2}
                recorder_faults: [{kind: agent_cutoff, target: app-acl, at: 1, until: 10}]
                incidents:
                - changes:
                  - {id: deny, at: 2, kind: config, file: acl.conf, line: 7,
                     stmt: {type: acl, devices: tor-9, priority: 500, action: deny, src: any, dst: 'rack:9'}}
                  questions:
                  - {at: 4, src: 1, dst: 9, about: [0, 4], truth: {require_incomplete: [app-acl]}}
                  - {at: 9, src: 1, dst: 9, about: [0, 9], truth: {require_incomplete: [app-acl]}}
                  - {at: 11, src: 1, dst: 9, about: [0, 4], truth: {verdict: cause, symptom: acl_deny, causes: [deny]}}
                """));
  }

  @Test
  void aDrainIsNotBlamedForTheOldTablesOfASwitchThatCannotReport() throws IOException {
    assertAllRight(
        ScenarioReader.parse(
            "old tables",
            """
            fabric: {pod_groups: [{pods: 4, tors_per_pod: 3, planes: [0, 1]}], spines_per_plane: 1, zones: 2, cores_per_plane: 1}
            recorder_faults: [{kind: agent_cutoff, target: tor-7, at: 1, until: 10}]
            incidents:
            - decoys: [{id: drain, at: 2, kind: config, file: drain.conf, line: 3, stmt: {type: drain, device: core-1-0}}]
              questions:
              - {at: 9, src: 7, dst: 2, about: [0, 4], truth: {require_incomplete: [tor-7]}}
              - {at: 12, src: 7, dst: 2, about: [0, 4], truth: {verdict: no_fault}}
            """));
  }

  @Test
  void loadQuestionsWithNoWindowAreRightOnASlowNetworkThatMovesTraffic() throws IOException {
    assertAllRight(
        ScenarioReader.parse(
            "on call",
            """
            duration_s: 45
            fabric: {pod_groups: [{pods: 4, tors_per_pod: 6, planes: [0, 1]}], spines_per_plane: 2,
                     propagation_ms: {app: [100, 900], switch: [500, 4000]}}
            change_rate: {phases: [{per_s: 100}], in_use_share: 0.2, reroute_share: 0.1}
            traffic: {packets_per_s: 1000, active_pairs: 50}
            incidents:
            - id: wall
              changes:
              - {id: wall, at: 5, until: 25, rollout_s: 6, kind: config, file: acl.conf, line: 7,
                 stmt: {type: acl, devices: agg-1-*, action: deny, dst: 'pod:1'}}
              decoys: [{at: 4, kind: app_deploy, app: acl, version: '1.1'}]
              questions: [{at: 20, src: 0, dst: 7, about: [0, 20], truth: {verdict: cause, loss: 1, causes: [wall]}}]
            extra_incidents: {count: 6, between: [0, 10]}
            question_load:
              per_s: 2
              default_window_share: 0.7
              storms: [{at: 3, questions: 80, over_s: 40, incident: wall}]
            """));
  }

  /** The planted bug: diagnosis finds that an ancestor has not arrived, and keeps it to itself. */
  @Test
  void aMissingAncestorPassedOffAsCompleteIsCaught() throws IOException {
    Scenario scenario =
        ScenarioReader.parse(
            "planted",
            FABRIC
                + """
                recorder_faults: [{kind: agent_cutoff, target: app-acl, at: 1, until: 10}]
                incidents:
                - changes:
                  - {id: deny, at: 2, kind: config, file: acl.conf, line: 7,
                     stmt: {type: acl, devices: tor-9, priority: 500, action: deny, src: any, dst: 'rack:9'}}
                  questions: [{at: 9, src: 1, dst: 9, about: [0, 9]}]
                """);

    Asked honest = new VirtualRun(scenario).play(new Diagnoser()::why).getFirst();
    ObjectNode planted = honest.answer().deepCopy();
    planted.put("verdict", "unexplained").put("complete", true).putArray("missing");

    assertThat(honest.hole()).isEmpty();
    assertThat(Proofs.hole(planted)).get().asString().startsWith("cites app-acl/1/");
    // Nor can a node build such an answer.
    assertThatThrownBy(() -> Json.MAPPER.convertValue(planted, Answer.class))
        .hasMessageContaining("a complete answer lacks app-acl/1/");
  }

  @Test
  void aCrashedSwitchRestatesItsTablesWithTheirCauses() throws IOException {
    assertAllRight(
        ScenarioReader.parse(
            "crash",
            FABRIC
                + """
                recorder_faults: [{kind: agent_crash, target: tor-1, at: 1, until: 3}]
                incidents:
                - changes:
                  - {id: sink, at: 6, kind: config, file: te.conf, line: 7, stmt: {type: route, devices: agg-0-*, dst: 'rack:9', via: discard}}
                  questions:
                  - {at: 5, src: 1, dst: 9, about: [1.5, 2.5], truth: {require_incomplete: [tor-1]}}
                  - {at: 9, src: 1, dst: 9, about: [4, 9], truth: {verdict: cause, causes: [sink]}}
                """));
  }

  @Test
  void backdatedHistoryHoldsItsFaultsAndCounts() throws IOException {
    assertAllRight(
        ScenarioReader.parse(
            "history",
            FABRIC
                + """
                history_s: 7200
                change_rate: {history: {per_s: 1, rollouts_per_day: 24, rollout_changes: 2000, rollout_s: 30}}
                traffic: {packets_per_s: 2000, active_pairs: 20, history: {active_pairs: 10, counts_every_s: 60}}
                incidents:
                - changes:
                  - {id: pin, at: initial, kind: config, file: te.conf, line: 7, stmt: {type: route, devices: tor-1, dst: 'rack:9', via: agg-0-1}}
                  - {id: cut, at: -3000, until: -2000, kind: link_down, links: [[tor-1, agg-0-1]]}
                  - {id: rot, at: -900, until: -300, kind: silent_drop, device: agg-2-0, src: 'rack:5', dst: 'rack:10', share: 0.5}
                  - {id: stop, at: -600, kind: traffic_stop, src: 6, dst: 2}
                  questions:
                  - {at: 1, src: 1, dst: 9, about: [-7200, 1], truth: {verdict: cause, causes: [pin, cut], relation: joint, ended: -2000}}
                  - {at: 1, src: 1, dst: 9, about: [-1900, 1], truth: {verdict: no_fault}}
                  - {at: 1, src: 5, dst: 10, about: [-3600, 1], truth: {verdict: unexplained, where: [agg-2-0], loss: 0.25, ended: -300}}
                  - {at: 1, src: 6, dst: 2, about: [-3600, 1], truth: {verdict: no_fault}}
                """));
  }

  @Test
  void aSwitchThatDiesInHistoryIsKnownUpToItsDeath() throws IOException {
    assertAllRight(
        ScenarioReader.parse(
            "dead",
            FABRIC
                + """
                history_s: 600
                incidents:
                - changes: [{id: dead, at: -300, kind: switch_down, devices: tor-9}]
                  questions: [{at: 3, src: 1, dst: 9, about: [-600, 3], truth: {verdict: cause, causes: [dead]}}]
                """));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4})
  void eachOfTheDemosFaultsIsFound(long seed) throws IOException {
    var run = new VirtualRun(Demo.scenario(seed));
    run.playUntil(5);

    Answer answer = new Diagnoser().why(run.history(), Question.of("17", "903"));

    var line = (Change.WriteLine) Demo.scenario(seed).change("fault").action();
    assertThat(answer.complete()).isTrue();
    assertThat(answer.causes())
        .singleElement()
        .extracting("file", "line")
        .containsExactly(line.file(), line.line());
  }
}
