package io.fabricwise.agent;

import io.fabricwise.model.StreamKind;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** Bytes in use, against a limit. Packets give way at half of it, and counts at three quarters. */
final class Budget {
  private static final int STRIPES = 16;
  private static final int LONGS_APART = 16;

  // Threads count in stripes of their own, or every record would move one cache line between them.
  // A stripe is emptied into the total when it passes the slack.
  private final AtomicLongArray stripes = new AtomicLongArray(STRIPES * LONGS_APART);
  private final AtomicLong total = new AtomicLong();
  private final long slack;
  private final long limit;

  Budget(long limit) {
    this.limit = limit;
    slack = limit / (16 * STRIPES);
  }

  boolean hasRoomFor(StreamKind kind) {
    return isBelow(limit - limit / 4 * kind.ordinal());
  }

  boolean isQuarterFull() {
    return !isBelow(limit / 4);
  }

  private boolean isBelow(long bytes) {
    return total.get() + STRIPES * slack < bytes || used() < bytes;
  }

  void add(long bytes) {
    int stripe = (int) (Thread.currentThread().getId() % STRIPES) * LONGS_APART;
    if (Math.abs(stripes.addAndGet(stripe, bytes)) > slack) {
      total.addAndGet(stripes.getAndSet(stripe, 0));
    }
  }

  long used() {
    long used = total.get();
    for (int stripe = 0; stripe < stripes.length(); stripe += LONGS_APART) {
      used += stripes.get(stripe);
    }
    return used;
  }
}
