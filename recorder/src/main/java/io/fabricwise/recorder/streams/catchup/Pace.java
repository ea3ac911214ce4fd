package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.recorder.store.StreamStore.Lane;
import io.fabricwise.wire.Batch;
import java.util.List;

/**
 * How fast one lane is copied from each peer. A quiet node copies at full speed. On a busy one that
 * would take the cores that questions and acknowledgements need, so it copies only as much faster
 * than the devices write as it must to catch up.
 */
public final class Pace {
  private static final long QUICKEST = 10 * MILLISECOND;
  private static final long SLOWEST = 35 * MILLISECOND;
  private static final long BUSY_BYTES_A_SECOND = 2 << 20;

  /** With the usual four peers, copies then outrun writes by a fifth. */
  private static final double SHARE_OF_WRITES = 0.3;

  /** The size of a full fetch. */
  public final int bytes;

  private long countedSince;
  private long counted;
  private boolean needed;
  private long bytesASecond;

  public Pace(Lane lane, long now) {
    bytes = lane == Lane.PACKETS ? 1 << 20 : 256 << 10;
    countedSince = now;
  }

  /** Counts what devices are writing, whether or not this replica can take it yet. */
  public void onProposed(List<Batch> batches) {
    for (Batch batch : batches) {
      for (int i = 0; i < batch.getEntriesCount(); i++) {
        counted += batch.getEntries(i).size();
      }
    }
  }

  /** While a neighbour is down, the node is {@code needed}: writes wait for what it lacks. */
  public void tick(long now, boolean needed) {
    this.needed = needed;
    if (now - countedSince >= SECOND / 4) {
      bytesASecond = counted * SECOND / (now - countedSince);
      counted = 0;
      countedSince = now;
    }
  }

  /** The least time from one fetch to the next. */
  public long interval() {
    return needed || bytesASecond < BUSY_BYTES_A_SECOND
        ? QUICKEST
        : Math.clamp((long) (bytes / SHARE_OF_WRITES * SECOND / bytesASecond), QUICKEST, SLOWEST);
  }
}
