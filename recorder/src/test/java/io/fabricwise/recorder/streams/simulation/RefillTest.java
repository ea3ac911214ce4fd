package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.streams.Timeouts;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.FrameReply;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Node b returns empty to 80 MB of state, while its devices write 3 MB a second. */
class RefillTest extends Story {
  private static final int DEVICES = 40;
  private static final int HISTORY = 1000;

  /** An emptied node first lets its lost votes lapse. */
  private static final long REFILL_BEGINS = Timeouts.ROUND + 200 * MILLISECOND;

  private static final long WRITE_EVERY = 25 * MILLISECOND;

  /** All records are alike, which spares the test's heap. */
  private static final ByteString RECORD = Batches.record(T, "x".repeat(2_000));

  private final List<Writer> writers =
      IntStream.range(0, DEVICES).mapToObj(i -> new Writer("tor-" + i)).toList();

  private final class Writer {
    final String device;
    long written = HISTORY;
    long sent = HISTORY;
    long acknowledged = HISTORY;
    long acknowledgedAt;
    long longestWait;

    Writer(String device) {
      this.device = device;
    }

    Batch.Builder records(long first, long last) {
      return Batches.batch(device, first)
          .setClaimed(true)
          .addAllEntries(Collections.nCopies((int) (last + 1 - first), RECORD));
    }

    void write() {
      long last = Math.min(++written, acknowledged + 50);
      longestWait = Math.max(longestWait, time.now() - acknowledgedAt);
      if (sent < last) {
        var _ = send(c, records(sent + 1, last)).thenAccept(reply -> onReply(reply, last));
        sent = last;
      }
    }

    void onReply(FrameReply reply, long last) {
      if (reply.getRefusalsCount() > 0) {
        sent = acknowledged;
      } else if (last > acknowledged) {
        acknowledged = last;
        acknowledgedAt = time.now();
        sent = Math.max(sent, last);
      }
    }

    long heldBy(Machine machine) {
      DiskImage.Log log = machine.log(new StreamId(device, 1, StreamKind.STATE));
      return log == null ? 0 : log.entries.size();
    }
  }

  RefillTest() {
    writers.forEach(writer -> save(c, writer.records(1, HISTORY)));
    cluster.network.latency = 10 * MILLISECOND;
    for (Writer writer : writers) {
      writer.acknowledgedAt = time.now();
      time.after(time.between(0, WRITE_EVERY), () -> keepWriting(writer));
    }
    b.wipe();
    b.start();
  }

  private void keepWriting(Writer writer) {
    writer.write();
    time.after(WRITE_EVERY, () -> keepWriting(writer));
  }

  @Test
  void whenAnotherIsPausedADeviceWaitsOnlyUntilItHasBeenCopied() {
    time.runFor(4 * SECOND);
    List<Writer> copied = writers.stream().filter(writer -> writer.heldBy(b) > HISTORY).toList();

    time.runFor(SECOND);
    a.pause();
    time.runFor(8 * SECOND);

    assertThat(copied).isNotEmpty().allMatch(writer -> writer.longestWait < SECOND);
    assertThat(writers).allMatch(writer -> writer.longestWait < 5500 * MILLISECOND);
  }

  @Test
  @ExpectedToFail(value = "C20", withExceptions = AssertionError.class)
  void noDeviceWaitsASecondEvenIfAnotherIsPausedAsTheRefillBegins() {
    time.runFor(REFILL_BEGINS);
    a.pause();
    time.runFor(8 * SECOND);

    assertThat(writers).allMatch(writer -> writer.longestWait < SECOND);
  }

  @Test
  void whenAnotherIsPausedAsTheRefillBeginsTheWaitEndsWithTheCopy() {
    time.runFor(REFILL_BEGINS);
    assertThat(writers).anyMatch(writer -> writer.heldBy(b) < HISTORY);
    a.pause();
    time.runFor(8 * SECOND);

    assertThat(writers).allMatch(writer -> writer.longestWait < 5500 * MILLISECOND);
  }

  @Test
  void statusSaysMeanwhileWhatTheDevicesWaitFor() {
    time.runFor(REFILL_BEGINS);
    assertThat(c.node().waitsOf(b.name)).isEmpty();
    a.pause();
    time.runFor(SECOND);
    assertThat(c.node().waitsOf(b.name))
        .hasEntrySatisfying(
            "copying", wait -> assertThat(wait).contains("yet to copy", "start " + a.name));

    time.runFor(8 * SECOND);
    assertThat(c.node().waitsOf(b.name)).isEmpty();
  }

  @Test
  void whatCannotBeTakenYetIsNotFetchedWithoutRest() {
    a.pause();
    time.runFor(8 * SECOND);

    assertThat(b.node().gauges().copiedBytes())
        .isLessThan(3L * DEVICES * HISTORY * RECORD.size() / 2);
  }

  @Test
  void noDeviceWaitsASecond() {
    time.runFor(3 * SECOND);
    a.pause();
    time.runFor(2 * SECOND);

    assertThat(writers).allMatch(writer -> writer.longestWait < SECOND);
  }
}
