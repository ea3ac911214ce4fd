package io.fabricwise.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fabricwise.model.Source;
import io.fabricwise.simulator.control.config.Schema;
import io.fabricwise.simulator.scenario.Names;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackgroundTest {
  private static Rehearsal busy(String computed) {
    return Rehearsal.of(
        Rehearsal.FABRIC
            + """
            tables:
              computed_routes: %s
              routes: {tor: 30, agg: 40, spine: 20}
              acl_entries: {tor: 8, agg: 4}
              config_lines_per_app: 200
            change_rate:
              phases: [{from: 0, to: 9, per_s: 1000}]
              bursts: [{at: 5, rules: 100, over_s: 2, devices: 'agg-?-1'}]
              hot: [{devices: 'spine-1-*', share: 0.3}, {devices: app-nat, share: 0.25}]
              in_use_share: 0.2
            """
                .formatted(computed));
  }

  private static List<Rehearsal.Entry> switchChanges(Rehearsal run, Runnable action) {
    int before = run.records.size();
    action.run();
    return run.records.stream()
        .skip(before)
        .filter(entry -> run.fabric.has(entry.id().device()))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"per_rack", "per_pod"})
  void tablesAndFilesKeepTheirSizesAndEveryPairKeepsWorking(String computed) {
    Rehearsal run = busy(computed);
    run.afterEachChange = () -> assertThat(run.ends(0, 7)).containsExactly("delivered@tor-7");

    assertThat(run.control.background(2000)).isBetween(1800L, 2020L);

    assertThat(
            Stream.of("tor-4", "agg-1-0", "spine-0-1")
                .map(name -> run.log(name).all("route").size()))
        .containsExactly(30, 40, 20);
    assertThat(
            Stream.of("tor-4", "agg-1-0", "spine-0-1").map(name -> run.log(name).all("acl").size()))
        .containsExactly(8, 4, 0);
    assertThat(Schema.APPS)
        .allMatch(app -> run.control.readConfig(app + ".conf").lines().count() == 200);
  }

  @Test
  void changesFollowTheSharesAndEachLeadsThroughAnAppToALine() {
    Rehearsal run = busy("per_rack");

    List<Rehearsal.Entry> changes = switchChanges(run, () -> run.control.background(5000));

    assertThat(share(changes, entry -> entry.id().device().startsWith("spine-1-")))
        .isCloseTo(0.3, within(0.01));
    assertThat(share(changes, entry -> entry.causes().getLast().device().equals("app-nat")))
        .isCloseTo(0.25, within(0.01));
    assertThat(share(changes, entry -> entry.tuple().text("dst").startsWith("10.")))
        .isCloseTo(0.2, within(0.01));
    for (Rehearsal.Entry change : changes) {
      Rehearsal.Entry derivation = run.entry(change.causes().getFirst());
      assertThat(derivation.id().device()).startsWith("app-");
      assertThat(run.entry(derivation.causes().getFirst()).source())
          .isInstanceOf(Source.Line.class);
      assertThat(run.proof(change)).hasSizeLessThan(25);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void reroutesMoveTrafficAtEveryTierYieldToFailuresAndSpareAnIncidentsRacks(int workers) {
    Rehearsal run =
        Rehearsal.of(
            """
            fabric:
              pod_groups: [{pods: 4, tors_per_pod: 6, planes: [0, 1]}]
              spines_per_plane: 2
              zones: 2
              cores_per_plane: 2
            tables: {app_workers: %d}
            change_rate: {phases: [{per_s: 1}], in_use_share: 0.2, reroute_share: 0.3}
            """
                .formatted(workers),
            "{at: 9, kind: config, file: qos.conf, line: 9, stmt: {type: qos, dst: 'pod:1'}}",
            "{at: 1, kind: link_down, links: [[tor-0, agg-0-0], [agg-3-1, spine-1-2], [spine-0-0, core-0-0]]}");
    run.afterEachChange = () -> assertThat(run.ends(0, 20)).containsExactly("delivered@tor-20");

    List<Rehearsal.Entry> changes = switchChanges(run, () -> run.control.background(8000));

    Predicate<Rehearsal.Entry> reroutes = entry -> entry.rule().startsWith("prefer_");
    assertThat(share(changes, reroutes)).isCloseTo(0.3, within(0.02));
    assertThat(changes.stream().filter(reroutes).map(entry -> entry.id().device().split("-", 2)[0]))
        .contains("tor", "agg", "spine", "core");
    assertThat(changes.stream().filter(reroutes).map(entry -> entry.tuple().text("dst")).distinct())
        .hasSize(18)
        .noneMatch(dst -> dst.matches("10\\.0\\.([6-9]|1[01])\\..*"));
    assertThat(run.log("tor-0").all("route"))
        .filteredOn(route -> route.text("table").equals("pinned"))
        .singleElement()
        .satisfies(
            route -> assertThat(run.log("tor-0").nextHops(route.prefix("dst").host(1))).hasSize(1));

    run.afterEachChange = () -> {};
    run.at(2);
    for (int round = 0; round < 10; round++) {
      for (int pair = 0; pair < 24 * 24; pair++) {
        assertThat(run.ends(pair / 24, pair % 24)).containsExactly("delivered@tor-" + pair % 24);
      }
      run.control.background(500);
    }
  }

  @Test
  void aBurstLandsOnItsDevicesOnly() {
    Rehearsal run = busy("per_rack");

    assertThat(switchChanges(run, () -> run.control.burst(300, Names.of("agg-?-1"))))
        .hasSizeBetween(300, 306)
        .allMatch(entry -> entry.id().device().matches("agg-.-1"));
  }

  @Test
  void aSeedGivesTheSameRecordsEveryTime() {
    List<Rehearsal> runs = List.of(busy("per_rack"), busy("per_rack"));

    runs.forEach(run -> run.control.background(500));

    assertThat(runs.getFirst().records).isEqualTo(runs.getLast().records);
  }

  private static double share(List<Rehearsal.Entry> changes, Predicate<Rehearsal.Entry> which) {
    return (double) changes.stream().filter(which).count() / changes.size();
  }
}
