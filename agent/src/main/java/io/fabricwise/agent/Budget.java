package io.fabricwise.agent;

import io.fabricwise.model.StreamKind;
import java.util.concurrent.atomic.AtomicLong;

/** Bytes in use, against a limit. Packets give way at half of it, and counts at three quarters. */
final class Budget {
  private final AtomicLong used = new AtomicLong();
  private final long limit;

  Budget(long limit) {
    this.limit = limit;
  }

  boolean hasRoomFor(StreamKind kind) {
    return used.get() < limit - limit / 4 * kind.ordinal();
  }

  boolean isQuarterFull() {
    return used.get() >= limit / 4;
  }

  void add(long bytes) {
    used.addAndGet(bytes);
  }

  long used() {
    return used.get();
  }
}
