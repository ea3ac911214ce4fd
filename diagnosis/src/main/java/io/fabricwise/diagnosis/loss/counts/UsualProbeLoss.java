package io.fabricwise.diagnosis.loss.counts;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.read.Durations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A fault on one path may take nearly all of a few flows. But the probes' flows stay on their paths
 * while the tables stand still, so it then goes on losing the share that it lost at first.
 */
final class UsualProbeLoss {
  /** One more than for an interval, since every beginning is tried. */
  private static final int LASTING_DEVIATIONS = Probes.DEVIATIONS + 1;

  private UsualProbeLoss() {}

  /** The most that the window's last tables can lose in each interval, once that is known. */
  static Map<Interval, Long> bounds(PairCounts counts, long since, long until) {
    List<PathHistory.Phase> phases = counts.paths().during(until, until).toList();
    if (phases.stream().allMatch(phase -> phase.failing().isEmpty())) {
      return Map.of();
    }
    // An adapter may date a change early or late.
    long steady =
        phases.stream().mapToLong(PathHistory.Phase::from).max().orElseThrow()
            + Durations.PULL_BACK;
    Map<Interval, Long> bounds = new HashMap<>();
    List<Interval> steadyOnes = new ArrayList<>();
    long sent = 0;
    long lost = 0;
    for (Interval interval : counts.overlapping(Math.max(since, steady), until)) {
      boolean changes =
          counts
              .paths()
              .during(interval.from, interval.to + Durations.PULL_BACK)
              .anyMatch(phase -> phase.from() > steady);
      if (interval.from < steady || interval.sent == 0 || changes) {
        continue;
      }
      steadyOnes.add(interval);
      if (sent < 2 * Probes.EVERY_WAY) {
        sent += interval.sent;
        lost += lost(interval);
        continue;
      }
      // None lost does not show that none can be.
      double share = (lost + 2.0) / (sent + 4.0);
      double error = Math.sqrt(share * (1 - share) * (1.0 / sent + 1.0 / interval.sent));
      bounds.put(interval, (long) Math.ceil(interval.sent * (share + Probes.DEVIATIONS * error)));
    }
    Probes probes = requireNonNull(counts.probes());
    double most =
        probes.mostLostInTheLongRun(counts.paths().leaks(), steady - Durations.PULL_BACK, until);
    // Chance excuses one interval, but not the same excess in each.
    for (Interval interval : lastingExcess(steadyOnes, most)) {
      bounds.merge(interval, (long) Math.ceil(interval.sent * most), Math::min);
    }
    return bounds;
  }

  /** The last so many intervals, if together they lost more than the share and chance allow. */
  private static List<Interval> lastingExcess(List<Interval> intervals, double share) {
    int first = intervals.size();
    double worst = LASTING_DEVIATIONS;
    long sent = 0;
    long lost = 0;
    for (int i = intervals.size() - 1; i >= 0 && share > 0 && share < 1; i--) {
      sent += intervals.get(i).sent;
      lost += lost(intervals.get(i));
      double deviations = (lost - sent * share) / Math.sqrt(sent * share * (1 - share));
      if (deviations > worst && sent >= 2 * Probes.EVERY_WAY) {
        worst = deviations;
        first = i;
      }
    }
    return intervals.subList(first, intervals.size());
  }

  private static long lost(Interval interval) {
    return Math.max(0, interval.sent - interval.delivered);
  }
}
