package io.fabricwise.diagnosis.loss.counts;

import java.util.List;

/** One spell of loss that only the counts show. Its first and last intervals are lossy. */
public final class Run {
  final List<Interval> intervals;

  /** The switches in which its packets vanished, if that was needed to find its edges. */
  final List<String> places;

  private final long began;
  private final boolean over;

  Run(List<Interval> intervals, boolean over) {
    this(intervals, intervals.getFirst().from, over, List.of());
  }

  Run(List<Interval> intervals, long began, boolean over, List<String> places) {
    this.intervals = intervals;
    this.began = began;
    this.over = over;
    this.places = places;
  }

  public long began() {
    return began;
  }

  /** The start of its last lossy interval. */
  public long lastBegan() {
    return intervals.getLast().from;
  }

  /** The end of that interval. */
  public long lastSeen() {
    return intervals.getLast().to;
  }

  /** Whether clean traffic followed it. */
  public boolean isOver() {
    return over;
  }
}
