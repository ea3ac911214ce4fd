package io.fabricwise.diagnosis.loss.counts;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.loss.tables.PairPaths;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.model.packet.Counts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** How many of an interval's packets were lost beyond what the tables account for. */
final class Shortfall {
  /** Every switch on the way is asked about this many of a window's last unsteady intervals. */
  private static final int MOST_LOOKED_INTO = 64;

  private final PairCounts counts;
  private final PairPaths paths;
  private final List<Leak> leaks;
  private final ListMultimap<Counter, Leak> byCounter;

  /** When a leak opened or closed. */
  private final NavigableSet<Long> edges = new TreeSet<>();

  private final long since;
  private final long until;

  /** The tables may have lost any packet before this. */
  private final long undatedUntil;

  private final Map<Interval, Long> usual;
  private final Map<Interval, Long> inSwitches = new HashMap<>();

  Shortfall(PairCounts counts, SilentPlaces places, long since, long until) {
    this.counts = counts;
    this.since = since;
    this.until = until;
    paths = counts.paths();
    leaks = paths.leaks();
    byCounter = Multimaps.index(leaks, leak -> Counter.of(leak.site()));
    for (Leak leak : leaks) {
      if (leak.from() > leak.path().since()) {
        edges.add(leak.from());
      }
      edges.add(leak.to());
    }
    undatedUntil = paths.paths().stream().mapToLong(PathHistory::undatedUntil).reduce(0, Math::max);
    usual = counts.areProbes() ? UsualProbeLoss.bounds(counts, since, until) : Map.of();
    counts.overlapping(since, until).reversed().stream()
        .filter(each -> !counts.areProbes() && !isClean(each) && !isSteady(each))
        .limit(MOST_LOOKED_INTO)
        .forEach(each -> inSwitches.put(each, Math.min(each.unaccounted(), places.vanished(each))));
  }

  /** Whether it shows either loss or the absence of loss, and not what a change may have done. */
  boolean isTelling(Interval interval) {
    return interval.sent > 0
        && interval.from >= undatedUntil
        && (isClean(interval) || isSteady(interval) || isSignificant(List.of(interval)));
  }

  private static boolean isClean(Interval interval) {
    return !LossRuns.isSuspect(interval.unaccounted(), interval.sent);
  }

  boolean isSignificant(List<Interval> intervals) {
    return LossRuns.isSignificant(lost(intervals), Interval.sent(intervals));
  }

  boolean isSuspect(List<Interval> intervals) {
    return LossRuns.isSuspect(lost(intervals), Interval.sent(intervals));
  }

  /**
   * While a leak opens or closes, packets in flight can end where neither state would send them.
   */
  boolean isSteady(Interval interval) {
    // A packet counts where it was sent, so it cannot meet what was over by then.
    Long next = edges.higher(interval.from - Durations.SILENT_FLOOR_AT_A_CHANGE);
    return counts.areProbes()
        ? lostToLeaks(interval) == 0
        : next == null || next > interval.to + Counts.GRACE_MICROS;
  }

  /**
   * One large flow in flight can make an unsteady interval look lossy. But it is lost on a link or
   * to a dead switch, and not inside a switch that lives to count it.
   */
  boolean mayBeInFlight(Interval interval) {
    return !isSteady(interval) && 2 * inSwitches.getOrDefault(interval, 0L) <= lost(interval);
  }

  long lost(Interval interval) {
    return Math.max(
        inSwitches.getOrDefault(interval, 0L),
        interval.sent - interval.delivered - lostToLeaks(interval));
  }

  long lost(List<Interval> intervals) {
    return intervals.stream().mapToLong(this::lost).sum();
  }

  /** The most that the tables' leaks can have lost, also by way of packets in flight. */
  private long lostToLeaks(Interval interval) {
    Probes probes = counts.probes();
    if (probes != null) {
      // An adapter may date a change late, and hosts take a moment to find each other again.
      long from = interval.from - Durations.PULL_BACK;
      long to = interval.to + Durations.PULL_BACK;
      return Math.min(
          usual.getOrDefault(interval, interval.sent),
          probes.mostLostTo(leaks, from, to, interval.sent, interval.delivered > 0));
    } else if (isSteady(interval)) {
      long lost = interval.dropped;
      for (Interval.Drop drop : unpredicted(interval)) {
        lost -= isOutside(drop, interval) ? 0 : drop.packets();
      }
      return lost;
    }
    double micros = 0;
    for (Leak leak :
        paths
            .leaksDuring(interval.from - Counts.GRACE_MICROS, interval.to + Counts.GRACE_MICROS)
            .toList()) {
      boolean counted = interval.dropped(Counter.of(leak.site())) > 0;
      long overlap = Math.min(leak.to(), interval.to) - Math.max(leak.from(), interval.from);
      micros +=
          leak.branch().share()
              * (Durations.SILENT_FLOOR_AT_A_CHANGE + (counted ? 0 : Math.max(0, overlap)));
    }
    return interval.dropped + Math.round(interval.sent * micros / (interval.to - interval.from));
  }

  /** The drops at which no leak was open as the interval began. */
  List<Interval.Drop> unpredicted(Interval interval) {
    return interval.drops.isEmpty()
        ? List.of()
        : interval.drops.stream()
            .filter(
                drop ->
                    !Iterables.any(byCounter.get(drop.counter()), leak -> wasOpen(leak, interval)))
            .toList();
  }

  /** A long interval may begin before the tables are traced. Their first state stands for that. */
  private static boolean wasOpen(Leak leak, Interval interval) {
    return leak.from() < interval.to && leak.covers(Math.max(interval.from, leak.path().since()));
  }

  /** Whether its switch had an entry that is not understood, but only outside the window. */
  private boolean isOutside(Interval.Drop drop, Interval interval) {
    return !interval.within(since, until)
        && isUnmodelled(drop.device(), interval.from, interval.to)
        && !isUnmodelled(
            drop.device(), Math.max(since, interval.from), Math.min(until, interval.to));
  }

  private boolean isUnmodelled(String device, long from, long to) {
    return paths
        .during(from, to)
        .flatMap(phase -> phase.unmodelled().stream())
        .anyMatch(each -> each.device().equals(device));
  }
}
