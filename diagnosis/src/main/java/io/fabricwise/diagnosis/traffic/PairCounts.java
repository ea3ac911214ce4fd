package io.fabricwise.diagnosis.traffic;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import io.fabricwise.diagnosis.spell.Leak;
import io.fabricwise.diagnosis.spell.Needs;
import io.fabricwise.diagnosis.spell.Sweep;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A pair's counts in a sweep's closed intervals. Only the source and the switches where the tables
 * say that packets end are asked: if their counts add up, no other switch can have lost anything.
 */
public final class PairCounts {
  /** This long without a packet, after some, is a source that stopped sending. */
  private static final long STOPPED = 3 * Times.SECOND;

  /** The most that is read at once, so that no reply grows with the window. */
  private static final long SLICE = Times.DAY;

  /** A part of the window, and how much of each switch's counts was known when it was read. */
  private record Slice(long since, long until, Map<String, Coverage> coverage) {}

  private final Sweep sweep;
  private final List<Slice> slices = new ArrayList<>();
  private final List<Interval> intervals;
  private final long leftOutBefore;

  public PairCounts(History history, RackPair pair, Sweep sweep) {
    this(history, pair, sweep, enders(sweep));
  }

  PairCounts(History history, RackPair pair, Sweep sweep, Set<String> devices) {
    this.sweep = sweep;
    Intervals found = new Intervals(sweep);
    List<Interval.Row> rows = new ArrayList<>();
    long since = sweep.since();
    for (long more = Math.max(0, sweep.until() - since - 1) / SLICE; more >= 0; more--) {
      Slice slice = read(history, pair, devices, since, sweep.until() - more * SLICE, rows);
      slices.add(slice);
      List<Interval> read = Interval.of(rows);
      // The next slice may add to the last interval.
      long open = more == 0 || read.isEmpty() ? Long.MAX_VALUE : read.removeLast().from;
      rows.removeIf(row -> row.counts().from() < open);
      for (Interval interval : read) {
        if (interval.within(sweep.since(), closedBy(sweep.until())) && isKnown(interval, slice)) {
          found.add(interval);
        }
      }
      since = slice.until() + 1;
    }
    intervals = found.finish();
    leftOutBefore = found.leftOutBefore();
  }

  /** Adds the rows that no earlier slice has. */
  private Slice read(
      History history,
      RackPair pair,
      Set<String> devices,
      long since,
      long until,
      List<Interval.Row> rows) {
    List<Read.Traffic> reads =
        devices.stream().map(device -> new Read.Traffic(device, pair, since, until)).toList();
    Iterator<Result<Counts.PairRow>> results = history.<Counts.PairRow>read(reads).iterator();
    Slice slice = new Slice(since, until, new LinkedHashMap<>());
    for (String device : devices) {
      Result<Counts.PairRow> result = results.next();
      slice.coverage().put(device, result.coverage());
      for (Counts.PairRow row : result.items()) {
        if (slices.isEmpty() || row.from() >= since) {
          rows.add(new Interval.Row(device, row));
        }
      }
    }
    return slice;
  }

  private static Set<String> enders(Sweep sweep) {
    Set<String> devices = new LinkedHashSet<>(List.of(sweep.route().source()));
    sweep.phases().forEach(phase -> devices.addAll(phase.enders()));
    return devices;
  }

  /** The end of the last interval that a counts mark at this time covers. */
  static long closedBy(long mark) {
    return Math.floorDiv(mark - Counts.GRACE_MICROS, Counts.INTERVAL_MICROS)
        * Counts.INTERVAL_MICROS;
  }

  /** The latest end of a window whose closed intervals this stream has all written. */
  public static long latestEnd(Coverage counts) {
    return closedBy(counts.completeThrough()) + Counts.INTERVAL_MICROS + Counts.GRACE_MICROS - 1;
  }

