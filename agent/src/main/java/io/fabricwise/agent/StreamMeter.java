package io.fabricwise.agent;

/** How long one stream's entries wait, and what becomes of them. Guarded by its outbox. */
final class StreamMeter {
  private final String device;
  private final Tally tally;
  private boolean countsRecords;

  /** The last entry that has been sent. */
  private long taken;

  // When the oldest entry that was taken, and the oldest that was not, were appended.
  private long takenSince;
  private long untakenSince;

  StreamMeter(String device, Tally tally) {
    this.device = device;
    this.tally = tally;
  }

  /** For a stream of records that this process offers. */
  void countRecords() {
    countsRecords = true;
  }

  void onAppended(long seq, long ticks) {
    if (seq - 1 == taken) {
      untakenSince = ticks;
    }
  }

  void onSent(long acknowledgedSeq, long lastSeq, int bytes) {
    if (acknowledgedSeq == taken) {
      takenSince = untakenSince;
    } else {
      tally.resentBytes.add(bytes);
    }
    taken = Math.max(taken, lastSeq);
  }

  /** How long the entry after this one has waited. */
  long waited(long acknowledgedSeq, long ticks) {
    return ticks - (acknowledgedSeq == taken ? untakenSince : takenSince);
  }

  void onAcknowledged(long entries, long packets, long ticks) {
    if (countsRecords) {
      tally.acknowledgedRecords.add(entries);
      tally.ackMicros.recordValueWithCount(Math.max(0, ticks - takenSince), entries);
    }
    if (packets > 0) {
      tally.acknowledgedPackets.add(packets);
    }
  }

  void onDropped(long entries, long packets) {
    tally.onDropped(device, countsRecords ? entries : 0, packets);
  }
}
