package io.fabricwise.agent;

import io.fabricwise.model.Times;
import java.util.ArrayDeque;

/** How long one stream's entries wait, and what becomes of them. Guarded by its outbox. */
final class StreamMeter {
  private static final long STAMP_EVERY = 50 * Times.MILLISECOND;

  /** The entries from {@code seq} up to the next stamp were appended no earlier than this. */
  private record Stamp(long seq, long ticks) {}

  private final String device;
  private final Tally tally;
  private boolean countsRecords;

  /** The last entry that has been sent. */
  private long taken;

  /** The first is that of the oldest unacknowledged entry, if there is one. */
  private final ArrayDeque<Stamp> stamps = new ArrayDeque<>(0);

  StreamMeter(String device, Tally tally) {
    this.device = device;
    this.tally = tally;
  }

  /** For a stream of records that this process offers. */
  void countRecords() {
    countsRecords = true;
  }

  void onAppended(long seq, long ticks) {
    if (stamps.isEmpty() || seq - 1 == taken || isStampDue(ticks)) {
      stamps.add(new Stamp(seq, ticks));
    }
  }

  /** Ever more rarely, so that an outage leaves few. */
  private boolean isStampDue(long ticks) {
    return ticks - stamps.getLast().ticks() >= Math.max(STAMP_EVERY, waited(ticks) / 32);
  }

  void onSent(long acknowledgedSeq, long lastSeq, int bytes) {
    if (acknowledgedSeq != taken) {
      tally.resentBytes.add(bytes);
    }
    taken = Math.max(taken, lastSeq);
  }

  /** How long the oldest unacknowledged entry has waited. */
  long waited(long ticks) {
    return stamps.isEmpty() ? 0 : Math.max(0, ticks - stamps.getFirst().ticks());
  }

  /** The entries through {@code seq} wait no longer, and those through {@code last} remain. */
  void forgetThrough(long seq, long last) {
    Stamp ofNext = null;
    while (!stamps.isEmpty() && stamps.getFirst().seq() <= seq + 1) {
      ofNext = stamps.removeFirst();
    }
    if (ofNext != null && seq < last) {
      stamps.addFirst(ofNext);
    }
  }

  void onAcknowledged(long entries, long packets, long ticks) {
    if (countsRecords) {
      tally.acknowledgedRecords.add(entries);
      tally.ackMicros.recordValueWithCount(waited(ticks), entries);
    }
    if (packets > 0) {
      tally.acknowledgedPackets.add(packets);
    }
  }

  void onDropped(long entries, long packets) {
    tally.onDropped(device, countsRecords ? entries : 0, packets);
  }
}
