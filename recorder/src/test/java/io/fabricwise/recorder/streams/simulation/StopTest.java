package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.recorder.api.Copies;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** When a node may make a planned stop. */
class StopTest extends Story {
  @Test
  void ofTwoThatAskAtOnceAtMostOneMay() {
    CompletableFuture<Optional<String>> first = a.node().claimStop();
    CompletableFuture<Optional<String>> second = b.node().claimStop();

    assertThat(Stream.of(outcome(first), outcome(second))).anyMatch(Optional::isPresent);
  }

  @Test
  void norMayOneWhileAnotherIsOnItsWayDown() {
    assertThat(outcome(a.node().claimStop())).isEmpty();
    assertThat(outcome(b.node().claimStop())).contains(a.name + " is stopping");

    a.kill();
    assertThat(outcome(b.node().claimStop())).contains(a.name + " did not answer");

    a.start();
    settle();
    assertThat(outcome(b.node().claimStop())).isEmpty();
  }

  @Test
  void aNodeWithoutRoomCountsOnlyWhileItLacksNothing() {
    save(a, entries(1, 1));
    time.runFor(SECOND);
    c.diskFull = true;
    time.runFor(2 * SECOND);
    assertThat(Copies.shortfall(a.node(), _ -> true, _ -> true)).isEmpty();

    save(a, entries(2, 2));
    time.runFor(5 * SECOND);
    assertThat(Copies.shortfall(a.node(), _ -> true, _ -> true)).isPresent();
  }
}
