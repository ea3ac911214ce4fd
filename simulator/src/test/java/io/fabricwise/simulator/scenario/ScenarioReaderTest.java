package io.fabricwise.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioReaderTest {
  private static final Path SMALL = Path.of("../scenarios/small.yaml");
  private static final String FABRIC =
      "fabric: {pod_groups: [{pods: 4, tors_per_pod: 3, planes: [0, 1]}], spines_per_plane: 2}\n";

  private static Scenario parse(String yaml) {
    return ScenarioReader.parse("test.yaml", FABRIC + yaml);
  }

  @Test
  void readsTheReferenceScenarios() {
    Scenario tallgrass = ScenarioReader.read(Path.of("../scenarios/tallgrass.yaml"));

    assertThat(tallgrass.fabric().switches()).isEqualTo(6000);
    assertThat(tallgrass.mustHold().waitMillis()).containsEntry("p99_one_down", 100.0);
    assertThat(ScenarioReader.read(SMALL).change("cut"))
        .isEqualTo(
            new Change("cut", 13, 19, new Change.LinkDown(List.of(new Link("agg-0-1", "tor-8")))));
  }

  @Test
  void aWindowsFileReadsLikeACleanOne(@TempDir Path folder) throws IOException {
    String windows = "\uFEFF# café\r\n\r\n" + Files.readString(SMALL).replace("\n", "\r\n");

    assertThat(ScenarioReader.read(Files.writeString(folder.resolve("s.yaml"), windows)))
        .isEqualTo(ScenarioReader.read(SMALL));
  }

  @Test
  void takesEveryFormOfAValue() {
    Scenario scenario =
        parse(
            """
            history_s: '3600'
            incidents:
            - changes:
              - {id: gone, at: -60, kind: config, removes: old}
              - &old {id: old, at: initial, kind: config, file: te.conf, line: 4, stmt: {type: announce, rack: 'rack:2', home: 5}}
              - {<<: *old, id: twin, line: 5}
              - {id: new, at: 1e0, kind: app_deploy, app: app-te, version: 1.10,
                 bug: {type: omits_route, rule: r, devices: [tor-1, 'agg-?-0'], dst: 3, during: [2, 4], declared: no}}
              questions:
              - {at: 5, src: rack-1, dst: '3', about: [initial, 5], allow_refusal: true, truth: {require_incomplete: app-te}}
            must_hold: {excused: [1, 2]}
            """);

    assertThat(scenario.historySeconds()).isEqualTo(3600);
    assertThat(scenario.change("gone").action())
        .isEqualTo(new Change.RemoveLine("old", "te.conf", 4));
    assertThat(scenario.change("twin"))
        .isEqualTo(
            new Change(
                "twin",
                Seconds.INITIAL,
                Seconds.NEVER,
                new Change.WriteLine(
                    "te.conf", 5, new Statement.Announce(2, Optional.of("tor-5")))));
    var omission = new Bug.OmitsRoute(Names.of("tor-1", "agg-?-0"), Match.rack(3));
    assertThat(scenario.change("new").action())
        .isEqualTo(
            new Change.Deploy(
                "te", "1.10", Optional.of(new Bug("r", omission, false, new Span(2, 4)))));
    assertThat(scenario.questions().getFirst().leeway())
        .isEqualTo(new Question.Leeway(Names.of("app-te"), Names.NONE, true, false, false));
    assertThat(scenario.mustHold().excused()).containsExactly(new Span(1, 2));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          "colour: red" | unknown field 'colour' in the scenario
          "traffic: {packets_per_sec: 1}" | unknown field 'packets_per_sec' in traffic
          "traffic: {background_loss: 2}" | background_loss must be at most 1, not 2
          "duration_s: soon" | duration_s must be a number, not 'soon'
          "fabric: {}" | field 'fabric' is given twice
          "clocks: {skew_ms: 1]" | not valid YAML
          "incidents: [{changes: [{at: 1, kind: flood}]}]" | unknown kind 'flood'
          "incidents: [{changes: [{at: 1, kind: config, removes: x}]}]" | no change has the id 'x'
          "incidents: [{questions: [{at: 1, src: 1, dst: 12}]}]" | there is no rack 12
          "incidents: [{changes: [{at: 1, kind: app_failover, app: te, rollout_s: 2}]}]" | unknown field 'rollout_s'
          "incidents: [{questions: [{at: 1, src: 1}]}]" | field 'dst' is missing
          """)
  void refusesAMistakeByFileLineAndName(String line, String reason) {
    assertThatThrownBy(() -> parse("seed: 1\n" + line))
        .isInstanceOf(ScenarioException.class)
        .hasMessageStartingWith("test.yaml:3: " + reason);
  }

  @Test
  void delaysAreALeastAndAMost() {
    assertThatThrownBy(
            () ->
                ScenarioReader.parse(
                    "t.yaml", FABRIC.replace("2}", "2, propagation_ms: {app: [9, 1]}}")))
        .hasMessage("t.yaml:1: app must be [least, most]");
  }

  @Test
  void checksTheTotals() {
    assertThatThrownBy(
            () -> ScenarioReader.parse("t.yaml", FABRIC.replace("2}", "2, totals: {aggs: 9}}")))
        .hasMessage("t.yaml:1: totals says 9 aggs, but the fabric has 8");
  }

  @Test
  void anAppsNameCoversItsProcessesOnly() {
    assertThat(
            Names.of("app-te", "agg-?-*")
                .among(List.of("app-te", "app-te-2", "app-tenant", "agg-1-0", "agg-11-0")))
        .containsExactly("app-te", "app-te-2", "agg-1-0");
  }
}
