package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fabricwise.recorder.streams.catchup.Rejoining;
import io.fabricwise.wire.Batch;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node c returns, and has missed 80 MB that both of its peers hold. */
class TwoSourcesTest extends Story {
  private static final int DEVICES = 4 * Rejoining.FETCHED_AHEAD;

  /** All devices have the same, which spares the test's heap. */
  private static final List<ByteString> MISSED =
      IntStream.range(0, 10).mapToObj(i -> Batches.record(T, (i + " ").repeat(1_000))).toList();

  private static final long MISSED_BYTES =
      DEVICES * MISSED.stream().mapToLong(ByteString::size).sum();

  TwoSourcesTest() {
    c.kill();
    List<Batch> batches =
        IntStream.range(0, DEVICES)
            .mapToObj(i -> Batches.batch("leaf-" + i, 1).addAllEntries(MISSED).build())
            .toList();
    for (List<Batch> some : Lists.partition(batches, 64)) {
      assertThat(outcome(a.node().append(Batches.frame(some))).getRefusalsList()).isEmpty();
    }
    cluster.network.latency = 10 * MILLISECOND;
  }

  /** C8207. It took 5 s, and takes 1 s with two quick peers. */
  @Test
  void itCatchesUpAtThePaceOfTheQuickerPeer() {
    cluster.network.filter =
        (from, _, message) -> {
          if (!from.equals(a.name) || !message.hasCopies()) {
            return message;
          }
          time.after(800 * MILLISECOND, () -> c.inProcess(node -> node.receive(from, message)));
          return null;
        };

    c.start();

    assertThat(time.runUntil(c.node()::lacksNothing, 3 * SECOND, 10 * MILLISECOND)).isTrue();
  }

  /** C8204. */
  @Test
  void itIsSentNothingByBothPeers() {
    c.start();

    assertThat(time.runUntil(c.node()::lacksNothing, 3 * SECOND, 10 * MILLISECOND)).isTrue();
    assertThat(c.node().gauges().copiedBytes()).isCloseTo(MISSED_BYTES, withinPercentage(5));
  }
}
