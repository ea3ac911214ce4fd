package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.ClusterMap;
import io.fabricwise.recorder.streams.Streams.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters in which most pairs of nodes share no shard. */
class LargeClusterTest {
  private static final int NODES = 24;

  /** The half second of silence, two ticks, and a message's way. */
  private static final long DETECTION = 535 * MILLISECOND;

  private final Timeline time = new Timeline(41);
  private SimulatedCluster cluster;

  @ParameterizedTest
  @ValueSource(ints = {10, 50})
  void aNodeSendsSixtyPingsASecondAtAnySize(int nodes) {
    start(nodes);
    AtomicInteger pings = new AtomicInteger();
    cluster.network.filter =
        (_, _, message) -> {
          pings.addAndGet(message.hasPing() ? 1 : 0);
          return message;
        };

    time.runFor(2 * SECOND);

    assertThat(pings.get() / 2 / nodes).isBetween(55, 60);
  }

  @Test
  void everyNodeFindsAPausedOneAsSoonAsItsNeighboursDo() {
    start(NODES);
    for (Machine victim : cluster.machines.subList(0, 8)) {
      time.runFor(time.between(SECOND, 2 * SECOND));
      victim.pause();
      time.runFor(DETECTION);

      assertThat(cluster.machines)
          .filteredOn(Machine::isAwake)
          .allSatisfy(machine -> assertThat(downAt(machine)).containsExactly(victim.name));

      victim.resume();
      assertThat(time.runUntil(cluster::allCaughtUp, 200 * MILLISECOND, MILLISECOND)).isTrue();
    }
  }

  @Test
  void nodesThatDieWithAllTheirNeighboursAreFoundToo() {
    start(NODES);
    List<Machine> victims = cluster.machines.subList(0, 9);

    victims.forEach(Machine::kill);
    time.runFor(1200 * MILLISECOND);

    assertThat(cluster.machines)
        .filteredOn(Machine::isAwake)
        .allSatisfy(machine -> assertThat(downAt(machine)).hasSize(victims.size()));
  }

  @Test
  void aNodeThatIsCutOffKnowsItWithinASecond() {
    start(NODES);
    Machine victim = cluster.machines.getFirst();

    cluster.isolate(victim);
    time.runFor(850 * MILLISECOND);

    assertThat(downAt(victim)).hasSize(NODES - 1);
  }

  /** Node 1 shares shards with node 0, and node 12 shares none. */
  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void aBrokenLinkConcernsOnlyItsEnds(int far) {
    start(NODES);
    Machine one = cluster.machines.getFirst();
    Machine other = cluster.machines.get(far);
    List<Machine> rest = new ArrayList<>(cluster.machines);
    rest.removeAll(List.of(one, other));

    cluster.network.cut(one.name, other.name);

    assertThat(
            time.runUntil(
                () -> rest.stream().anyMatch(machine -> !downAt(machine).isEmpty()),
                2 * SECOND,
                MILLISECOND))
        .isFalse();
    assertThat(downAt(one)).containsExactly(other.name);
    assertThat(downAt(other)).containsExactly(one.name);
  }

  @Test
  void everyNodeRemembersAWriteOfTheMapsKeepers() {
    start(NODES);
    Machine keeper = cluster.machines.getFirst();
    keeper.node().noteWrite();
    time.runFor(3 * SECOND);
    DiskImage before = keeper.disk.copy();
    keeper.node().noteWrite();
    time.runFor(250 * MILLISECOND);

    keeper.restore(before);
    cluster.machines.stream()
        .filter(machine -> !machine.equals(keeper) && !machine.name.equals("recorder-12"))
        .forEach(machine -> cluster.network.cut(machine.name, keeper.name));
    keeper.start();
    time.runFor(300 * MILLISECOND);

    assertThat(keeper.node().hadOldDisk()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 10})
  void doublingUnderLoadMovesOnlyWhatTheNewNodesGet(int nodes) {
    start(nodes);
    cluster.changes.start();
    assertThat(time.runUntil(cluster.changes::isAtRest, 10 * SECOND, SECOND / 10)).isTrue();
    ClusterMap before = cluster.map;
    int earlierMoves = cluster.changes.switches();
    List<Workload> workloads =
        Stream.generate(() -> new Workload(cluster, false, false)).limit(6).toList();
    AgentWorkload agent = new AgentWorkload(cluster);
    time.runFor(SECOND);
    long acknowledged = cluster.checkers.acknowledgedBatches();

    IntStream.range(0, nodes).forEach(_ -> cluster.changes.add().start());
    time.runFor(SECOND);
    assertThat(time.runUntil(cluster.changes::isAtRest, 60 * SECOND, SECOND / 10)).isTrue();

    assertThat(cluster.checkers.acknowledgedBatches()).isGreaterThan(2 * acknowledged);
    workloads.forEach(Workload::stopWriting);
    agent.stopWriting();
    assertThat(
            time.runUntil(
                () ->
                    agent.finishIfDone()
                        && workloads.stream().allMatch(Workload::isDone)
                        && cluster.isSettled(),
                30 * SECOND,
                SECOND / 10))
        .isTrue();
    cluster.checkers.checkNothingIsLost();
    agent.checkEveryChangeIsRecordedOrInAGap();
    long onNewNodes =
        cluster.map.shards().stream()
            .flatMap(shard -> shard.nodes().stream())
            .filter(node -> before.member(node).isEmpty())
            .count();
    assertThat((long) cluster.changes.switches() - earlierMoves)
        .isEqualTo(onNewNodes)
        .isBetween(380L, 388L);
  }

  @Test
  void aNewMapIsSentToEachNodeOnce() {
    start(NODES);
    AtomicInteger maps = new AtomicInteger();
    cluster.network.filter =
        (_, _, message) -> {
          maps.addAndGet(message.hasMap() ? 1 : 0);
          return message;
        };
    cluster.network.latency = 50 * MILLISECOND;

    cluster.changes.drain(cluster.machines.get(12));
    time.runFor(SECOND);

    assertThat(cluster.allCaughtUp()).isTrue();
    assertThat(maps).hasValue(NODES - 1);
  }

  private void start(int nodes) {
    cluster = new SimulatedCluster(time, SimulatedCluster.mapOf(nodes));
    cluster.machines.forEach(machine -> time.after(time.between(0, SECOND / 10), machine::start));
    assertThat(time.runUntil(cluster::allCaughtUp, 5 * SECOND, 10 * MILLISECOND)).isTrue();
    time.runFor(SECOND / 2);
  }

  private static List<String> downAt(Machine machine) {
    return machine.node().nodes().stream()
        .filter(node -> !node.up())
        .map(NodeStatus::name)
        .toList();
  }
}
