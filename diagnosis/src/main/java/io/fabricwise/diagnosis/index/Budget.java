package io.fabricwise.diagnosis.index;

import java.util.concurrent.atomic.AtomicLong;

/** The heap that an index takes, and may take. Thread-safe. */
final class Budget {
  final long maxBytes;
  private final AtomicLong used = new AtomicLong();

  Budget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Negative for what is freed. */
  void charge(long bytes) {
    used.addAndGet(bytes);
  }

  boolean hasRoomFor(long bytes) {
    return bytes <= maxBytes - used.get();
  }

  long used() {
    return used.get();
  }
}
