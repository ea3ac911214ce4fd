package io.fabricwise.diagnosis.loss.counts;

import io.fabricwise.diagnosis.loss.tables.PairPaths;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.model.Times;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Collects a window's intervals, oldest first, in bounded memory. A month has 2.6 million, so
 * before the window's last day a minute becomes one interval, if nothing was lost in it or in the
 * one before, and the tables lose nothing. Where that is not enough, the oldest are left out.
 */
final class Intervals {
  private static final int MOST = 500_000;

  private final PairPaths paths;
  private final long until;
  private final Deque<Interval> kept = new ArrayDeque<>();
  private final List<Interval> minute = new ArrayList<>();
  private boolean followsClean;
  private long leftOutBefore;

  Intervals(PairPaths paths, long until) {
    this.paths = paths;
    this.until = until;
  }

  void add(Interval interval) {
    if (!minute.isEmpty()
        && minute.getFirst().from / Times.MINUTE != interval.from / Times.MINUTE) {
      endMinute();
    }
    minute.add(interval);
  }

  private void endMinute() {
    Interval whole = new Interval(minute.getFirst().from, minute.getLast().to);
    boolean clean = whole.to <= until - Times.DAY && tablesLoseNothing(whole);
    for (int i = 0; clean && i < minute.size(); i++) {
      Interval part = minute.get(i);
      clean = part.sent == part.delivered && part.drops.isEmpty();
      whole.sent += part.sent;
      whole.delivered += part.delivered;
    }
    kept.addAll(clean && followsClean ? List.of(whole) : minute);
    followsClean = clean;
    minute.clear();
    while (kept.size() > MOST) {
      leftOutBefore = kept.removeFirst().to;
    }
  }

  /** With a margin, since the seconds around a leak are judged differently. */
  private boolean tablesLoseNothing(Interval span) {
    return paths
        .during(span.from - Durations.PULL_BACK, span.to + Durations.PULL_BACK)
        .allMatch(phase -> phase.failing().isEmpty());
  }

  List<Interval> finish() {
    if (!minute.isEmpty()) {
      endMinute();
    }
    return List.copyOf(kept);
  }

  /** The end of the last interval that was left out, or 0. */
  long leftOutBefore() {
    return leftOutBefore;
  }
}
