package io.fabricwise.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fabricwise.model.Tuple;
import io.fabricwise.simulator.scenario.Propagation;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that take time to reach the switches. */
class PropagationTest {
  private static final String DENY =
      "kind: config, file: acl.conf, line: 9, stmt: {type: acl, devices: 'agg-*-0', action: deny, dst: 'rack:4'}";
  private static final String DRAIN =
      "kind: config, file: drain.conf, line: 9, stmt: {type: drain, device: agg-1-0}";

  static String slow(String app, String onSwitch) {
    return Rehearsal.FABRIC + "  propagation_ms: {app: %s, switch: %s}\n".formatted(app, onSwitch);
  }

  /** By switch, the second of its last record of a relation. */
  private static Map<String, Double> times(Rehearsal run, String relation) {
    Map<String, Double> times = new TreeMap<>();
    run.records.stream()
        .filter(entry -> entry.seconds() >= 0 && entry.tuple().relation().equals(relation))
        .forEach(entry -> times.put(entry.id().device(), Math.rint(entry.seconds() * 1000) / 1000));
    return times;
  }

  @Test
  void aLineTakesItsAppsDelayAndThenEachSwitchesOwn() {
    var run = Rehearsal.of(slow("[1000, 60000]", "[0, 60000]"), "{at: 5, " + DENY + "}").play(200);

    Propagation delays = run.scenario.fabric().propagation();
    double acted = 5 + delays.ofApp().seconds(0, "app-acl");
    assertThat(times(run, "acl_line")).containsExactly(Map.entry("config", 5.0));
    assertThat(times(run, "acl_intent").get("app-acl")).isCloseTo(acted, within(1e-6));
    assertThat(times(run, "acl"))
        .hasSize(3)
        .allSatisfy(
            (name, at) ->
                assertThat(at).isCloseTo(acted + delays.ofSwitch().seconds(0, name), within(1e-6)));
    assertThat(Set.copyOf(times(run, "acl").values())).hasSize(3);
  }

