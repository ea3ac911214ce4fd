package io.fabricwise.recorder.store;

import com.google.common.primitives.Longs;
import io.fabricwise.recorder.store.shelf.Key;
import io.fabricwise.recorder.store.shelf.Shelf;

/** The time before which sweeps have left one stream's state incomplete, or 0. */
final class SweptFloor {
  private final Shelf shelf;
  private final int stream;
  private volatile long time;

  // Guarded by this.
  private long saved;

  SweptFloor(Shelf shelf, int stream) {
    this.shelf = shelf;
    this.stream = stream;
  }

  long time() {
    return time;
  }

  synchronized void raiseTo(Stub stub) {
    time = Math.max(time, stub.floor());
  }

  /** Comes before any block with stubs is written. */
  synchronized void save() {
    if (time > saved) {
      shelf.put(key(), Longs.toByteArray(time));
      saved = time;
    }
  }

  synchronized void restore() {
    byte[] found = shelf.find(key());
    time = found == null ? 0 : Longs.fromByteArray(found);
  }

  private Key key() {
    return new Key(Key.Type.SWEPT_BEFORE, stream, 0);
  }
}
