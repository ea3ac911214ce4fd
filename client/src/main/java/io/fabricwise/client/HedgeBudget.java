package io.fabricwise.client;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * When every node is slow, asking twice only makes them slower. So each request earns one credit,
 * and a prompt hedge takes several.
 */
final class HedgeBudget {
  private static final int HEDGE_CREDITS = 10;

  private static final int MOST_CREDITS = 20 * HEDGE_CREDITS;
  private static final Duration FREE_HEDGE_EVERY = Duration.ofMillis(100);

  private final AtomicInteger credits = new AtomicInteger(MOST_CREDITS);
  private final AtomicLong freeHedgeAtNanos = new AtomicLong(System.nanoTime());

  void earn() {
    credits.updateAndGet(held -> Math.min(MOST_CREDITS, held + 1));
  }

  boolean pay() {
    long now = System.nanoTime();
    long due = freeHedgeAtNanos.get();
    if (now - due >= 0 && freeHedgeAtNanos.compareAndSet(due, now + FREE_HEDGE_EVERY.toNanos())) {
      return true;
    }
    return credits.getAndUpdate(held -> held >= HEDGE_CREDITS ? held - HEDGE_CREDITS : held)
        >= HEDGE_CREDITS;
  }
}
