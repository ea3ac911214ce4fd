package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.wire.Kind;
import io.fabricwise.wire.peer.PeerMessage;
import io.fabricwise.wire.peer.Wanted;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Node a is short of disk, and drops packets long before the others would. */
class EarlyExpiryTest extends Story {
  private static final StreamId PACKETS = new StreamId(DEVICE, 1, StreamKind.PACKETS);
  private static final StreamId COUNTS = new StreamId(DEVICE, 1, StreamKind.COUNTS);

  @Test
  void aReturningNodeKeepsItsPacketsAndWaitsForThePeerThatHasTheRest() {
    saveBlocks(1, 3);
    b.kill();
    saveBlocks(4, 6);
    a.expireEarly();

    cluster.network.filter =
        (from, _, message) -> from.equals(c.name) && message.hasCopies() ? null : message;
    b.start();
    time.runFor(5 * SECOND);
    assertThat(held(b)).isEqualTo(blocks(1, 3));

    cluster.network.filter = (_, _, message) -> message;
    settle();
    assertThat(held(b)).isEqualTo(blocks(1, 6));
  }

  @Test
  void anEmptiedNodeCopiesFromThePeerThatHasTheMost() {
    saveBlocks(1, 2);
    c.expireEarly();
    saveBlocks(3, 4);
    a.expireEarly();
    saveBlocks(5, 6);

    b.wipe();
    cluster.network.filter =
        (from, _, message) -> from.equals(c.name) && message.hasCopies() ? null : message;
    b.start();
    time.runFor(5 * SECOND);
    cluster.network.filter = (_, _, message) -> message;
    settle();

    assertThat(held(b)).isEqualTo(blocks(3, 6));
  }

  @Test
  void whatHasExpiredEverywhereIsSkipped() {
    saveBlocks(1, 3);
    b.kill();
    saveBlocks(4, 6);
    a.expireEarly();
    c.expireEarly();
    saveBlocks(7, 7);

    b.start();
    settle();

    assertThat(held(b)).endsWith(block(7));
  }

  @Test
  void andCostsNothingThatCameBefore() {
    saveBlocks(1, 3);
    Runnable heal = cluster.isolate(b);
    saveBlocks(4, 6);
    a.expireEarly();
    c.expireEarly();
    saveBlocks(7, 7);

    heal.run();
    settle();

    assertThat(held(b)).containsExactly(block(1), block(2), block(3), block(7));

    a.wipe();
    a.start();
    settle();

    assertThat(held(a)).isEqualTo(held(b));
  }

  @Test
  void aPeerThatIsLostIsNotWaitedFor() {
    cluster.changes.start();
    saveBlocks(1, 1);
    b.kill();
    saveBlocks(2, 3);
    a.expireEarly();
    c.kill();
    b.start();

    assertThat(time.runUntil(() -> b.log(PACKETS).confirmed.length() == 3, 200 * SECOND, SECOND))
        .isTrue();

    assertThat(cluster.map.member(c.name).orElseThrow().lost()).isTrue();
    saveBlocks(4, 4);
  }

  /** These stores do not say when what they have expired ends, and nor does release 0.1.0. */
  @Test
  void countsOfUnknownAgeHaveNotExpiredBeyondThePresent() {
    b.kill();
    saveCounts(1, T);
    a.log(COUNTS).expire(a.log(COUNTS).confirmed);
    c.log(COUNTS).expire(c.log(COUNTS).confirmed);

    b.start();
    settle();

    assertThat(b.log(COUNTS).expiredBefore).isBetween(T + SECOND, b.node().now() + 2 * SECOND);
  }

  @Test
  void norFarBeyondTheFirstBlockThatIsLeft() {
    b.kill();
    saveCounts(1, T);
    a.log(COUNTS).expire(a.log(COUNTS).confirmed);
    c.log(COUNTS).expire(c.log(COUNTS).confirmed);
    saveCounts(2, T + 100 * SECOND);
    saveCounts(3, T + 200 * SECOND);

    // That release sends what follows a hole, whatever it is asked.
    cluster.network.filter =
        (_, _, message) -> {
          PeerMessage.Builder old = message.toBuilder();
          if (old.hasFetch()) {
            old.getFetchBuilder().getStreamsBuilderList().forEach(Wanted.Builder::clearOnlyIfNext);
          }
          return old.build();
        };
    b.start();
    settle();

    assertThat(b.log(COUNTS).expiredBefore).isBetween(T + SECOND, T + 200 * SECOND);
  }

  private void saveCounts(long seq, long from) {
    save(
        a,
        Batches.batch(DEVICE, seq, Batches.countsBlock(from))
            .setKind(Kind.KIND_COUNTS)
            .setBegan(T));
    time.runFor(500 * MILLISECOND);
  }

  private void saveBlocks(long first, long last) {
    save(
        a,
        Batches.batch(DEVICE, first)
            .setKind(Kind.KIND_PACKETS)
            .setBegan(T)
            .addAllEntries(blocks(first, last)));
    time.runFor(500 * MILLISECOND);
  }

  private static List<ByteString> blocks(long first, long last) {
    return LongStream.rangeClosed(first, last).mapToObj(EarlyExpiryTest::block).toList();
  }

  private static ByteString block(long seq) {
    return Batches.packetBlock(T + seq * SECOND, 10);
  }

  private static List<ByteString> held(Machine machine) {
    return machine.log(PACKETS).entries.stream().filter(Objects::nonNull).toList();
  }
}
