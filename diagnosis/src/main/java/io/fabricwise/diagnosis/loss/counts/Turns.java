package io.fabricwise.diagnosis.loss.counts;

import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.MissingEvidence;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/**
 * Finds where a silent loss that never stopped became another: one switch was mended while a second
 * went on losing packets, or a second began to. Its place and share are those of its end.
 */
final class Turns {
  /** So many intervals on either side, all this far apart, are no accident of uneven flows. */
  private static final int LEVEL_INTERVALS = 5;

  private static final double LEVEL_FACTOR = 4;

  private final SilentPlaces silent;
  private final Shortfall shortfall;

  Turns(SilentPlaces silent, Shortfall shortfall) {
    this.silent = silent;
    this.shortfall = shortfall;
  }

  /**
   * The runs, with the last cut up by the switches that lost its packets. A cut lacks what is
   * unknown of a switch's counts where it takes that switch to have lost none.
   */
  Known<List<Run>> split(List<Run> found) {
    List<MissingEvidence> lacks = new ArrayList<>();
    List<Run> runs = new ArrayList<>(found);
    while (!runs.isEmpty()) {
      Run last = runs.getLast();
      List<Run> parts =
          last.places.stream()
              .map(place -> split(last, place, lacks))
              .filter(both -> !both.isEmpty())
              .findFirst()
              .orElse(null);
      if (parts == null) {
        break;
      }
      runs.removeLast();
      runs.addAll(parts);
    }
    return new Known<>(runs, lacks);
  }

  /** Two runs, of which the second is shorter than this one; or none. */
  private List<Run> split(Run run, String place, List<MissingEvidence> lacks) {
    List<Interval> all = SilentPlaces.latest(run.intervals);
    List<Interval> own = silent.lossyAt(place, all);
    if (own.isEmpty()) {
      return List.of();
    }
    List<Interval> after = all.subList(all.indexOf(own.getLast()) + 1, all.size());
    List<String> others = othersIn(after, place, own);
    if (!others.isEmpty() || run.places.size() > 1) {
      // Cut or not, it may have been mended where its counts are unknown.
      lacks.addAll(unknown(List.of(place), after));
    }
    if (!others.isEmpty()) {
      int start =
          others.stream()
              .flatMap(other -> silent.lossyAt(other, all).stream().limit(1))
              .mapToInt(all::indexOf)
              .reduce(all.size() - after.size(), Math::min);
      long began = start == 0 ? run.began() : all.get(start).from;
      lacks.addAll(unknown(others, all.subList(0, start)));
      long first = own.getFirst().equals(all.getFirst()) ? run.began() : own.getFirst().from;
      return List.of(
          new Run(own, first, true, List.of(place)), new Run(after, began, run.isOver(), others));
    }
    List<Interval> before = all.subList(0, all.indexOf(own.getFirst()));
    others = othersIn(before, place, own);
    if (others.isEmpty()) {
      return List.of();
    }
    lacks.addAll(unknown(List.of(place), before));
    List<Interval> rest = all.subList(before.size(), all.size());
    return List.of(
        new Run(before, run.began(), true, others),
        new Run(rest, rest.getFirst().from, run.isOver(), silent.of(rest, shortfall::lost)));
  }

  private List<MissingEvidence> unknown(List<String> places, List<Interval> quiet) {
    return silent.received(places, quiet).isPresent()
        ? List.of()
        : silent.lacksOfReceived(places, quiet);
  }

  /** The places of the loss in some intervals, if a switch's counts show no part in it. */
  private List<String> othersIn(List<Interval> intervals, String place, List<Interval> lossy) {
    List<String> places =
        shortfall.lost(intervals) >= LossRuns.BREAK_PACKETS
                && shortfall.isSignificant(intervals)
                && silent.wasTested(place, lossy, intervals)
            ? silent.of(intervals, shortfall::lost)
            : List.of();
    return places.contains(place) ? List.of() : places;
  }

  /** The intervals since the share of the lost packets last jumped. */
  List<Interval> lastLevel(List<Interval> run) {
    DoubleSummaryStatistics level = new DoubleSummaryStatistics();
    for (int first = run.size() - 1; first > LEVEL_INTERVALS; first--) {
      level.accept(share(run.get(first)));
      // The interval in which it jumped is of neither level.
      List<Interval> before = run.subList(first - 1 - LEVEL_INTERVALS, first - 1);
      DoubleSummaryStatistics earlier =
          before.stream().mapToDouble(this::share).summaryStatistics();
      double between = share(run.get(first - 1));
      boolean fell = earlier.getMin() > LEVEL_FACTOR * level.getMax() && between > level.getMax();
      boolean rose = level.getMin() > LEVEL_FACTOR * earlier.getMax() && between < level.getMin();
      if (level.getCount() >= LEVEL_INTERVALS
          && (fell || rose)
          && Math.abs(earlier.getAverage() - level.getAverage()) * Interval.sent(before)
              >= LossRuns.BREAK_PACKETS) {
        return run.subList(first, run.size());
      }
    }
    return run;
  }

  private double share(Interval interval) {
    return (double) shortfall.lost(interval) / interval.sent;
  }
}
