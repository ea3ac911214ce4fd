package io.fabricwise.agent;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Makes each loss fail a flush, even one that begins afterwards. One thread's flush must not hide
 * it from another, so each thread that has recorded or flushed hears of it for itself.
 */
final class Losses {
  private final AtomicLong happened = new AtomicLong();

  /** How many some thread has heard of. A thread that comes later had no part in those. */
  private final AtomicLong reported = new AtomicLong();

  private final ThreadLocal<AtomicLong> heard =
      ThreadLocal.withInitial(() -> new AtomicLong(reported.get()));

  void note() {
    happened.incrementAndGet();
  }

  /** From now on, the calling thread hears of every loss. */
  void subscribe() {
    heard.get();
  }

  /** Whether there has been one that the calling thread has not heard of. Now it has. */
  boolean takeNews() {
    long now = happened.get();
    boolean news = heard.get().getAndSet(now) < now;
    reported.accumulateAndGet(now, Math::max);
    return news;
  }
}
