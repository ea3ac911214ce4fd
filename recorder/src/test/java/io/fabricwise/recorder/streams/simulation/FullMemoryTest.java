package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.streams.simulation.Batches.batch;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Kind;
import org.junit.jupiter.api.Test;

/** Only confirmed entries leave the memory, so filling it with others must not be for good. */
class FullMemoryTest extends Story {
  @Test
  void replicasThatAreFullOfTheSameEntriesConfirmThem() {
    cluster.machines.forEach(machine -> machine.tailEntries = 4);
    var delivering = cluster.network.filter;
    cluster.network.filter = (_, _, message) -> message.hasVotes() ? null : message;
    assertThat(isBusy(attempt(a, entries(1, 9)))).isTrue();
    assertThat(isBusy(attempt(a, entries(1, 10)))).isTrue();
    assertThat(b.log(STREAM).entries).hasSize(9);

    cluster.network.filter = delivering;
    settle();

    assertThat(shown(b)).hasSize(9);
    save(a, entries(10, 10));
  }

  @Test
  void replicasThatAreFullOfSoleCopiesExchangeThem() {
    Batch.Builder packets =
        batch(DEVICE, 1, Batches.packetBlock(T, 1)).setKind(Kind.KIND_PACKETS).setBegan(T);
    cluster.machines.forEach(machine -> machine.tailEntries = 1);
    var delivering = cluster.network.filter;
    cluster.network.filter =
        (_, _, message) -> message.hasPing() || message.hasPong() ? message : null;
    assertThat(isBusy(attempt(a, entries(1, 1).setBegan(T)))).isTrue();
    assertThat(isBusy(attempt(b, packets))).isTrue();
    c.kill();
    time.runFor(SECOND);

    cluster.network.filter = delivering;

    assertThat(time.runUntil(() -> !shown(b).isEmpty(), 10 * SECOND, 100)).isTrue();
    save(a, packets);
    save(a, entries(2, 2));
  }
}
