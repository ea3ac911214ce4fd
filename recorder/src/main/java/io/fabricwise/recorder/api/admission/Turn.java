package io.fabricwise.recorder.api.admission;

/** What a request is told, at once or when it has waited. */
public sealed interface Turn {
  /** Whoever gets this runs {@code end} once, when the work is over. */
  record Begin(Runnable end) implements Turn {}

  /** Nothing has been done for it. */
  record Busy(long retryAfterSeconds) implements Turn {}
}
