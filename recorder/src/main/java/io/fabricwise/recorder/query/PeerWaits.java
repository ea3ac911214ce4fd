package io.fabricwise.recorder.query;

import java.util.function.Supplier;

/** Tells whoever admitted a request when it only waits for peers, and so needs no core. */
public final class PeerWaits {
  private record Listener(Supplier<Runnable> onRound, Supplier<Runnable> onRead) {}

  private static final Listener NOBODY = new Listener(() -> () -> {}, () -> () -> {});
  private static final ScopedValue<Listener> LISTENER = ScopedValue.newInstance();

  private PeerWaits() {}

  /** Each listener is called as a wait of its kind begins, and its result is run when that ends. */
  public static <T> T reportingTo(
      Supplier<Runnable> onRound, Supplier<Runnable> onRead, Supplier<T> request) {
    return ScopedValue.where(LISTENER, new Listener(onRound, onRead)).call(request::get);
  }

  /** For a wait that takes a round of the protocol. */
  static void during(Runnable wait) {
    report(LISTENER.orElse(NOBODY).onRound(), wait);
  }

  static void duringRead(Runnable wait) {
    report(LISTENER.orElse(NOBODY).onRead(), wait);
  }

  private static void report(Supplier<Runnable> listener, Runnable wait) {
    Runnable end = listener.get();
    try {
      wait.run();
    } finally {
      end.run();
    }
  }
}
