package io.fabricwise.diagnosis.loss.counts;

import com.google.common.math.Stats;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.trace.Site;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * A switch counts its denied packets without saying by which entry, or for which port. A new loss
 * of some ports may have none of them, unless they rose when it began.
 */
public final class SharedDrops {
  private static final double STANDARD_ERRORS = 4;

  private SharedDrops() {}

  /**
   * Whether the drops beside some leaks may as well be those of older denies on their switches.
   *
   * @param onset when the leaks began, also if that was before the window
   */
  public static boolean mayBeOlder(
      List<Leak> leaks, Set<Site> older, PairCounts counts, LongSupplier onset, long until) {
    boolean shared =
        leaks.stream()
            .allMatch(
                leak ->
                    UnusedPorts.deniesSomePorts(leak)
                        && older.stream().anyMatch(site -> sharesCounts(site, leak.site())));
    Stats after = shares(counts, older, leaks.getFirst().from(), until);
    if (!shared || counts.areProbes() || after.count() < 2) {
      return false;
    }
    long began = onset.getAsLong();
    PairCounts then = counts;
    while (then != null && then.areKept() && shares(then, older, 0, began).count() < 2) {
      then = then.earlier().orElse(null);
    }
    if (then == null || !then.areKept()) {
      // An entry that is a cause of both losses is named either way.
      return leaks.stream().noneMatch(leak -> older.contains(leak.site()));
    }
    long olderSince =
        then.paths().leaks().stream()
            .filter(leak -> older.contains(leak.site()) && leak.covers(began - 1))
            .mapToLong(Leak::from)
            .max()
            .orElse(0);
    Stats before = shares(then, older, olderSince, began);
    return before.count() > 0 && !hasRisen(before, after);
  }

  /** The mix of traffic varies far more than chance alone, so its own spread is the measure. */
  private static boolean hasRisen(Stats before, Stats after) {
    double error =
        Math.sqrt(
            before.populationVariance() / before.count()
                + after.populationVariance() / after.count());
    return after.mean() - before.mean() > STANDARD_ERRORS * error;
  }

  /** What the sites' switches dropped of each interval's packets. */
  private static Stats shares(PairCounts counts, Set<Site> sites, long from, long end) {
    return Stats.of(
        counts.overlapping(from, end).stream()
            .filter(each -> each.within(from, end) && each.sent > 0)
            .mapToDouble(
                each ->
                    (double) each.dropped(drop -> sites.stream().anyMatch(drop::isAt))
                        / each.sent));
  }

  private static boolean sharesCounts(Site one, Site other) {
    return one.device().equals(other.device()) && one.outcome() == other.outcome();
  }
}
