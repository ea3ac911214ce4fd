package io.fabricwise.recorder.query;

import java.util.function.Supplier;

/**
 * One request's waits for rounds. Whoever admitted it is told of each, since it then needs no core.
 * For one thread.
 */
public final class PeerWaits {
  private static final ScopedValue<PeerWaits> CURRENT = ScopedValue.newInstance();

  private final Supplier<Runnable> onWait;
  private long checksAgainAtNanos = System.nanoTime();

  private PeerWaits(Supplier<Runnable> onWait) {
    this.onWait = onWait;
  }

  /** {@code onWait} is called as each wait begins, and its result is run when that ends. */
  public static <T> T reportingTo(Supplier<Runnable> onWait, Supplier<T> request) {
    return ScopedValue.where(CURRENT, new PeerWaits(onWait)).call(request::get);
  }

  static void during(Runnable wait) {
    Runnable end = CURRENT.isBound() ? CURRENT.get().onWait.get() : () -> {};
    try {
      wait.run();
    } finally {
      end.run();
    }
  }

  /** Replication is stuck, so this request's next checks would time out too, one after another. */
  static void onCheckTimedOut() {
    if (CURRENT.isBound()) {
      CURRENT.get().checksAgainAtNanos = System.nanoTime() + Gather.LIMIT.toNanos();
    }
  }

  static boolean hasCheckJustTimedOut() {
    return CURRENT.isBound() && System.nanoTime() - CURRENT.get().checksAgainAtNanos < 0;
  }
}
