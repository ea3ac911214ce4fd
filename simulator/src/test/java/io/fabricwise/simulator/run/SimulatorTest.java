package io.fabricwise.simulator.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.Evidence;
import io.fabricwise.model.codec.Json;
import io.fabricwise.simulator.scenario.ScenarioReader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run in real time, on recorder processes. */
class SimulatorTest {
  @Test
  void whatACrashedAgentDropsDoesNotCountAgainstTheRecordedShare() throws Exception {
    String yaml =
        """
        duration_s: 4
        recorders: {count: 1, cores_each: 1, one_machine: true}
        fabric: {pod_groups: [{pods: 2, tors_per_pod: 2, planes: [0]}], spines_per_plane: 1}
        traffic: {packets_per_s: 5000, active_pairs: 12}
        recorder_faults: [{kind: agent_crash, target: tor-3, at: 0.5, until: 3}]
        """;

    Report report = Simulator.run(ScenarioReader.parse("test", yaml), _ -> {});

    assertThat(report.json().at("/gap_seconds").asDouble()).isPositive();
    assertThat(report.json().at("/recorded_share").asDouble()).isEqualTo(1);
  }

  @Test
  void reportsAWrongAnswerAndAFaultThatItCannotMakeAndNothingElse(@TempDir Path folder)
      throws Exception {
    String yaml =
        """
        duration_s: 10
        fabric: {pod_groups: [{pods: 2, tors_per_pod: 2, planes: [0]}], spines_per_plane: 1}
        traffic: {asked_pair_pps: 100}
        recorder_faults:
        - {kind: wipe_disk, target: recorder-1, at: 2, until: 3}
        - {kind: power_loss, target: recorder-1, at: 2.5, until: 2.8}
        - {kind: partition, target: recorder-7, at: 2, until: 3}
        incidents:
        - changes:
          - {id: sink, at: initial, kind: config, file: te.conf, line: 7, stmt: {type: route, devices: tor-0, dst: 'rack:3', via: discard}}
          questions:
          - {id: true-one, at: 9, src: 0, dst: 3, about: [0, 4], truth: {verdict: never_worked, causes: [sink]}}
          - {id: false-one, at: 9, src: 1, dst: 3, about: [0, 4], truth: {verdict: cause, causes: [sink]}}
        """;

    Report report = Simulator.run(ScenarioReader.parse("test", yaml), _ -> {});

    assertThat(report.violations())
        .satisfiesExactly(
            wrong ->
                assertThat(wrong)
                    .startsWith("right_answers: question false-one")
                    .endsWith("verdict is no_fault, not cause"),
            fault ->
                assertThat(fault).startsWith("partition of recorder-7 at 2.0 s could not be made"));
    assertThat(report.json().at("/held").asBoolean(true)).isFalse();
    assertThat(report.json().at("/misses"))
        .map(miss -> miss.at("/answer/verdict").asText())
        .containsExactly("no_fault");
    assertThat(report.json().at("/wrong_grades"))
        .singleElement()
        .satisfies(
            kept -> {
              assertThat(kept.get("question").asText()).contains("false-one");
              byte[] evidence = kept.get("evidence").asText().getBytes(UTF_8);
              assertThat(
                      Json.MAPPER
                          .valueToTree(Evidence.repeat(evidence).answer())
                          .at("/verdict")
                          .asText())
                  .isEqualTo("no_fault");
            });
    assertThat(report.json().at("/recorded_share").asDouble()).isEqualTo(1);
    assertThat(report.json().at("/copies_restored_s").asDouble()).isPositive().isFinite();
    assertThat(report.json().at("/promise_checks")).hasSize(6).allMatch(count -> count.asInt() > 0);
    report.writeAnswers(folder.resolve("answers"));
    assertThat(Files.readAllLines(folder.resolve("answers")))
        .map(line -> Json.parse(line).at("/answer/verdict").asText())
        .containsExactlyInAnyOrder("never_worked", "no_fault");
  }
}
