package io.fabricwise.client;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** The time within which about 19 questions of 20 are answered. Safe for many threads. */
final class UsualWait {
  private static final Duration LEAST = Duration.ofMillis(5);

  // One step up undoes eighteen steps down.
  private static final double UP = 1.2;
  private static final double DOWN = 0.99;

  private final Duration most;
  private final AtomicLong nanos;

  UsualWait(Duration most) {
    this.most = most;
    nanos = new AtomicLong(most.toNanos());
  }

  Duration get() {
    return Duration.ofNanos(nanos.get());
  }

  void onAnswer(long tookNanos) {
    nanos.updateAndGet(
        usual -> {
          long next = (long) (usual * (tookNanos > usual ? UP : DOWN));
          return Math.max(LEAST.toNanos(), Math.min(next, most.toNanos()));
        });
  }
}
