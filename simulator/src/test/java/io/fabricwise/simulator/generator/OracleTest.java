package io.fabricwise.simulator.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.simulator.control.devices.DeviceLog;
import io.fabricwise.simulator.generator.Transients.Status;
import io.fabricwise.simulator.generator.Walk.Way;
import io.fabricwise.simulator.run.VirtualRun;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.scenario.Span;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The truth at single moments, worked out from the definitions. Nothing here asks diagnosis. */
class OracleTest {
  private static final String CUT = "{id: cut, at: 10, kind: link_down, links: [[tor-0, agg-0-0]]}";
  private static final String PIN =
      "{id: pin, at: initial, kind: config, file: te.conf, line: 1, stmt: {type: route, devices: tor-0, dst: 'rack:1', via: agg-0-0}}";

  private static Oracle oracle(double switchSeconds, String... changes) {
    String text =
        """
        duration_s: 100
        fabric: {pod_groups: [{pods: 2, tors_per_pod: 1, planes: [0, 1]}], spines_per_plane: [1, 1],
                 converge_ms: 200, propagation_ms: {switch: [%1$s, %1$s]}}
        incidents: [{changes: %2$s}]
        """
            .formatted(switchSeconds * 1000, List.of(changes));
    return new Oracle(ScenarioReader.parse("test", text), 0, 1);
  }

  private static Finding at(Oracle oracle, double seconds) {
    return oracle.find(new Span(0, seconds)).orElseThrow();
  }

  private static String discard(String devices, String when) {
    return "{id: discard, %s, kind: config, file: te.conf, line: 2, stmt: {type: route, devices: '%s', dst: 'rack:1', via: discard}}"
        .formatted(when, devices);
  }

  @Test
  void aLineIsTheCauseFromWhenItIsAppliedUntilAfterItsRepairIs() {
    Oracle oracle = oracle(20, discard("tor-0", "at: 10, until: 40"));

    assertThat(at(oracle, 29.9).summary()).isEqualTo("no_fault");
    assertThat(at(oracle, 59.9).summary())
        .isEqualTo("cause [[discard]], discard of 1 at [tor-0] from 30 to never");
    assertThat(at(oracle, 60.1).summary())
        .isEqualTo("cause [[discard]], discard of 1 at [tor-0] from 30 to 60");
  }

  @Test
  void aRolloutLosesMoreAsItGoes() {
    Oracle oracle = oracle(0, discard("agg-0-*", "at: 10, rollout_s: 20"));

    assertThat(at(oracle, 29).share()).isEqualTo(0.5);
    assertThat(at(oracle, 31).share()).isEqualTo(1);
  }

  @Test
  void lossThatReroutingEndsIsASpellOnlyIfItLastsOverFiveSeconds() {
    assertThat(at(oracle(0.5, CUT), 10.1).verdict()).isEqualTo("no_fault");
    assertThat(at(oracle(6, CUT), 10.1).causes()).containsExactly("cut");
  }

  @Test
  void lossThatTheLinksReturnEndsIsNoTransient() {
    Oracle oracle = oracle(3, CUT.replace("at: 10", "at: 10, until: 11"));

    assertThat(at(oracle, 50).causes()).containsExactly("cut");
  }

  @Test
  void aTransientIsNoLossInARerun() {
    assertThat(at(oracle(0.5, PIN, CUT), 10.1).causes()).containsExactly("pin", "cut");
  }

  @Test
  void aDeadMemberIsNoTransientIfReroutingWouldLeaveNoRoute() {
    Oracle oracle = Generated.of(24).timed().oracle();

    assertThat(at(oracle, 4.3685).needed()).containsExactly("c1", "c6");
    assertThat(at(oracle, 4.3685).summary()).contains("dead_next_hop of 1 at [agg-1-1]");
  }

