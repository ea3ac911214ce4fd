package io.fabricwise.simulator.run.check;

import io.fabricwise.simulator.scenario.Span;
import io.fabricwise.simulator.traffic.TrueCounts.Drop;
import io.fabricwise.simulator.traffic.TrueCounts.Interval;
import io.fabricwise.simulator.traffic.TrueCounts.Lost;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The part of one pair's packets that a run really lost, which an observed share must equal. */
public final class CountedShares {
  /** With fewer, an answer gives the tables' share (docs/answers.md). */
  private static final long FEWEST_PACKETS = 100;

  /** Counts and packets are handed over up to this long after their time. */
  static final double HANDED_OVER_SECONDS = 2;

  private static final double ROUNDING = 1e-6;

  /** The packets of some whole intervals. */
  public record Count(long lost, long sent) {
    /** If not, an answer gives the tables' share. */
    public boolean givesShare() {
      return sent >= FEWEST_PACKETS && lost > 0;
    }

    public double share() {
      return (double) lost / sent;
    }

    public boolean is(double share) {
      return isWithin(share, share);
    }

    /** A partial loss that happened to take every packet is given as just short of total. */
    public boolean isWithin(double least, double most) {
      double stated = lost == sent ? sent / (sent + 1.0) : share();
      return least - ROUNDING <= share() && stated <= most + ROUNDING;
    }

    /**
     * Whether a share lies between this count and the true rate, which is from {@code least} to
     * {@code most}. One large flow can fill a second, so an answer may correct its count of a
     * silent loss by the tables, but only for the better.
     */
    public boolean isCorrectedTo(double share, double least, double most) {
      return lost > 0
          && Math.min(least, share()) - ROUNDING <= share
          && share <= Math.max(most, share()) + ROUNDING;
    }

    @Override
    public String toString() {
      return lost + " of " + sent;
    }
  }

  private final Happenings run;
  private final List<Interval> intervals;

  public CountedShares(Happenings run, int src, int dst) {
    this(run, run.counts(src, dst));
  }

  private CountedShares(Happenings run, List<Interval> intervals) {
    this.run = run;
    this.intervals = intervals;
  }

  /** What may be left of the counts beside a gap, which takes those not yet handed over too. */
  public Stream<CountedShares> beside(Span gap) {
    double latest = gap.to() + HANDED_OVER_SECONDS;
    return edges(new Span(gap.from() - HANDED_OVER_SECONDS, gap.from() + 1)).stream()
        .flatMap(from -> edges(new Span(from, latest)).stream().map(to -> new Span(from, to)))
        .map(
            lost ->
                intervals.stream()
                    .filter(each -> !lost.contains(run.seconds(each.from())))
                    .toList())
        .map(left -> new CountedShares(run, left));
  }

  /**
   * One count for each stretch of whole intervals that lies between a second in {@code begins} and
   * one in {@code ends}. Both spans include their ends.
   */
  public List<Count> between(Span begins, Span ends, Predicate<Drop> taken) {
    List<Count> counts = new ArrayList<>();
    NavigableSet<Double> beginnings = edges(begins).descendingSet();
    for (double to : edges(ends).descendingSet()) {
      // Each stretch adds to the one before, since an old fault has a beginning in every second.
      Deque<Interval> left =
          intervals.stream()
              .filter(each -> run.seconds(each.to()) <= to)
              .sorted(Comparator.comparingLong(Interval::from))
              .collect(Collectors.toCollection(ArrayDeque::new));
      long lost = 0;
      long sent = 0;
      for (double from : beginnings) {
        while (!left.isEmpty() && from <= run.seconds(left.getLast().from())) {
          Interval interval = left.removeLast();
          sent += interval.sent();
          for (Lost some : interval.lost()) {
            lost += taken.test(some.drop()) ? some.packets() : 0;
          }
        }
        counts.add(new Count(lost, sent));
      }
    }
    return counts.reversed().stream().distinct().toList();
  }

  private NavigableSet<Double> edges(Span span) {
    NavigableSet<Double> edges = new TreeSet<>(List.of(span.from(), span.to()));
    for (Interval interval : intervals) {
      edges.add(run.seconds(interval.from()));
      edges.add(run.seconds(interval.to()));
    }
    return edges.subSet(span.from(), true, span.to(), true);
  }
}
