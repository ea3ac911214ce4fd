package io.fabricwise.diagnosis.loss.counts;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Counts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Places a silent loss, from what each switch received and handled of the pair's bucket. */
final class SilentPlaces {
  private static final int MAX_PLACES = 64;

  /** A long run is placed by this many of its last intervals, since every switch has each. */
  private static final int INTERVALS_TO_PLACE = 900;

  /** Less than this share of a loss makes no place of its own. */
  private static final double NOTABLE = 0.1;

  /** One switch's sums. They are {@code whole} if it lacks none of the intervals. */
  private static final class Transit {
    final String device;
    final NavigableMap<Long, Long> vanishedFrom = new TreeMap<>();
    long received;
    long vanished;
    boolean whole = true;

    Transit(String device) {
      this.device = device;
    }

    long vanishedIn(Interval interval) {
      return vanishedFrom.subMap(interval.from, interval.to).values().stream()
          .reduce(0L, Long::sum);
    }
  }

  private final History history;
  private final PairCounts counts;

  SilentPlaces(History history, PairCounts counts) {
    this.history = history;
    this.counts = counts;
  }

  static List<Interval> latest(List<Interval> run) {
    return run.subList(Math.max(0, run.size() - INTERVALS_TO_PLACE), run.size());
  }

  /**
   * The switches that received more than they handled. Other pairs share the bucket, so background
   * loss is estimated from what this pair does not account for, and taken off.
   */
  List<String> of(List<Interval> run, ToLongFunction<Interval> lostIn) {
    if (counts.areProbes()) {
      return List.of();
    }
    List<Interval> latest = latest(run);
    long lost = latest.stream().mapToLong(lostIn).sum();
    List<Transit> all = onTheWay(latest);
    long sent = Interval.sent(latest);
    // In a loss of a few packets, one that vanished by chance is a notable share.
    List<Transit> likely =
        preferring(all, each -> LossRuns.isSuspect(each.vanished, Math.min(each.received, sent)));
    // If one lost what the pair did, interval by interval, the others lost other pairs' packets.
    likely = preferring(likely, each -> difference(each, latest, lostIn) < NOTABLE * lost);
    double background =
        Math.clamp(
            (double) (all.stream().mapToLong(each -> each.vanished).sum() - lost)
                / Math.max(1, all.stream().mapToLong(each -> each.received).sum()),
            0,
            Durations.SILENT_FLOOR);
    Map<String, Double> excess = new HashMap<>();
    for (Transit each : all) {
      double expected = background * each.received;
      excess.put(each.device, each.vanished - expected - 3 * Math.sqrt(expected));
    }
    double notable = NOTABLE * Math.min((double) lost, Collections.max(excess.values()));
    return likely.stream()
        .map(each -> each.device)
        .filter(device -> notable > 0 && requireNonNull(excess.get(device)) >= notable)
        .sorted(Comparator.comparingDouble((String device) -> -requireNonNull(excess.get(device))))
        .limit(MAX_PLACES)
        .sorted()
        .toList();
  }

  /**
   * Those of a loss's places that may have lost only other pairs' packets, since the rest lost
   * enough of the bucket to account for all of this pair's.
   */
  List<String> doubtful(List<String> places, List<Interval> run, ToLongFunction<Interval> lostIn) {
    if (places.size() < 2) {
      return List.of();
    }
    List<Interval> latest = latest(run);
    long lost = latest.stream().mapToLong(lostIn).sum();
    List<Transit> all = sum(places, latest);
    long vanished = all.stream().mapToLong(each -> each.vanished).sum();
    return all.stream()
        .filter(each -> vanished - each.vanished >= lost)
        .map(each -> each.device)
        .toList();
  }

  private static List<Transit> preferring(List<Transit> all, Predicate<Transit> better) {
    List<Transit> some = all.stream().filter(better).toList();
    return some.isEmpty() ? all : some;
  }

  private static long difference(
      Transit transit, List<Interval> run, ToLongFunction<Interval> lostIn) {
    return run.stream()
        .mapToLong(each -> Math.abs(transit.vanishedIn(each) - lostIn.applyAsLong(each)))
        .sum();
  }

  /** A run's intervals from the first to the last in which one switch is seen to lose some. */
  List<Interval> lossyAt(String place, List<Interval> run) {
    Transit transit = sum(List.of(place), run).getFirst();
    int[] lossy =
        IntStream.range(0, run.size())
            .filter(i -> LossRuns.isSuspect(transit.vanishedIn(run.get(i)), run.get(i).sent))
            .toArray();
    return lossy.length == 0 ? List.of() : run.subList(lossy[0], lossy[lossy.length - 1] + 1);
  }

