package io.fabricwise.recorder.store;

import com.google.common.primitives.Longs;
import io.fabricwise.model.Times;
import io.fabricwise.recorder.store.blockstore.BlockStore;
import io.fabricwise.recorder.store.blockstore.Key;
import java.util.concurrent.TimeUnit;

/**
 * How long this store has been open, over all its starts, by the monotonic clock. It says how long
 * an extent has been held, whatever its dates and whatever the wall clock does. A crash sets it
 * back to the last checkpoint, which only keeps things longer.
 */
final class RunningTime {
  static final Key KEY = new Key(Key.Type.RUNNING_TIME, 0, 0);

  private final long openedAtNanos = System.nanoTime();
  private final long earlierSeconds;

  RunningTime(BlockStore blockStore) {
    byte[] saved = blockStore.find(KEY);
    earlierSeconds = saved == null ? 0 : Longs.fromByteArray(saved);
  }

  long seconds() {
    return earlierSeconds + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - openedAtNanos);
  }

  /** The latest {@link Extent#sealedAt} of an extent that has certainly been held this long. */
  long heldFor(long micros) {
    return micros == 0 ? Long.MAX_VALUE : seconds() - 1 - Math.ceilDiv(micros, Times.SECOND);
  }
}
