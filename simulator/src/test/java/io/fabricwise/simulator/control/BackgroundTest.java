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