  @Test
  void eachAppOnTheWayAddsItsDelay() {
    var run = Rehearsal.of(slow("1000", "0"), "{at: 5, " + DRAIN + "}").play(200);

    assertThat(times(run, "drained")).containsValue(6.0);
    assertThat(times(run, "blocked")).containsValue(7.0);
    assertThat(times(run, "impaired").values()).isEmpty();
    assertThat(times(run, "spine_down")).containsValue(8.0);
    assertThat(times(run, "member").values()).isNotEmpty().containsOnly(9.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aRolloutAndItsUndoingGoByNameAndOtherChangesOvertakeThem(int workers) {
    var run =
        Rehearsal.of(
            Rehearsal.FABRIC + "tables: {app_workers: " + workers + "}\n",
            "{at: 5, until: 50, rollout_s: 20, " + DENY + "}",
            "{at: 6, kind: config, file: acl.conf, line: 10, stmt: {type: qos, devices: agg-2-0, dst: 'rack:4'}}");

    assertThat(times(run.play(40), "acl"))
        .isEqualTo(Map.of("agg-0-0", 5.0, "agg-1-0", 15.0, "agg-2-0", 25.0));
    assertThat(times(run, "qos")).isEqualTo(Map.of("agg-2-0", 6.0));
    assertThat(times(run.play(99), "acl"))
        .isEqualTo(Map.of("agg-0-0", 50.0, "agg-1-0", 60.0, "agg-2-0", 70.0));
  }

  @Test
  void aLineThatIsRemovedDuringItsRolloutNeverReachesTheRest() {
    var run =
        Rehearsal.of(
            Rehearsal.FABRIC,
            "{id: deny, at: 5, rollout_s: 20, " + DENY + "}",
            "{at: 10, kind: config, removes: deny}");
    run.afterEachChange = () -> assertThat(run.log("agg-1-0").all("acl")).isEmpty();

    assertThat(run.play(99).ends(0, 4)).containsExactly("delivered@tor-4");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aPortGoesDownAtOnceAndRoutingFollowsLater(int workers) {
    var run =
        Rehearsal.of(
            slow("2000", "1000") + "tables: {app_workers: " + workers + "}\n",
            "{at: 4, kind: config, file: drain.conf, line: 9, stmt: {type: drain, device: spine-1-0}}",
            "{at: 5, kind: link_down, links: [[tor-0, agg-0-0]]}");

    assertThat(run.play(6).ends(0, 4)).contains("dead_next_hop@tor-0");
    assertThat(times(run, "port_down")).isEqualTo(Map.of("tor-0", 5.0, "agg-0-0", 5.0));
    assertThat(run.play(99).ends(0, 4)).containsExactly("delivered@tor-4");
  }

  @Test
  void aLinkThatFailsWhileItsShutdownIsOnItsWayIsDownAtOnce() {
    var run =
        Rehearsal.of(
            slow("2000", "1000"),
            "{at: 4, kind: config, file: topology.conf, line: 9, stmt: {type: shutdown, link: [tor-0, agg-0-0]}}",
            "{at: 5, kind: link_down, links: [[tor-0, agg-0-0]]}");

    assertThat(times(run.play(99), "port_down")).isEqualTo(Map.of("tor-0", 5.0, "agg-0-0", 5.0));
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 3", "3, 1", "4, 3", "5, 1", "6, 3", "7, 1", "8, 3"})
  void overlappingPlannedChangesAndTheBackgroundLoseNoPacket(int seed, int workers) {
    var run =
        Rehearsal.of(
            slow("[0, 3000]", "[0, 2000]")
                + "seed: %d\ntables: {app_workers: %d}\n".formatted(seed, workers)
                + "change_rate: {phases: [{per_s: 10}], in_use_share: 0.4, reroute_share: 0.5}\n",
            "{at: 5, until: 9, " + DRAIN + "}",
            "{at: 7, until: 20, kind: config, file: topology.conf, line: 9, stmt: {type: shutdown, link: [tor-4, agg-1-0]}}",
            "{at: 8, until: 40, kind: config, file: te.conf, line: 9, stmt: {type: drain, device: spine-1-1}}");
    run.afterEachChange =
        () -> {
          for (int[] pair : new int[][] {{0, 4}, {4, 0}, {3, 4}, {8, 5}}) {
            assertThat(run.ends(pair[0], pair[1])).containsExactly("delivered@tor-" + pair[1]);
          }
        };

    for (double now = 0; now < 100; now += 0.25) {
      run.play(now).control.background(20);
    }

    assertThat(times(run, "member").values()).anyMatch(at -> at > 40);
  }

  @Test
  void aSpineClimbsOnlyOnceAnEarlierStepHasTurnedTheCoresAway() {
    var run =
        Rehearsal.of(
            """
            seed: 103
            fabric:
              pod_groups: [{pods: 4, tors_per_pod: 2, planes: [0, 1]}]
              spines_per_plane: 2
              zones: 2
              cores_per_plane: 2
              propagation_ms: {app: [0, 1500], switch: [0, 2000]}
            """,
            "{at: 6.14, until: 16.02, kind: config, file: topology.conf, line: 1, stmt: {type: shutdown, link: [tor-0, agg-0-0]}}",
            "{at: 11.41, until: 14.92, kind: config, file: topology.conf, line: 2, stmt: {type: drain, device: spine-0-1}}",
            "{at: 14.65, until: 15.37, kind: config, file: drain.conf, line: 3, stmt: {type: shutdown, link: [agg-0-0, spine-0-0]}}");
    run.afterEachChange = () -> assertThat(run.ends(6, 1)).containsExactly("delivered@tor-1");

    assertThat(times(run.play(99), "member")).containsKey("spine-0-0");
  }

  @Test
  void aPreferenceReturnsOnlyAfterTheExceptionsAlongItsWayAreGone() {
    var run =
        Rehearsal.of(
            slow("0", "[0, 1000]")
                + "tables: {computed_routes: per_pod}\nchange_rate: {phases: [{per_s: 1}], reroute_share: 0.9}\n",
            IntStream.range(0, 12)
                .mapToObj(
                    i ->
                        "{at: %d, until: %d, kind: config, file: te.conf, line: %d, stmt: {type: drain, device: agg-1-%d}}"
                            .formatted(40 * i + 1, 40 * i + 20, 900 + i, i % 2))
                .toArray(String[]::new));
    run.afterEachChange =
        () ->
            List.of(3, 4, 5)
                .forEach(
                    dst -> assertThat(run.ends(0, dst)).containsExactly("delivered@tor-" + dst));

    for (int now = 0; now < 500; now += 5) {
      run.play(now).control.background(30);
    }

    assertThat(times(run, "member").values()).anyMatch(at -> at > 460);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void inTheEndTheTablesAreThoseOfAnInstantNetwork(int workers) {
    String[] changes = {
      "{at: 5, until: 6, rollout_s: 30, " + DRAIN + "}",
      "{id: deny, at: 5, rollout_s: 20, " + DENY + "}",
      "{at: 6, until: 7, kind: config, file: te.conf, line: 1, stmt: {type: shutdown, link: [tor-0, agg-0-0]}}",
      "{at: 8, kind: link_down, links: [[tor-0, agg-0-0]]}",
      "{at: 9, until: 12, kind: switch_down, devices: spine-1-0}",
      "{id: fill, at: 9, rollout_s: 9, kind: config, file: te.conf, line: 2, stmt: {type: import_routes, devices: 'spine-*'}}",
      "{at: 10, kind: config, removes: fill}",
      "{at: 11, rollout_s: 5, kind: config, file: routing.conf, line: 99, stmt: {type: announce, rack: 7, home: tor-2}}",
      "{at: 12, kind: app_deploy, app: routing, version: '2', bug: {type: omits_route, rule: r, devices: 'agg-*', dst: 'rack:7'}}"
    };
    String tables = "tables: {app_workers: " + workers + "}\n";
    var instant = Rehearsal.of(Rehearsal.FABRIC + tables, changes).play(1e4);
    for (int seed = 0; seed < 10; seed++) {
      var slow =
          Rehearsal.of(slow("[0, 9000]", "[0, 9000]") + tables + "seed: " + seed + "\n", changes);
      assertThat(tables(slow.play(1e4))).as("seed %d", seed).isEqualTo(tables(instant));
    }
  }

  private static Map<String, Set<Tuple>> tables(Rehearsal run) {
    return run.fabric.names().stream()
        .collect(
            Collectors.toMap(
                name -> name,
                name -> {
                  Set<Tuple> all = new HashSet<>();
                  List.of("acl", "route", "member", "port_down", "table_full", "rejected")
                      .forEach(relation -> all.addAll(run.log(name).all(relation)));
                  return all;
                }));
  }
}
