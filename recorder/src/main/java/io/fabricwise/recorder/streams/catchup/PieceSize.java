package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.MILLISECOND;

/**
 * How many packets' bytes a repair may move at once. Changes wait while a node takes a piece in, so
 * its size follows from the time that the last one took. The delay of changes would not do: it is
 * gone as soon as the piece is, and the next would be as large again.
 */
final class PieceSize {
  /** Beyond the quickest, which is the round trip and a sync. */
  private static final long TIME = 100 * MILLISECOND;

  private static final int LEAST_BYTES = 16 << 10;
  private static final int MOST_BYTES = 4 << 20;

  private int bytes = LEAST_BYTES;
  private long quickest = Long.MAX_VALUE;

  int bytes() {
    return bytes;
  }

  /** It doubles at most, and a quick piece that was not full says nothing against the size. */
  void onMoved(int movedBytes, long micros) {
    quickest = Math.min(quickest, micros);
    long next = movedBytes * TIME / Math.max(micros - quickest, TIME / 2);
    boolean quick = micros - quickest <= TIME / 2;
    bytes = Math.clamp(quick ? Math.max(next, bytes) : next, LEAST_BYTES, MOST_BYTES);
  }
}
