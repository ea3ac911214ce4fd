package io.fabricwise.agent;

/** The agent did not take what it was offered. Nothing was numbered, so the stream has no hole. */
public final class RefusedException extends IllegalStateException {
  private static final long serialVersionUID = 1L;

  private final boolean unanswered;

  RefusedException(String message) {
    this(message, false);
  }

  RefusedException(String message, boolean unanswered) {
    super(message);
    this.unanswered = unanswered;
  }

  /**
   * Whether it is only that the recorders did not answer in time.
   *
   * @hidden
   */
  public boolean isUnanswered() {
    return unanswered;
  }
}
