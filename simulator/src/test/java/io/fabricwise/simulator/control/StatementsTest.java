package io.fabricwise.simulator.control;

import static io.fabricwise.simulator.control.Rehearsal.FABRIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.Source;
import io.fabricwise.simulator.control.config.Schema;
import io.fabricwise.simulator.fabric.Addresses;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatementsTest {
  static List<String> apps() {
    return Schema.APPS;
  }

  static String line(String id, String when, String app, int line, String statement) {
    return "{id: %s, %s, kind: config, file: %s.conf, line: %s, stmt: {type: %s}}"
        .formatted(id, when, app, line, statement);
  }

  static String tables(String computed) {
    return FABRIC + "tables: {computed_routes: " + computed + "}\n";
  }

  @ParameterizedTest
  @MethodSource("apps")
  void anyStatementWorksInAnyFile(String app) {
    Rehearsal run =
        Rehearsal.of(
            FABRIC,
            line(
                "acl",
                "at: 1, until: 2",
                app,
                1,
                "acl, devices: 'agg-2-*', priority: 5, action: deny, src: any, dst: 'set:db'"),
            line("set", "at: initial", app, 2, "set_member, set: db, member: 'rack:7'"),
            line(
                "sink",
                "at: 2, until: 3",
                app,
                3,
                "route, devices: tor-0, dst: 'rack:7', via: discard"),
            line("gone", "at: 3, until: 4", app, 4, "announce, rack: 7, home: none"),
            line("drain", "at: 4, until: 6", app, 5, "drain, device: agg-0-0"),
            line("shut", "at: 5, until: 6", app, 6, "shutdown, link: [tor-7, agg-2-1]"),
            line("full", "at: 6", app, 7, "import_routes, devices: tor-0"),
            line("qos", "at: 6", app, 8, "qos, devices: tor-0, dst: 'rack:7'"),
            line("mirror", "at: 6", app, 9, "mirror, devices: tor-0, dst: 'rack:7'"),
            line("note", "at: 6", app, 10, "comment, devices: tor-0, dst: 'rack:7'"));

    assertThat(run.at(1).ends(0, 7)).containsExactly("acl_deny@agg-2-0", "acl_deny@agg-2-1");
    assertThat(run.at(2).ends(0, 7)).containsExactly("discard@tor-0");
    assertThat(run.proof(run.last("tor-0", "route")))
        .anyMatch(entry -> entry.id().device().equals("app-" + app))
        .anyMatch(
            entry ->
                entry.source() instanceof Source.Line line
                    && line.file().equals(app + ".conf")
                    && line.line() == 3);
    assertThat(run.at(3).ends(0, 7)).containsExactly("no_route@tor-0");
    assertThat(run.at(4).ends(0, 7)).containsExactly("delivered@tor-7");
    assertThat(run.at(5).ends(0, 7)).containsExactly("no_route@tor-0");
    assertThat(run.at(6).ends(0, 7)).containsExactly("delivered@tor-7");
    assertThat(List.of("table_full", "qos", "mirror"))
        .noneMatch(relation -> run.tables(0).all(relation).isEmpty());
    assertThat(run.log("config").all("comment_line")).hasSize(1);
  }

  @Test
  void anAclMatchesItsSourceHalfAndPortAndYieldsToAHigherPermit() {
    Rehearsal run =
        Rehearsal.of(
            FABRIC,
            line(
                "deny",
                "at: 1",
                "acl",
                1,
                "acl, devices: tor-7, priority: 5, action: deny, src: 'pod:0', dst: 'rack:7/hi', port: 53"),
            line(
                "permit",
                "at: 1",
                "acl",
                2,
                "acl, devices: tor-7, priority: 6, action: permit, src: 'rack:1', dst: any"),
            "{at: 2, kind: config, removes: permit}");
    Prefix high = Addresses.rack(7).host(200);

    assertThat(run.at(1).ends(2, high, 53)).containsExactly("acl_deny@tor-7");
    assertThat(
            List.of(
                run.ends(2, high, 443),
                run.ends(3, high, 53),
                run.ends(2, 7),
                run.ends(1, high, 53)))
        .containsOnly(Set.of("delivered@tor-7"));
    assertThat(run.at(2).ends(1, high, 53)).containsExactly("acl_deny@tor-7");
  }

  @Test
  void aPinnedRouteIgnoresAFailureThatOthersAvoidOnceItHasSettled() {
    Rehearsal run =
        Rehearsal.of(
            FABRIC,
            line("pin", "at: 1", "te", 1, "route, devices: tor-0, dst: 'rack:7', via: agg-0-1"),
            "{at: 2, until: 3, kind: link_down, links: [[tor-0, agg-0-1]]}");

    assertThat(run.at(2).ends(0, 8)).containsExactly("dead_next_hop@tor-0", "delivered@tor-8");
    assertThat(run.at(2.1).ends(0, 8)).containsExactly("delivered@tor-8");
    assertThat(run.ends(0, 7)).containsExactly("dead_next_hop@tor-0");
    Rehearsal.Entry trigger = run.last("tor-0", "member");
    while (trigger.source() == null) {
      trigger = run.entry(trigger.causes().getFirst());
    }
    assertThat(trigger.source())
        .isEqualTo(new Source.Event("link_down", List.of("agg-0-1", "tor-0"), ""));
    assertThat(run.at(3).ends(0, 7)).containsExactly("delivered@tor-7");
  }

  @Test
  void aPartReturnsOnlyWhenEveryChangeThatHoldsItDownIsUndone() {
    Rehearsal run =
        Rehearsal.of(
            FABRIC,
            "{at: 1, until: 3, kind: switch_down, devices: tor-7}",
            "{at: 2, until: 4, kind: switch_down, devices: tor-7}");

    assertThat(run.at(3).tables(7).on).isFalse();
    assertThat(run.ends(0, 7)).containsExactly("no_route@tor-0");
    assertThat(run.at(4).tables(7).on).isTrue();
    assertThat(run.ends(0, 7)).containsExactly("delivered@tor-7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"per_rack", "per_pod"})
  void aPodRouteAppliesOnlyWhereNoComputedOneExists(String computed) {
    Rehearsal run =
        Rehearsal.of(
            tables(computed),
            line("wide", "at: 1", "te", 1, "route, devices: tor-0, dst: 'pod:2', via: discard"),
            line("gone", "at: 2", "routing", 500, "announce, rack: 8, home: none"));

    assertThat(run.at(1).ends(0, 8)).containsExactly("delivered@tor-8");
    assertThat(run.at(2).ends(0, 8)).containsExactly("discard@tor-0");
    assertThat(List.of(run.ends(1, 8), run.ends(6, 8)))
        .containsExactly(Set.of("no_route@tor-1"), Set.of("no_route@tor-6"));
    assertThat(run.control.blame("gone"))
        .containsExactly(new Blame.Line("routing.conf", 500, true));
  }

  @ParameterizedTest
  @ValueSource(strings = {"per_rack", "per_pod"})
  void aMovedAnnouncementDeliversToTheWrongRack(String computed) {
    Rehearsal run =
        Rehearsal.of(
            tables(computed),
            line("move", "at: 1, until: 2", "tenant", 3, "announce, rack: 7, home: tor-4"));

    run.at(1);
    assertThat(List.of(run.ends(0, 7), run.ends(3, 7), run.ends(8, 7)))
        .containsOnly(Set.of("wrong_rack@tor-4"));
    assertThat(run.at(2).ends(3, 7)).containsExactly("delivered@tor-7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"per_rack", "per_pod"})
  void aFullTableRejectsARouteInstalledLaterUntilThereIsRoom(String computed) {
    Rehearsal run =
        Rehearsal.of(
            tables(computed)
                + "change_rate: {phases: [{from: 0, to: 9, per_s: 1}], in_use_share: 1}\n",
            line("full", "at: 1, until: 5", "routing", 90, "import_routes, devices: spine-0-1"),
            line("flap", "at: 2, until: 3", "routing", 91, "announce, rack: 7, home: none"));

    run.at(1).control.background(500);
    assertThat(run.ends(0, 7)).containsExactly("delivered@tor-7");
    run.at(3).control.background(500);
    assertThat(run.ends(0, 7)).containsExactly("delivered@tor-7", "table_full@spine-0-1");
    assertThat(run.proof(run.last("spine-0-1", "rejected")))
        .anyMatch(entry -> entry.source() instanceof Source.Line line && line.line() == 90);
    assertThat(run.at(5).ends(0, 7)).containsExactly("delivered@tor-7");
    assertThat(run.log("spine-0-1").all("rejected")).isEmpty();
  }

  @Test
  void natAndVirtualIpsRewriteTheDestination() {
    Rehearsal run = Rehearsal.of(FABRIC);

    run.control.writeConfig("nat.conf", "nat devices=tor-0 dst=10.0.7.0/24 to=10.0.4.1");
    run.control.writeConfig(
        "loadbalancer.conf", "vip devices=tor-1,tor-2 address=192.0.2.1 backend=10.0.8.9");

    assertThat(run.ends(0, 7)).containsExactly("delivered@tor-4");
    assertThat(run.ends(2, Prefix.parse("192.0.2.1"), 443)).containsExactly("delivered@tor-8");
  }

  @Test
  void everyInitialChangeIsRecordedBeforeTheFirstRoute() {
    Rehearsal run =
        Rehearsal.of(
            FABRIC,
            line(
                "pin",
                "at: initial",
                "te",
                1,
                "route, devices: tor-0, dst: 'rack:6', via: discard"),
            line("gone", "at: initial", "routing", 1, "announce, rack: 7, home: none"),
            "{at: initial, kind: link_down, links: [[tor-0, agg-0-1]]}");

    assertThat(run.records.stream().dropWhile(entry -> !entry.tuple().relation().equals("route")))
        .allMatch(entry -> entry.source() == null);
    assertThat(run.ends(0, 7)).containsExactly("no_route@tor-0");
    assertThat(run.ends(0, 8)).containsExactly("delivered@tor-8");
  }

  @Test
  void aChangeThatNamesNothingInTheFabricIsRefused() {
    assertThatThrownBy(
            () -> Rehearsal.of(FABRIC, line("typo", "at: 1", "drain", 1, "drain, device: agg-9-9")))
        .hasMessage("change 'typo': no switch of this fabric matches 'agg-9-9'");
    assertThatThrownBy(
            () ->
                Rehearsal.of(
                    FABRIC, "{id: cut, at: 1, kind: link_down, links: [[tor-0, agg-1-0]]}"))
        .hasMessage("change 'cut': this fabric has no link between agg-1-0 and tor-0");
  }
}
