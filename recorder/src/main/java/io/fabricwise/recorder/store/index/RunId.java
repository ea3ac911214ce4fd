package io.fabricwise.recorder.store.index;

import io.fabricwise.recorder.store.blockstore.Key;

/**
 * A run covers a fixed number of rows, which grows by {@link #FAN_IN} at each level.
 *
 * @param edition tells a purged run from the one that it replaces, which readers may still use
 */
record RunId(int stream, long firstSeq, int level, int edition) {
  private static final int EDITIONS = 1 << 8;
  private static final int PART_BITS = 23;

  static final int SMALLEST_ROWS = 2048;
  static final int FAN_IN = 8;

  /** A million rows, so that a merge takes a few tens of megabytes. */
  static final int TOP_LEVEL = 3;

  RunId(int stream, long firstSeq, int level) {
    this(stream, firstSeq, level, 0);
  }

  RunId nextEdition() {
    return new RunId(stream, firstSeq, level, (edition + 1) % EDITIONS);
  }

  long lastSeq() {
    return firstSeq + ((long) SMALLEST_ROWS << (3 * level)) - 1;
  }

  Key header() {
    return part(0);
  }

  Key page(int page) {
    return part(page + 1);
  }

  private Key part(int part) {
    return new Key(
        Key.Type.RUN, stream, firstSeq * (TOP_LEVEL + 1) + level, edition << PART_BITS | part);
  }
}
