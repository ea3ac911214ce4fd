package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.recorder.store.Origin;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One host of four has been restored, so some shards are on none that has. */
class PartialRestoreTest {
  private final Timeline time = new Timeline(42);
  private final SimulatedCluster cluster = new SimulatedCluster(time, SimulatedCluster.mapOf(4));
  private final Machine restored = cluster.machines.getFirst();
  private final List<Machine> others = cluster.machines.subList(1, 4);

  PartialRestoreTest() {
    restored.origin = new Origin("monday", 1, 2, 3, Map.of(), Map.of(), List.of(), false);
  }

  @Test
  void theOthersDoNotServeWhileItStartsFindsThatOutAndStops() {
    others.forEach(Machine::start);
    time.after(5 * SECOND, restored::start);
    time.after(10 * SECOND, restored::kill);

    assertThat(time.runUntil(this::anotherServes, 20 * SECOND, SECOND / 100)).isFalse();
  }

  @Test
  void aHostThatWasLeftOutServesOnlyOnceItKnowsTheBackup() {
    cluster.machines.forEach(Machine::start);
    assertThat(time.runUntil(this::anotherServes, 5 * SECOND, SECOND / 100)).isFalse();

    restored.origin = restored.origin.asAgreed();
    assertThat(time.runUntil(this::anotherServes, 5 * SECOND, SECOND / 100)).isFalse();

    others.forEach(machine -> machine.origin = restored.origin);

    assertThat(time.runUntil(cluster::allCaughtUp, 5 * SECOND, SECOND / 100)).isTrue();
  }

  private boolean anotherServes() {
    return others.stream().anyMatch(machine -> machine.node().now() != 0);
  }
}