  /**
   * A switch that died takes its last counts with it, so its silence leaves an interval unknown, if
   * packets ended there in it.
   */
  private boolean isKnown(Interval interval, Slice slice) {
    for (Map.Entry<String, Coverage> stream : slice.coverage().entrySet()) {
      String device = stream.getKey();
      boolean doubtful =
          stream
                  .getValue()
                  .unknownDuring(interval.from, interval.to + Counts.GRACE_MICROS)
                  .isPresent()
              || sweep.silence(device).intersects(Range.closedOpen(interval.from, interval.to));
      if (doubtful
          && (device.equals(sweep.route().source())
              || sweep.during(interval.from, interval.to + Counts.GRACE_MICROS).stream()
                  .anyMatch(phase -> phase.enders().contains(device)))) {
        return false;
      }
    }
    return true;
  }

  /**
   * False for a source that records no counts at all. Its answers are predicted from the tables.
   */
  public boolean areKept() {
    Coverage source = requireNonNull(slices.getLast().coverage().get(sweep.route().source()));
    return !source.reachable() || !source.lives().isEmpty();
  }

  List<Interval> intervals() {
    return intervals;
  }

  /** Notes the counts that are lacking from a moment to the end of the window. */
  public void need(long from, Needs needs) {
    if (!areKept()) {
      return;
    }
    if (from < leftOutBefore) {
      needs.add(new Missing(sweep.route().source(), Reason.TOO_LARGE));
    }
    long closed = closedBy(sweep.until());
    for (Slice slice : slices) {
      long start = Math.max(from, slice.since());
      long end = Math.min(closed, slice.until() + Counts.INTERVAL_MICROS);
      if (start < end) {
        slice.coverage().forEach((device, known) -> need(device, known, start, end, needs));
      }
    }
  }

  private void need(String device, Coverage known, long from, long end, Needs needs) {
    sweep
        .unknown(device, known, from, end + Counts.GRACE_MICROS)
        .ifPresent(
            reason ->
                needs.add(
                    new Missing(device, reason), reason == Reason.LAGGING ? latestEnd(known) : 0));
  }

  /** The packets sent in the intervals that lie wholly in {@code [from, end)}. */
  public long sent(long from, long end) {
    return intervals.stream()
        .filter(interval -> interval.within(from, end))
        .mapToLong(interval -> interval.sent)
        .sum();
  }

  /**
   * The packets reported dropped at these sites in the intervals that lie wholly in {@code [from,
   * end)}.
   */
  public long dropped(Set<Site> sites, long from, long end) {
    return dropped(sites, interval -> interval.within(from, end));
  }

  /**
   * Whether a drop at these sites was reported in an interval that overlaps {@code [from, end)}.
   */
  public boolean sawDrop(Set<Site> sites, long from, long end) {
    return dropped(sites, interval -> interval.from < end && from < interval.to) > 0;
  }

  /** The packets reported dropped by any of these leaks. */
  public long dropped(List<Leak> leaks) {
    return intervals.stream()
        .mapToLong(
            interval ->
                interval.dropped(
                    drop ->
                        leaks.stream()
                            .anyMatch(
                                leak ->
                                    interval.from < leak.to()
                                        && leak.from() < interval.to
                                        && explains(leak.site(), drop))))
        .sum();
  }

  private long dropped(Set<Site> sites, Predicate<Interval> when) {
    return intervals.stream()
        .filter(when)
        .mapToLong(
            interval ->
                interval.dropped(drop -> sites.stream().anyMatch(site -> explains(site, drop))))
        .sum();
  }

  static boolean explains(Site site, Interval.Drop drop) {
    return site.outcome() == drop.outcome()
        && (site.outcome() == Outcome.LOOP || site.device().equals(drop.device()));
  }

  public Answer.@Nullable Traffic totals() {
    if (!areKept()) {
      return null;
    }
    long lastSent =
        intervals.stream()
            .filter(interval -> interval.sent > 0)
            .mapToLong(interval -> interval.to)
            .max()
            .orElse(Long.MAX_VALUE);
    Needs lacking = new Needs(Long.MAX_VALUE);
    need(lastSent, lacking);
    boolean stopped = lastSent <= closedBy(sweep.until()) - STOPPED && lacking.missing().isEmpty();
    return new Answer.Traffic(
        sent(0, Long.MAX_VALUE),
        intervals.stream().mapToLong(interval -> interval.delivered).sum(),
        intervals.stream().mapToLong(interval -> interval.dropped(_ -> true)).sum(),
        stopped ? Times.instant(lastSent) : null);
  }
}
