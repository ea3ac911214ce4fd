package io.fabricwise.diagnosis.loss.counts;

import com.google.common.math.Quantiles;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.model.packet.Counts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the runs of intervals in which more packets were lost than the floor allows.
 *
 * <p>One packet in a hundred is ten times the floor and yet may be chance, so a run must also be
 * significant. And a bad ECMP path loses whole flows, so a quiet second need not be the end of it:
 * a run ends only once several flows' worth of loss has failed to show.
 */
public final class LossRuns {

  /** A run's log-likelihood ratio against the floor. Chance passes it about once in ten million. */
  private static final double SIGNIFICANT = 16;

  /** The same for one interval to count as lossy, within a stretch that is significant. */
  private static final double SUSPECT = 3;

  /** A run is over when this many more packets would have been lost, had it gone on. */
  static final double BREAK_PACKETS = 45;

  /** Nor is it over while so many quiet intervals are this likely, going by those that it had. */
  private static final double CHANCE_OF_A_LULL = 1e-4;

  /** Below this share, one clean interval is no break: a single flow may have filled it. */
  private static final double NEARLY_ALL = 0.9;

  private final List<Interval> intervals;
  private final long[] sent;
  private final long[] lost;
  private final List<Run> runs = new ArrayList<>();

  private LossRuns(List<Interval> intervals, long[] lost) {
    this.intervals = intervals;
    this.lost = lost;
    sent = intervals.stream().mapToLong(interval -> interval.sent).toArray();
  }

  /** The runs, in order. Every interval has packets, of which {@code lost} gives those lost. */
  static List<Run> find(List<Interval> intervals, long[] lost) {
    LossRuns search = new LossRuns(intervals, lost);
    int first = 0;
    while (first < lost.length) {
      int last = search.endOfStretch(first);
      if (lost[first] > 0 && search.surprise(first, last) >= SIGNIFICANT) {
        search.split(first, last);
      }
      first = last + 1;
    }
    return search.runs;
  }

  /** Whether one pair's rows have a run, if all that was not delivered was lost. */
  public static boolean anyIn(List<Counts.PairRow> rows) {
    List<Interval> intervals =
        Interval.of(rows.stream().map(row -> new Interval.Row("", row)).toList()).stream()
            .filter(each -> each.sent > 0)
            .toList();
    long[] lost = intervals.stream().mapToLong(each -> each.sent - each.delivered).toArray();
    return !find(intervals, lost).isEmpty();
  }

  /** Where the loss from here on is furthest above the floor, before it sinks back to it. */
  private int endOfStretch(int first) {
    double excess = 0;
    double peak = 0;
    int last = first;
    for (int i = first; i < sent.length && (i == first || excess > 0); i++) {
      excess += lost[i] - 1.2 * Durations.SILENT_FLOOR * sent[i];
      if (excess > peak) {
        peak = excess;
        last = i;
      }
    }
    return last;
  }

  /** Cuts a stretch at its real breaks, and keeps the significant pieces. */
  private void split(int first, int last) {
    int[] lossy =
        IntStream.rangeClosed(first, last).filter(i -> surprise(i, i) >= SUSPECT).toArray();
    if (lossy.length == 0) {
      lossy = IntStream.rangeClosed(first, last).toArray();
    }
    // Medians, because one large flow can carry most of a second's packets.
    double share =
        Quantiles.median()
            .compute(Arrays.stream(lossy).mapToDouble(i -> (double) lost[i] / atRisk(i)).toArray());
    double pace =
        Quantiles.median()
            .compute(Arrays.stream(lossy).mapToDouble(i -> lost[i] / width(i)).toArray());
    int start = lossy[0];
    int lossyInside = 0;
    double quietInside = 0;
    for (int k = 0; k < lossy.length; k++) {
      int next = k + 1 < lossy.length ? lossy[k + 1] : sent.length;
      // An interval is only as quiet as the tables let its packets through.
      double quiet =
          IntStream.range(lossy[k] + 1, next).mapToDouble(i -> (double) atRisk(i) / sent[i]).sum();
      lossyInside++;
      boolean over =
          Math.pow(quietInside / (quietInside + lossyInside), quiet) < CHANCE_OF_A_LULL
              && IntStream.range(lossy[k] + 1, next)
                      .mapToDouble(i -> Math.min(share * atRisk(i), pace * width(i)))
                      .sum()
                  >= BREAK_PACKETS
              && (next - lossy[k] > 2 || share > NEARLY_ALL);
      quietInside += quiet;
      if (over || k + 1 == lossy.length) {
        if (surprise(start, lossy[k]) >= SIGNIFICANT) {
          runs.add(new Run(intervals.subList(start, lossy[k] + 1), over));
        }
        start = next;
        lossyInside = 0;
        quietInside = 0;
      }
    }
  }

  /** Packets that the tables dropped say nothing of whether other loss is over. */
  private long atRisk(int index) {
    return Math.max(1, intervals.get(index).delivered + lost[index]);
  }

  private double width(int index) {
    return (double) (intervals.get(index).to - intervals.get(index).from);
  }

  /**
   * The log-likelihood ratio of these intervals' loss against loss at the floor; 0 if it is lower.
   */
  private double surprise(int first, int last) {
    return surpriseAt(
        Arrays.stream(lost, first, last + 1).sum(), Arrays.stream(sent, first, last + 1).sum());
  }

  static boolean isSuspect(long lost, long sent) {
    return surpriseAt(lost, sent) >= SUSPECT;
  }

  /** Whether more were lost than the floor and chance allow. */
  public static boolean isSignificant(long lost, long sent) {
    return surpriseAt(lost, sent) >= SIGNIFICANT;
  }

  private static double surpriseAt(long lost, long sent) {
    double observed = (double) lost;
    double expected = Durations.SILENT_FLOOR * sent;
    return observed <= expected
        ? 0
        : observed * Math.log(observed / expected) - (observed - expected);
  }
}
