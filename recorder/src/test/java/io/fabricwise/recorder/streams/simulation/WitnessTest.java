package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.recorder.streams.Streams;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whose word counts that a shard has no other devices, while one of its nodes is dead. */
class WitnessTest extends Story {
  @BeforeEach
  void recordAndLoseOneNode() {
    save(a, entries(1, 1));
    settle();
    time.runFor(SECOND);
    c.cutPower();
  }

  @Test
  void aNodeThatRestartsWithItsOwnDiskIsAWitness() {
    a.cutPower();
    assertThat(isWitnessOnceStarted(a)).isTrue();
  }

  @Test
  void anEmptiedOneIsNot() {
    a.wipe();
    assertThat(isWitnessOnceStarted(a)).isFalse();
  }

  @Test
  void itAlsoSaysWhereAStreamEndsIfItOutlivedThatNode() {
    time.runFor(SECOND);
    for (int crashes = 0; crashes < 2; crashes++) {
      a.kill();
      a.start();
      time.runFor(5 * SECOND);
      assertThat(List.of(a, b)).allMatch(this::isCertain);
    }
  }

  /** A boot is also what putting a snapshot back takes. */
  @Test
  void unlessItsMachineHasBooted() {
    time.runFor(SECOND);
    a.cutPower();
    a.start();
    time.runFor(5 * SECOND);
    assertThat(List.of(a, b)).noneMatch(this::isCertain);
  }

  @Test
  void orIfItStoppedCleanly() {
    a.stopCleanly();
    a.start();
    time.runFor(5 * SECOND);
    assertThat(List.of(a, b)).allMatch(this::isCertain);
  }

  @Test
  void anEmptiedOneDoesNot() {
    a.wipe();
    a.start();
    time.runFor(5 * SECOND);
    assertThat(List.of(a, b)).noneMatch(this::isCertain);
  }

  private boolean isWitnessOnceStarted(Machine machine) {
    machine.start();
    time.runFor(5 * SECOND);
    CompletableFuture<Streams.Witness> witness = new CompletableFuture<>();
    machine.inProcess(
        node -> {
          var _ = node.witness().thenAccept(witness::complete);
        });
    return outcome(witness).caughtUp().contains(cluster.map.numberOf(DEVICE));
  }
}
