package io.fabricwise.recorder.query;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * One request's waits for other nodes and other requests. Whoever admitted it is told of each,
 * since it then needs no core. For one thread at a time.
 *
 * <p>All the waits that come to nothing draw on one budget of {@link Gather#LIMIT}. So replicas
 * that cannot answer cost a request that long once, and not in each of its rounds. A wait that is
 * answered draws nothing, since {@code unreachable} must not mean slow.
 */
public final class PeerWaits {
  private static final ScopedValue<PeerWaits> CURRENT = ScopedValue.newInstance();

  private final Supplier<Runnable> onWait;
  private long patienceNanos;
  private long checksAgainAtNanos = System.nanoTime();

  /** {@code onWait} is called as each wait begins, and its result is run when that ends. */
  public PeerWaits(Supplier<Runnable> onWait) {
    this(onWait, Gather.LIMIT);
  }

  PeerWaits(Supplier<Runnable> onWait, Duration patience) {
    this.onWait = onWait;
    patienceNanos = patience.toNanos();
  }

  public <T> T of(Supplier<T> request) {
    return ScopedValue.where(CURRENT, this).call(request::get);
  }

  static void during(Runnable wait) {
    Runnable end = CURRENT.isBound() ? CURRENT.get().onWait.get() : () -> {};
    try {
      wait.run();
    } finally {
      end.run();
    }
  }

  /** What is left of the budget. Background work has a new one for each round. */
  static Duration patience() {
    return CURRENT.isBound() ? Duration.ofNanos(CURRENT.get().patienceNanos) : Gather.LIMIT;
  }

  static void onWaitedInVain(long sinceNanos) {
    if (CURRENT.isBound()) {
      PeerWaits own = CURRENT.get();
      own.patienceNanos = Math.max(0, own.patienceNanos - (System.nanoTime() - sinceNanos));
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
