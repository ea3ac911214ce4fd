package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.ClusterMap;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A new cluster with zones of 3, 1 and 1, and a device that its first map has in one of them. */
class FirstSpreadTest {
  private final Timeline time = new Timeline(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          time,
          ClusterMap.first(
              IntStream.range(0, 5)
                  .mapToObj(i -> SimulatedCluster.member(i).inZone("zone-" + Math.min(i, 2)))
                  .toList(),
              20));
  private final String device =
      IntStream.range(0, 100)
          .mapToObj(i -> "tor-" + i)
          .filter(name -> zonesOf(name) == 1)
          .findFirst()
          .orElseThrow();
  private final Machine holder = cluster.replicasOf(device).getFirst();

  @Test
  void itRecordsOnceEachZoneHasACopyHoweverLateTheLastNodeStarts() {
    cluster.machines.stream().skip(1).forEach(Machine::start);
    time.runFor(30 * SECOND);
    cluster.machines.forEach(Machine::start);
    time.runFor(5 * SECOND);
    assertThat(isAcknowledged()).isFalse();
    assertThat(holder.node().waitsOf(holder.name)).containsOnlyKeys("zones");

    cluster.changes.start();
    time.runFor(30 * SECOND);

    assertThat(zonesOf(device)).isEqualTo(3);
    assertThat(isAcknowledged()).isTrue();
    assertThat(holder.node().waitsOf(holder.name)).isEmpty();
  }

  @Test
  void orOnceANodeIsLost() {
    cluster.machines.forEach(Machine::start);
    time.runFor(5 * SECOND);
    cluster.machines.getFirst().kill();
    time.runFor(25 * SECOND);

    assertThat(isAcknowledged()).isTrue();
  }

  private boolean isAcknowledged() {
    CompletableFuture<FrameReply> reply = new CompletableFuture<>();
    Frame frame = Batches.frame(List.of(Batches.batch(device, 1, Story.entry(1)).build()));
    cluster.send(holder.name, this, frame, reply::complete);
    assertThat(time.runUntil(reply::isDone, 5 * SECOND, 100)).isTrue();
    return reply.join().getRefusalsCount() == 0;
  }

  private long zonesOf(String name) {
    return cluster.map.shardOf(name).nodes().stream()
        .map(node -> cluster.map.member(node).orElseThrow().zone())
        .distinct()
        .count();
  }
}
