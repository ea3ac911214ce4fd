package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.HOUR;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fabricwise.model.ClusterMap;
import io.fabricwise.recorder.api.Majority;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who has a say in whether a node is cut off, and in the time. */
class MajorityTest extends Story {
  @Test
  void aMemberThatHoldsNoShardDoesNotCount() {
    save(a, entries(1, 1));
    cluster.changes.add();
    time.runFor(SECOND);

    cluster.machines.forEach(Machine::cutPower);
    a.start();
    b.start();

    save(a, entries(1, 2).setClaimed(true));
    assertThat(Majority.isHeardBy(a.node())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR, HOUR})
  void oneWrongClockOfTwoMovesNothing(long error) {
    Timeline own = new Timeline(1);
    SimulatedCluster two = new SimulatedCluster(own, SimulatedCluster.mapOf(2));
    two.machines.forEach(Machine::start);
    own.runFor(2 * SECOND);
    Machine first = two.machines.getFirst();
    two.send(first.name, this, Batches.frame(List.of(entries(1, 1).build())), _ -> {});
    own.runFor(2 * SECOND);

    two.machines.getLast().wallError = error;
    List<Runnable> events =
        List.of(
            () -> {},
            () -> two.machines.forEach(Machine::kill),
            () -> {
              two.machines.forEach(Machine::kill);
              first.wipe();
            });
    for (Runnable event : events) {
      event.run();
      two.machines.forEach(Machine::start);
      own.runFor(60 * SECOND);
      for (Machine machine : two.machines) {
        assertThat(machine.node().now()).isCloseTo(own.now(), within(SECOND));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void twoSmallZonesStartWhileTheLargeOneIsDown(int nodes) {
    Timeline own = new Timeline(1);
    var members =
        IntStream.range(0, nodes)
            .mapToObj(i -> SimulatedCluster.member(i).inZone("zone-" + Math.min(i, 2)))
            .toList();
    var zones =
        new SimulatedCluster(
            own, ClusterMap.first(members, ClusterMap.DEFAULT_REPLACE_AFTER_SECONDS));
    zones.machines.forEach(Machine::start);
    zones.changes.start();
    own.runFor(30 * SECOND);
    zones.changes.led = false;
    zones.machines.forEach(Machine::kill);
    List<Machine> small = zones.machines.subList(0, 2);

    small.forEach(Machine::start);
    own.runFor(10 * SECOND);

    assertThat(small).allMatch(each -> each.node().isReady() && Majority.isHeardBy(each.node()));

    small.forEach(Machine::kill);
    List<Machine> large = zones.machines.subList(2, nodes);
    large.forEach(Machine::start);
    own.runFor(5 * SECOND);
    assertThat(large).as("it can save no shard").noneMatch(each -> Majority.isHeardBy(each.node()));
  }
}
