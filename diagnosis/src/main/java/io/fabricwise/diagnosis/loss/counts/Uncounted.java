package io.fabricwise.diagnosis.loss.counts;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import io.fabricwise.diagnosis.loss.tables.PairPaths;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Counts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** When one device's counts are not known, and why. A switch that is down counts nothing. */
final class Uncounted {
  /**
   * A part {@code [from, to)} of that time.
   *
   * @param excused whether it is only the edge of a death, or of the start of recording. Sums lack
   *     it like any other, but no verdict waits for it
   */
  record Span(long from, long to, MissingEvidence lack, boolean excused) {
    String device() {
      return lack.missing().device();
    }

    Reason reason() {
      return lack.missing().reason();
    }

    Span needed() {
      return new Span(from, to, lack, false);
    }

    Span within(long since, long until) {
      return new Span(Math.max(since, from), Math.min(until, to), lack, excused);
    }

    boolean overlaps(long since, long until) {
      return Math.max(since, from) < Math.min(until, to);
    }
  }

  private record Why(Reason reason, boolean excused) {}

  private final String device;
  private final Coverage known;
  private final RangeMap<Long, Why> unknown = TreeRangeMap.create();

  /** {@code known} is in {@link KnownIntervals}. No packet was counted before {@code firstSent}. */
  private Uncounted(String device, Coverage known, long firstSent, boolean mayStartLate) {
    this.device = device;
    this.known = known;
    if (!known.reachable() || known.lives().isEmpty()) {
      put(0, Long.MAX_VALUE, known.unknownDuring(0, 0).orElseThrow(), false);
      return;
    }
    put(firstSent, known.began(), Reason.UNRECORDED, mayStartLate);
    put(known.completeThrough() + 1, Long.MAX_VALUE, Reason.LAGGING, false);
    known.holes().reversed().forEach(hole -> put(hole.from(), hole.to(), hole.reason(), false));
  }

  /** Probes speak only for the time in which they were sent. */
  static Uncounted ofProbe(String device, Coverage known) {
    return new Uncounted(device, known, 0, true);
  }

  static Uncounted ofSwitch(String device, Coverage known, PairPaths paths, long firstSent) {
    Uncounted own = new Uncounted(device, known, firstSent, false);
    paths.paths().forEach(own::allowForDeaths);
    return own;
  }

  private void allowForDeaths(PathHistory path) {
    for (Range<Long> silence : path.silence(device).asRanges()) {
      unknown.merge(silence, null, (why, _) -> new Why(why.reason(), true));
    }
    for (Range<Long> down : path.down(device).asRanges()) {
      // A switch that dies takes its open intervals along, whatever its marks say later.
      long died = down.lowerEndpoint();
      if (died > path.since() && unknown.get(died - Counts.GRACE_MICROS) == null) {
        put(died - Counts.GRACE_MICROS, died, Reason.GAP, true);
      }
      unknown.remove(down);
    }
  }

  private void put(long from, long to, Reason reason, boolean excused) {
    if (from < to) {
      unknown.put(Range.closedOpen(from, to), new Why(reason, excused));
    }
  }

  /** In order, and cut to {@code [from, to)}. */
  List<Span> during(long from, long to) {
    Map<Range<Long>, Why> parts =
        from < to ? unknown.subRangeMap(Range.closedOpen(from, to)).asMapOfRanges() : Map.of();
    return parts.entrySet().stream()
        .map(
            part ->
                new Span(
                    part.getKey().lowerEndpoint(),
                    part.getKey().upperEndpoint(),
                    MissingEvidence.of(
                        device, part.getValue().reason(), known.completeThrough() + 1),
                    part.getValue().excused()))
        .toList();
  }

  /** The same, of the phases that need the switch and of {@code lead} before each. */
  List<Span> whileNeeded(
      long since, long until, PairPaths paths, Predicate<PathHistory.Phase> needs, long lead) {
    List<Span> all = during(since, until);
    if (all.isEmpty()) {
      return all;
    }
    RangeSet<Long> needed = TreeRangeSet.create();
    for (PathHistory path : paths.paths()) {
      long end = path.flow().to();
      for (PathHistory.Phase phase : path.during(0, Long.MAX_VALUE - 1).reversed()) {
        long from = phase.from() == path.since() ? path.flow().from() : phase.from();
        if (from < end && needs.test(phase)) {
          needed.add(Range.closedOpen(Math.clamp(known.began(), from - lead, from), end));
        }
        if (from <= all.getFirst().from()) {
          // A rollout has a phase for each switch, and mostly only the last lacks any counts.
          break;
        }
        end = from;
      }
    }
    List<Span> parts = new ArrayList<>();
    for (Span span : all) {
      for (Range<Long> part :
          needed.subRangeSet(Range.closedOpen(span.from(), span.to())).asRanges()) {
        parts.add(
            new Span(part.lowerEndpoint(), part.upperEndpoint(), span.lack(), span.excused()));
      }
    }
    return parts;
  }
}
