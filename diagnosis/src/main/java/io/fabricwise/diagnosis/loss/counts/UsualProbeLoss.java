package io.fabricwise.diagnosis.loss.counts;

import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.read.Durations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A fault on one path may take nearly all of a few flows. But the probes' flows stay on their paths
 * while the tables stand still, so it then goes on losing the share that it lost at first.
 */
final class UsualProbeLoss {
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
      } else if (sent < 2 * Probes.EVERY_WAY) {
        sent += interval.sent;
        lost += Math.max(0, interval.sent - interval.delivered);
        continue;
      }
      // None lost does not show that none can be.
      double share = (lost + 2.0) / (sent + 4.0);
      double error = Math.sqrt(share * (1 - share) * (1.0 / sent + 1.0 / interval.sent));
      bounds.put(interval, (long) Math.ceil(interval.sent * (share + Probes.DEVIATIONS * error)));
    }
    return bounds;
  }
}
