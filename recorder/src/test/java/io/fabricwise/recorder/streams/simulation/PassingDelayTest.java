package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.MINUTE;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** K27. */
class PassingDelayTest extends Story {
  private static final int ENTRIES = 40;

  private long delayedAt;

  @Test
  void aSecondOfDelayAsALargeCopyArrivesDoesNotStopTheCopyingForLong() {
    c.kill();
    for (int seq = 1; seq <= ENTRIES; seq++) {
      save(
          a,
          Batches.batch(DEVICE, seq)
              .addEntries(Batches.record(T + seq * SECOND, (seq + " ").repeat(30_000))));
    }
    cluster.network.filter =
        (from, to, message) -> {
          if (!to.equals(c.name)) {
            return message;
          } else if (message.hasCopies() && from.equals(b.name)) {
            return null;
          } else if (message.hasCopies()
              && delayedAt == 0
              && message.getSerializedSize() > 450_000) {
            delayedAt = time.now();
            time.at(
                delayedAt + 300 * MILLISECOND,
                () -> c.inProcess(node -> node.receive(from, message)));
            return null;
          }
          return message.hasPing() && time.now() < delayedAt + SECOND
              ? message.toBuilder().setPing(message.getPing().toBuilder().setDelayMs(400)).build()
              : message;
        };

    c.start();
    time.runUntil(() -> shown(c).size() == ENTRIES, MINUTE, 10 * MILLISECOND);

    assertThat(delayedAt).isPositive();
    assertThat(time.now() - delayedAt).isLessThan(4 * SECOND);
  }
}
