package io.fabricwise.simulator.control;

import static io.fabricwise.simulator.control.Rehearsal.FABRIC;
import static io.fabricwise.simulator.control.StatementsTest.line;
import static io.fabricwise.simulator.control.StatementsTest.tables;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.simulator.control.config.Schema;
import io.fabricwise.simulator.fabric.Addresses;
import io.fabricwise.simulator.scenario.ScenarioException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class BugsTest {
  private static final String OMIT =
      "omits_route, rule: rack_routes, devices: spine-1-0, dst: 'rack:7'";
  private static final String DENY =
      "acl, devices: 'tor-?', priority: 5, action: deny, src: 'rack:0', dst: 'rack:6'";

  static List<String> apps() {
    return Schema.APPS;
  }

  private static String deploy(String when, String app, String version, String bug) {
    return "{%s, kind: app_deploy, app: %s, version: '%s'%s}"
        .formatted(when, app, version, bug.isEmpty() ? "" : ", bug: {type: " + bug + "}");
  }

  @ParameterizedTest
  @MethodSource("apps")
  void anyBugWorksInAnyApp(String app) {
    Rehearsal run =
        Rehearsal.of(
            FABRIC,
            deploy("at: 1, until: 2", app, "1.1", OMIT),
            deploy(
                "at: 2, until: 3",
                app,
                "1.2",
                "wrong_next_hop, rule: place_tenants, devices: agg-2-0, dst: 'rack:7', via: spine-0-0"),
            deploy("at: 3", app, "1.3", "keeps_dead_member, rule: prune, devices: tor-0"),
            "{at: 3.5, until: 4.5, kind: switch_down, devices: agg-0-0}",
            line("deny", "at: initial, until: 6", "acl", 4, DENY),
            deploy("at: 5", app, "1.4", "widens_match, rule: place_acl, of: deny, dst: 'pod:2'"),
            line(
                "sink",
                "at: initial, until: 0.5",
                "te",
                4,
                "route, devices: tor-0, dst: 'rack:7', via: discard"),
            "{at: 0.7, kind: app_failover, app: " + app + "}",
            deploy("at: 7", app, "1.5", "replays_removed_line, rule: restore, of: sink"),
            "{at: 8, kind: app_failover, app: " + app + "}");

    assertThat(run.at(0.9).ends(0, 7)).containsExactly("delivered@tor-7");
    assertThat(run.at(1).ends(0, 7)).containsExactly("delivered@tor-7", "no_route@spine-1-0");
    assertThat(run.at(2).ends(0, 7)).containsExactly("delivered@tor-7", "loop");
    assertThat(run.at(4).ends(0, 7)).containsExactly("dead_next_hop@tor-0", "delivered@tor-7");
    assertThat(run.ends(1, 7)).containsExactly("delivered@tor-7");
    assertThat(run.at(5).ends(0, 7)).containsExactly("acl_deny@tor-0");
    assertThat(run.at(7).ends(0, 7)).containsExactly("delivered@tor-7");
    assertThat(run.at(8).ends(0, 7)).containsExactly("discard@tor-0");
  }

  @Test
  void aDeployChangesOneRuleAndALaterOneLeavesTheBlameWithIt() {
    Rehearsal run =
        Rehearsal.of(
            FABRIC, deploy("at: 1", "routing", "1.1", OMIT), deploy("at: 2", "routing", "1.2", ""));
    int loaded = run.records.size();

    assertThat(run.at(1).records.subList(loaded, run.records.size()))
        .extracting(entry -> entry.tuple().relation())
        .containsExactly("deploy", "rule", "override", "route");
    assertThat(run.at(2).ends(0, 7)).contains("no_route@spine-1-0");
    Rehearsal.Entry rule = run.last("app-routing", "rule");
    assertThat(rule.tuple().text("name")).isEqualTo("rack_routes");
    assertThat(run.entry(rule.causes().getFirst()).source())
        .isEqualTo(new Source.Deploy("routing", "1.1"));
  }

  @Test
  void anInnocentDeployReissuesEntriesUnchanged() {
    Rehearsal run = Rehearsal.of(FABRIC, deploy("at: 1", "ecmp", "1.1", ""));
    Set<Tuple> before = Set.copyOf(run.tables(0).all("member"));

    Rehearsal.Entry reissued = run.at(1).last("tor-0", "member");

    assertThat(run.entry(reissued.causes().getFirst()).source())
        .isEqualTo(new Source.Deploy("ecmp", "1.1"));
    assertThat(run.tables(0).all("member")).containsExactlyInAnyOrderElementsOf(before);
  }

  @Test
  void anUndeclaredBugCitesTheDeployAndTheOldRule() {
    Rehearsal run = Rehearsal.of(FABRIC, deploy("at: 1", "te", "1.1", OMIT + ", declared: false"));
    Rehearsal.Entry lastRule = run.last("app-te", "rule");

    List<RecordId> causes = run.at(1).last("app-routing", "override").causes();

    assertThat(run.ends(0, 7)).contains("no_route@spine-1-0");
    assertThat(run.last("app-te", "rule")).isEqualTo(lastRule);
    assertThat(run.entry(causes.getFirst()).source()).isEqualTo(new Source.Deploy("te", "1.1"));
    assertThat(run.entry(causes.getLast()).tuple().text("text"))
        .startsWith("rack_routes:")
        .doesNotContain("spine-1-0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        OMIT,
        OMIT + ", declared: false",
        "widens_match, rule: compile, of: deny, dst: any",
        "rewrite, rule: agg_to_tor, text: 'member(@A, T, T) :- downlink(@\"app-topology\", A, T), T != \"tor-7\", glob(\"tor-*\", T).'"
      })
  void aBugShowsOnlyDuringItsWindow(String bug) {
    Rehearsal run =
        Rehearsal.of(
            FABRIC,
            line("deny", "at: 0", "ecmp", 1, DENY),
            deploy("at: 1", "ecmp", "1.1", bug + ", during: [2, 3]"));

    assertThat(run.at(1).ends(0, 7)).containsExactly("delivered@tor-7");
    assertThat(run.at(2).ends(0, 7)).anyMatch(end -> !end.startsWith("delivered"));
    assertThat(run.at(3).ends(0, 7)).containsExactly("delivered@tor-7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"per_rack", "per_pod"})
  void bugsThatShareARuleAddUp(String computed) {
    Rehearsal run =
        Rehearsal.of(
            tables(computed),
            deploy(
                "at: 1",
                "routing",
                "1.1",
                "omits_route, rule: r, devices: 'agg-0-*', dst: 'rack:7/hi'"),
            deploy(
                "at: 2",
                "routing",
                "1.2",
                "wrong_next_hop, rule: r, devices: tor-3, dst: 'pod:0', via: tor-5"),
            deploy(
                "at: 3", "routing", "1.3", "omits_route, rule: other, devices: tor-8, dst: any"));

    assertThat(run.at(3).ends(0, Addresses.rack(7).host(200), 443))
        .containsExactly("no_route@agg-0-0", "no_route@agg-0-1");
    assertThat(run.ends(0, 7)).containsExactly("delivered@tor-7");
    assertThat(run.ends(3, 2)).containsExactly("dead_next_hop@tor-3");
    assertThat(run.ends(3, 7)).containsExactly("delivered@tor-7");
    assertThat(run.ends(8, 1)).containsExactly("no_route@tor-8");
  }

  @Test
  void aRuleTextThatDoesNotParseStopsTheScenarioBeforeItStarts() {
    assertThatThrownBy(
            () ->
                Rehearsal.of(
                    FABRIC,
                    deploy(
                        "at: 50",
                        "te",
                        "1.1",
                        "rewrite, rule: r, text: 'r: nowhere(@S) :- x(@S).'")))
        .isInstanceOf(ScenarioException.class)
        .hasMessageContaining("app te")
        .hasMessageContaining("not declared");
  }
}
