package io.fabricwise.recorder.api.admission;

import java.util.function.Supplier;

/** What a request is told, at once or when it has waited. */
public sealed interface Turn {
  /**
   * Whoever gets this runs {@code end} once, when the work is over.
   *
   * @param pause lends its core to another request, until the result is run
   */
  record Begin(Runnable end, Supplier<Runnable> pause) implements Turn {
    /** Takes no place in any queue. */
    static final Begin NO_PLACE = new Begin(() -> {}, () -> () -> {});
  }

  /** Nothing has been done for it. */
  record Busy(long retryAfterSeconds) implements Turn {}
}