  @Test
  void aDeadMemberThatOnlyARollbackRemovesIsNoTransient() {
    Oracle oracle =
        oracle(
            0.5,
            "{id: bug, at: 1, until: 12, kind: app_deploy, app: topology, version: '1.1', bug: {type: keeps_dead_member, devices: tor-0, rule: rule_1}}",
            CUT.replace("at: 10", "at: 10, until: 30"));

    assertThat(at(oracle, 12).causes()).containsExactlyInAnyOrder("bug", "cut");
  }

  @Test
  void aLineThatOnlyReordersTheWritesToAFullTableIsNoCause() {
    Oracle oracle = Generated.of(27070019).timed().oracle();

    assertThat(at(oracle, 42.1895).causes()).containsExactly("c6");
    assertThat(at(oracle, 67).causes()).containsExactlyInAnyOrder("c1", "c6");
  }

  @Test
  void aLateFailureDoesNotExcuseTheLossBeforeIt() {
    Oracle oracle = oracle(0, discard("agg-0-0", "at: 9, until: 10.01"), CUT);

    assertThat(oracle.timeline().leaks())
        .map(leak -> leak.site().outcome() + " " + oracle.timeline().status(leak))
        .containsExactly("discard " + Status.FAULT, "dead_next_hop " + Status.TRANSIENT);
  }

  @ParameterizedTest
  @CsvSource({"4.5, true", "3.5, false"})
  void aLiftedDrainMayBeNamedOnlyIfItCameInTheSecondBeforeTheLoss(double lifted, boolean allowed) {
    String drain =
        "{id: drain, at: 1, until: %s, kind: config, file: drain.conf, line: 1, stmt: {type: drain, device: agg-0-0}}"
            .formatted(lifted);

    Finding finding = at(oracle(0, drain, discard("agg-0-0", "at: 5")), 10);

    assertThat(finding.causes()).containsExactly("discard");
    assertThat(finding.allowed().contains("drain")).isEqualTo(allowed);
  }

  /**
   * The oracle's runs have no padding, traffic or background changes, which must not shift
   * anything. {@code -Doracle.count=N} checks more incidents.
   */
  @Test
  void theOraclesTablesAreTheRecordedOnesAtEveryStep() {
    assertThat(
            LongStream.range(0, Integer.getInteger("oracle.count", 10))
                .parallel()
                .filter(seed -> !recordsAgree(Generated.of(seed).timed())))
        .isEmpty();
  }

  private static boolean recordsAgree(Generated incident) {
    VirtualRun run;
    try {
      run = new VirtualRun(incident.scenario());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var asked = incident.question();
    run.playUntil(asked.at());
    Reruns reruns = incident.oracle().reruns();
    Queue<StateRecord> records = new ArrayDeque<>();
    reruns.fabric().names().stream()
        .flatMap(name -> run.history().export(name).stream())
        .filter(record -> record.op().changesState())
        .sorted(StateRecord.ORDER)
        .forEach(records::add);
    var recorded = new PlainNetwork(reruns.fabric());
    for (double step : incident.oracle().timeline().stages().headMap(asked.at()).keySet()) {
      long time = run.clock().time(step) + Math.round(Judge.STAMP_SECONDS * Times.SECOND);
      while (!records.isEmpty() && records.element().time() <= time) {
        StateRecord record = records.remove();
        DeviceLog log = recorded.log(record.device());
        var _ =
            record.op().adds()
                ? log.insert(record.tuple(), Source.INVENTORY)
                : log.delete(record.tuple(), Source.INVENTORY);
      }
      List<Way> ways = new Walk(recorded).between(asked.src(), asked.dst());
      if (!anySwitchIsDown(incident, step) && !ways.equals(incident.oracle().waysAt(step))) {
        return false;
      }
    }
    return true;
  }

  /** That is in no switch's own records. */
  private static boolean anySwitchIsDown(Generated incident, double seconds) {
    return incident.scenario().changes().stream()
        .anyMatch(c -> c.action() instanceof Change.SwitchDown && c.span().contains(seconds));
  }
}
