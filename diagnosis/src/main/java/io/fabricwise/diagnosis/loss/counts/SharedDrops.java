package io.fabricwise.diagnosis.loss.counts;

import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.loss.tables.Spell;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Ports;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;

/**
 * A switch counts its denied packets without saying by which entry, or for which port. A new loss
 * of some ports may have none of them, unless they rose when it began.
 */
public final class SharedDrops {
  private static final double STANDARD_ERRORS = 4;
  private static final int COMPARED = 60;

  private SharedDrops() {}

  /**
   * Whether the drops beside a spell may as well be those of older denies on their switches.
   *
   * @param onset when it began, also if that was before the window
   */
  public static boolean mayBeOlder(
      Spell spell, Set<Site> older, PairCounts counts, LongSupplier onset, long until) {
    List<Leak> leaks = spell.leaks();
    boolean shared =
        spell.failingAt(spell.moment(until)).stream()
                .flatMap(branch -> branch.sent().parts().stream())
                .noneMatch(part -> part.ports().equals(Ports.all()))
            && leaks.stream()
                .allMatch(
                    leak ->
                        leak.site().outcome() == Outcome.ACL_DENY
                            && older.stream().anyMatch(site -> sharesCounts(site, leak.site())));
    List<Interval> after = within(counts, leaks.getFirst().from(), until);
    if (!shared || counts.areProbes() || after.size() < 2) {
      return false;
    }
    long began = onset.getAsLong();
    PairCounts then = counts;
    while (then != null && then.areKept() && within(then, 0, began).size() < 2) {
      then = then.earlier().orElse(null);
    }
    if (then == null || !then.areKept()) {
      // An entry that is a cause of both losses is named either way.
      return leaks.stream().noneMatch(leak -> older.contains(leak.site()));
    }
    List<Interval> before = justBefore(then, began);
    ToDoubleFunction<Interval> dropped =
        each -> each.dropped(drop -> older.stream().anyMatch(drop::isAt));
    // Either alone also changes with the load.
    return !(hasRisen(before, after, each -> dropped.applyAsDouble(each) / each.sent)
        && hasRisen(before, after, each -> dropped.applyAsDouble(each) / (each.to - each.from)));
  }

  /** The last intervals before a time, under the same tables if those stood for long enough. */
  private static List<Interval> justBefore(PairCounts counts, long time) {
    long steadySince =
        counts
            .paths()
            .during(time - 1, time - 1)
            .mapToLong(PathHistory.Phase::from)
            .max()
            .orElse(0);
    List<Interval> steady = within(counts, steadySince, time);
    List<Interval> all = steady.isEmpty() ? within(counts, 0, time) : steady;
    return all.subList(Math.max(0, all.size() - COMPARED), all.size());
  }

  /**
   * The mix of traffic varies far more than chance alone, so its own spread is the measure. A burst
   * before the change, such as a port scan, does not move the median.
   */
  private static boolean hasRisen(
      List<Interval> before, List<Interval> after, ToDoubleFunction<Interval> measure) {
    double usual = Quantiles.median().compute(before.stream().mapToDouble(measure).toArray());
    Stats since = Stats.of(after.stream().mapToDouble(measure));
    double error =
        since.populationStandardDeviation() * Math.sqrt(1.0 / before.size() + 1.0 / after.size());
    // Clients that are refused soon give up, so one burst counts too.
    Stats until = Stats.of(before.stream().mapToDouble(measure));
    double highest =
        Math.max(
            2 * until.max(), until.max() + STANDARD_ERRORS * until.populationStandardDeviation());
    return since.mean() - usual > STANDARD_ERRORS * error || since.max() > highest;
  }

  private static List<Interval> within(PairCounts counts, long from, long end) {
    return counts.overlapping(from, end).stream()
        .filter(each -> each.within(from, end) && each.sent > 0)
        .toList();
  }

  private static boolean sharesCounts(Site one, Site other) {
    return one.device().equals(other.device()) && one.outcome() == other.outcome();
  }
}
