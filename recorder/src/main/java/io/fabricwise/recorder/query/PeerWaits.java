package io.fabricwise.recorder.query;

import java.util.function.Supplier;

/** Tells whoever admitted a request when it only waits for a round, and so needs no core. */
public final class PeerWaits {
  private static final ScopedValue<Supplier<Runnable>> LISTENER = ScopedValue.newInstance();

  private PeerWaits() {}

  /** {@code onWait} is called as each wait begins, and its result is run when that ends. */
  public static <T> T reportingTo(Supplier<Runnable> onWait, Supplier<T> request) {
    return ScopedValue.where(LISTENER, onWait).call(request::get);
  }

  static void during(Runnable wait) {
    Runnable end = LISTENER.orElse(() -> () -> {}).get();
    try {
      wait.run();
    } finally {
      end.run();
    }
  }
}
