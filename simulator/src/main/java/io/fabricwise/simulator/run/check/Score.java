package io.fabricwise.simulator.run.check;

/** How an answer fared, and why if it was not right. */
public record Score(Grade grade, String reason) {
  public static final Score RIGHT = new Score(Grade.RIGHT, "");

  static final Score EXCUSED = new Score(Grade.EXCUSED, "");

  public enum Grade {
    RIGHT,
    /**
     * Incomplete or refused, because a fault of the recording system left no other way, or about a
     * window that the counts made shorter.
     */
    EXCUSED,
    /** Stated as complete, and not the truth. */
    WRONG,
    /** Incomplete with no excuse, or naming the wrong devices. */
    INCOMPLETE,
    /** An error in place of an answer. */
    FAILED
  }

  /** The grade and the reason's first word, which tell one kind of miss from another. */
  String kind() {
    return grade + " " + reason.replaceFirst("(?s) .*", "");
  }

  public boolean passes() {
    return right() || grade == Grade.EXCUSED;
  }

  public boolean right() {
    return grade == Grade.RIGHT;
  }
}
