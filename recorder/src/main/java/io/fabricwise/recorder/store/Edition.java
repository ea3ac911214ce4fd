package io.fabricwise.recorder.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Tells a backup whether a stream's blocks have been rewritten between two of its pages. An early
 * page from before a sweep and a later one from after it could hold an entry without its removal.
 *
 * <p>A sweep waits while pages are being read, or a long stream might never be copied whole.
 */
final class Edition {
  /** Between two pages. After that the backup is taken to be gone. */
  private static final Duration HOLD = Duration.ofSeconds(30);

  /** For each sweep, so that no reader can stop retention. */
  static final Duration MOST_DELAY = Duration.ofHours(1);

  // Guarded by this.
  private long number = draw();
  private long heldUntilNanos = System.nanoTime();

  /** Unlike that of any other replica, or of this one before a restart, and never 0. */
  private static long draw() {
    return ThreadLocalRandom.current().nextLong() | 1;
  }

  synchronized long number() {
    return number;
  }

  synchronized void hold() {
    heldUntilNanos = System.nanoTime() + HOLD.toNanos();
  }

  synchronized boolean isHeld() {
    return heldUntilNanos - System.nanoTime() > 0;
  }

  synchronized void release() {
    heldUntilNanos = System.nanoTime();
    notifyAll();
  }

  synchronized void rewrite(Runnable change) {
    number = draw();
    change.run();
  }

  /** The same once no backup is reading, or else at the deadline. */
  synchronized void rewriteWhenFree(long deadlineNanos, Runnable change) throws IOException {
    try {
      while (nanosToWait(deadlineNanos) > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, nanosToWait(deadlineNanos));
      }
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is stopping");
    }
    rewrite(change);
  }

  private long nanosToWait(long deadlineNanos) {
    long now = System.nanoTime();
    return Math.min(heldUntilNanos - now, deadlineNanos - now);
  }
}
