package io.fabricwise.simulator.scenario;

/** The seconds from {@code from} up to, but not including, {@code to}. */
public record Span(double from, double to) {
  public static final Span ALWAYS = new Span(Seconds.INITIAL, Seconds.NEVER);

  public boolean contains(double seconds) {
    return from <= seconds && seconds < to;
  }

  public boolean overlaps(Span other) {
    return from < other.to && other.from < to;
  }

  public double seconds() {
    return to - from;
  }
}
