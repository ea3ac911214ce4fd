package io.fabricwise.recorder.streams.replica;

import com.google.protobuf.ByteString;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Kind;
import io.fabricwise.wire.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a device's incarnations in order: each mark lies before the beginning of every later one,
 * and no record lies after it, whichever arrives first. Reads would ignore such a record.
 *
 * <p>What release 0.1.0 confirmed may break the second rule, and is still held and copied.
 */
final class Succession {
  private Succession() {}

  /** For a stream that this replica does not have yet. */
  static @Nullable Fit checkBeginning(DeviceStreams device, Batch batch, long began) {
    long incarnation = batch.getIncarnation();
    StreamLog marked = device.markedThrough(began, incarnation, false);
    if (marked != null) {
      return beginsTooSoon(
          batch,
          began,
          "is already complete through " + Times.format(marked.mark().time()),
          device.markedThrough(began, incarnation, true) != null,
          new Fit.Clash(marked, StreamEnd.mark(began), StreamEnd.NONE));
    }
    StreamLog writing =
        batch.getKind() == Kind.KIND_STATE ? writtenAfter(device, began, incarnation) : null;
    if (writing == null) {
      return null;
    }
    long seq = firstUnconfirmedAfter(writing, began);
    return beginsTooSoon(
        batch,
        began,
        "has a record at " + Times.format(writing.lastTime()),
        seq > writing.length(),
        new Fit.Clash(writing, StreamEnd.entry(seq), StreamEnd.NONE));
  }

  private static Fit beginsTooSoon(
      Batch batch, long began, String reason, boolean certain, Fit.Clash clash) {
    String message =
        "incarnation %d begins at %s, but incarnation %d %s"
            .formatted(
                batch.getIncarnation(),
                Times.format(began),
                clash.log().id().incarnation(),
                reason);
    return new Fit.Refused(
        WireForms.refusal(Refusal.Why.WHY_INVALID, 1, message), certain, 0, clash);
  }

  /** Names the first record that is too late, so that its writer can send those before it. */
  static @Nullable Fit checkNotSuperseded(
      DeviceStreams device, @Nullable StreamLog log, Batch batch) {
    if (device.begunBy(Long.MAX_VALUE, batch.getIncarnation(), false) == null) {
      return null;
    }
    Fit entry =
        batch.getKind() == Kind.KIND_STATE
            ? checkEntries(device, batch, StreamEnd.confirmed(log).length())
            : null;
    return entry != null
        ? entry
        : check(device, batch, batch.getCompleteThrough(), WireForms.lastSeq(batch) + 1);
  }

  /**
   * A beginning does not wait for the blocks before it, so only a writer's are checked: one that a
   * peer holds may have been acknowledged first.
   */
  static @Nullable Fit checkNewBlocks(DeviceStreams device, @Nullable StreamLog log, Batch batch) {
    return batch.getKind() == Kind.KIND_STATE
            || device.begunBy(Long.MAX_VALUE, batch.getIncarnation(), false) == null
        ? null
        : checkEntries(device, batch, StreamEnd.written(log).length());
  }

  private static @Nullable Fit checkEntries(DeviceStreams device, Batch batch, long afterSeq) {
    Fit refused = null;
    for (long seq = Math.max(batch.getFirstSeq(), afterSeq + 1);
        refused == null && seq <= WireForms.lastSeq(batch);
        seq++) {
      ByteString entry = batch.getEntries((int) (seq - batch.getFirstSeq()));
      refused = check(device, batch, Entries.time(WireForms.kind(batch.getKind()), entry) - 1, seq);
    }
    return refused;
  }

  /** Refuses an entry, or after the last the mark, if a later incarnation had begun by a time. */
  private static @Nullable Fit check(DeviceStreams device, Batch batch, long time, long seq) {
    StreamLog later = device.begunBy(time, batch.getIncarnation(), false);
    if (later == null) {
      return null;
    }
    String message =
        "incarnation %d is superseded: incarnation %d began at %s"
            .formatted(
                batch.getIncarnation(), later.id().incarnation(), Times.format(later.began()));
    StreamEnd part =
        seq > WireForms.lastSeq(batch) ? StreamEnd.mark(later.began()) : StreamEnd.entry(seq);
    return new Fit.Refused(
        WireForms.refusal(Refusal.Why.WHY_SUPERSEDED, seq, message),
        device.begunBy(time, batch.getIncarnation(), true) != null,
        later.began() - 1,
        new Fit.Clash(later, StreamEnd.NONE, part));
  }

  /** The first unconfirmed record that a confirmed beginning rules out, or 0. */
  static long firstRuledOut(DeviceStreams device, StreamLog log) {
    long incarnation = log.id().incarnation();
    long first = 0;
    if (log.length() > log.confirmed().length()) {
      for (StreamLog later = device.begunBy(log.lastTime() - 1, incarnation, true);
          later != null;
          later = device.begunBy(later.began() - 1, incarnation, true)) {
        first = firstUnconfirmedAfter(log, later.began());
      }
    }
    return first;
  }

  /** Whether a confirmed mark or record rules out the stream's beginning. */
  static boolean isBeginningRuledOut(DeviceStreams device, StreamLog log) {
    long incarnation = log.id().incarnation();
    StreamLog writing =
        log.id().kind() == StreamKind.STATE ? writtenAfter(device, log.began(), incarnation) : null;
    return device.markedThrough(log.began(), incarnation, true) != null
        || (writing != null && writing.confirmed().length() == writing.length());
  }

  private static @Nullable StreamLog writtenAfter(DeviceStreams device, long time, long before) {
    for (StreamLog log : device.logs()) {
      if (log.incarnation() < before && log.lastTime() > time) {
        return log;
      }
    }
    return null;
  }

  /** One more than its length if there is none. */
  private static long firstUnconfirmedAfter(StreamLog log, long time) {
    long seq = log.confirmed().length() + 1;
    while (seq <= log.length() && Acceptor.latestMarkAt(log, seq - 1) < time) {
      seq++;
    }
    return seq;
  }
}
