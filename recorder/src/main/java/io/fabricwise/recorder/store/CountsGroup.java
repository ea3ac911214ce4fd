package io.fabricwise.recorder.store;

import io.fabricwise.model.codec.PairSeries;
import io.fabricwise.recorder.store.blockstore.Key;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive extents of counts, by ordinal, that share a {@link PairSeries}: about a minute of a
 * ToR's. The series is only a quicker way to the same rows, so a read can do without it.
 */
record CountsGroup(long first, long last) {
  private static final int EXTENTS = 8;

  /** Streams are out of step, so that their series do not all fall due at once. */
  static CountsGroup of(int stream, long ordinal) {
    long first = ordinal - (ordinal + stream) % EXTENTS;
    return new CountsGroup(Math.max(0, first), first + EXTENTS - 1);
  }

  static Key key(int stream, long firstSeq, long lastSeq) {
    return new Key(Key.Type.PAIR_SERIES, stream, firstSeq, (int) (lastSeq - firstSeq));
  }

  /** Null unless the catalog holds all of the group. */
  @Nullable Key keyIn(Catalog catalog) {
    return first < catalog.first() || last >= catalog.end()
        ? null
        : key(catalog.stream(), catalog.get(first).firstSeq(), catalog.get(last).lastSeq());
  }
}
