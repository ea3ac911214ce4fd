package io.fabricwise.simulator.scenario;

/** The two scenario times that are not numbers. */
public final class Seconds {
  /** Part of the first recorded state. */
  public static final double INITIAL = Double.NEGATIVE_INFINITY;

  /** The end of something that is never undone. */
  public static final double NEVER = Double.POSITIVE_INFINITY;

  private Seconds() {}
}
