package io.fabricwise.client;

import java.io.IOException;
import java.time.Duration;

/** The cluster is overloaded, and has done nothing for the request. */
public final class BusyException extends IOException {
  private static final long serialVersionUID = 1L;

  private final Duration retryAfter;

  BusyException(Duration retryAfter) {
    super("the cluster is overloaded: try again in " + retryAfter.toSeconds() + " s");
    this.retryAfter = retryAfter;
  }

  public Duration retryAfter() {
    return retryAfter;
  }
}