  /** Whether enough went through a switch in some intervals for its loss in others to show. */
  boolean wasTested(String place, List<Interval> lossy, List<Interval> quiet) {
    Transit then = sum(List.of(place), lossy).getFirst();
    return (double) receivedAtLeast(List.of(place), quiet) * then.vanished
        >= LossRuns.BREAK_PACKETS * Math.max(1, then.received);
  }

  /** The packets that went into switches and not out, where that passes the floor. */
  long vanished(Interval interval) {
    return onTheWay(List.of(interval)).stream()
        .filter(each -> LossRuns.isSignificant(each.vanished, each.received))
        .mapToLong(each -> each.vanished)
        .sum();
  }

  /** The same for each of some intervals, however few at each switch. */
  Map<Interval, Long> vanishedInEach(List<Interval> intervals) {
    Map<Interval, Long> vanished = new HashMap<>();
    for (List<Interval> some : Lists.partition(intervals, INTERVALS_TO_PLACE)) {
      List<Transit> all = onTheWay(some).stream().filter(each -> each.vanished != 0).toList();
      for (Interval interval : some) {
        vanished.put(
            interval, all.stream().mapToLong(each -> Math.max(0, each.vanishedIn(interval))).sum());
      }
    }
    return vanished;
  }

  /** What these switches received, from the first interval to the last, if that is known. */
  OptionalLong received(List<String> places, List<Interval> intervals) {
    List<Transit> all = intervals.isEmpty() ? List.of() : sum(places, intervals);
    return all.stream().allMatch(each -> each.whole)
        ? OptionalLong.of(all.stream().mapToLong(each -> each.received).sum())
        : OptionalLong.empty();
  }

  /** The same, less what is not known. */
  long receivedAtLeast(List<String> places, List<Interval> intervals) {
    return sum(places, intervals).stream().mapToLong(each -> each.received).sum();
  }

  /** What keeps {@link #received} from being known, while the packets could reach the switches. */
  List<MissingEvidence> lacksOfReceived(List<String> places, List<Interval> intervals) {
    OtherSwitches others = new OtherSwitches(counts, intervals);
    others.ask(places);
    return others.lacksOnTheWay(intervals.getFirst().from, intervals.getLast().to);
  }

  private List<Transit> onTheWay(List<Interval> intervals) {
    return sum(counts.switches(intervals.getFirst().from, intervals.getLast().to), intervals);
  }

  /** In slices: a pair that seldom sends has few intervals in a span where switches have many. */
  private List<Transit> sum(Collection<String> devices, List<Interval> intervals) {
    int bucket = Counts.bucketOf(counts.pair().src(), counts.pair().dst());
    List<Transit> all = devices.stream().map(Transit::new).toList();
    long began = intervals.getFirst().from;
    long end = intervals.getLast().to;
    long slice =
        INTERVALS_TO_PLACE
            * intervals.stream().mapToLong(each -> each.to - each.from).max().orElse(1);
    for (long since = began; since < end; since += slice) {
      long last = Math.min(end, since + slice) - 1;
      List<Read.Transit> reads = new ArrayList<>();
      for (String device : devices) {
        reads.add(new Read.Transit(device, bucket, since, last));
      }
      List<Result<Counts.TransitRow>> results = history.read(reads);
      for (int i = 0; i < all.size(); i++) {
        Transit sums = all.get(i);
        sums.whole &=
            KnownIntervals.of(results.get(i).coverage()).unknownDuring(since, last).isEmpty();
        for (Counts.TransitRow row : results.get(i).items()) {
          if ((since == began || row.from() >= since) && !isLeftOut(row, intervals)) {
            sums.received += row.received();
            sums.vanished += row.received() - row.handled();
            sums.vanishedFrom.merge(row.from(), row.received() - row.handled(), Long::sum);
          }
        }
      }
    }
    return all;
  }

  /** These sums are held against the pair's own, so they leave out the same unknown time. */
  private boolean isLeftOut(Counts.TransitRow row, List<Interval> intervals) {
    return Interval.overlapping(intervals, row.from(), row.to()).isEmpty()
        && counts.isUnknown(row.from(), row.to());
  }
}
