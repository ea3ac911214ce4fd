package io.fabricwise.recorder.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.recorder.store.shelf.Key;
import io.fabricwise.recorder.store.shelf.Shelf;

/** What sweeps have taken from one stream. It only grows, and does so before anything is taken. */
final class SweptFloor {
  /** The state before {@code time} is incomplete, unless that is 0. */
  record Level(long time, Forgotten forgotten) {
    static final Level NONE = new Level(0, Forgotten.NOTHING);
  }

  private final Shelf shelf;
  private final int stream;
  private volatile Level level = Level.NONE;

  // Guarded by this.
  private Level saved = Level.NONE;

  SweptFloor(Shelf shelf, int stream) {
    this.shelf = shelf;
    this.stream = stream;
  }

  Level level() {
    return level;
  }

  synchronized void raiseTo(Stub stub) {
    level =
        new Level(Math.max(level.time(), stub.floor()), level.forgotten().plus(stub.forgotten()));
  }

  /** Comes before any block with stubs is written. */
  synchronized void save() {
    if (!level.equals(saved)) {
      byte[] forgotten = (level.forgotten() + "\n").getBytes(UTF_8);
      shelf.put(key(), Bytes.concat(Longs.toByteArray(level.time()), forgotten));
      saved = level;
    }
  }

  synchronized void restore() {
    byte[] found = shelf.find(key());
    if (found != null) {
      // Release 0.1.0 saved the time alone.
      String rest = new String(found, Long.BYTES, found.length - Long.BYTES, UTF_8);
      level =
          new Level(
              Longs.fromByteArray(found),
              rest.isEmpty() ? Forgotten.UNLISTED : Forgotten.parse(rest.strip()));
    }
  }

  private Key key() {
    return new Key(Key.Type.SWEPT_BEFORE, stream, 0);
  }
}
