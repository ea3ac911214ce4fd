package io.fabricwise.client;

import java.io.IOException;

/**
 * No node answered, and one turned the caller away, as for its credential. Waiting will not help.
 */
public final class DeniedException extends IOException {
  private static final long serialVersionUID = 1L;

  public DeniedException(String message) {
    super(message);
  }
}
