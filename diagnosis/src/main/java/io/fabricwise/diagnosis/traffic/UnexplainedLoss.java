package io.fabricwise.diagnosis.traffic;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.spell.Leak;
import io.fabricwise.diagnosis.spell.Needs;
import io.fabricwise.diagnosis.spell.Spell;
import io.fabricwise.diagnosis.spell.Sweep;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Packets that were sent and not delivered, although the recorded tables would have delivered them.
 */
public final class UnexplainedLoss {
  private static final int MAX_PLACES = 64;

  /** A long run is placed by this many of its last intervals, since every switch has each. */
  private static final int INTERVALS_TO_PLACE = 900;

  /** Around a leak, packets may vanish uncounted for this long: in flight, or into a dead port. */
  private static final long UNNOTICED = 50 * Times.MILLISECOND;

  /** One spell, which is {@code over} if clean traffic followed it. */
  public static final class Run {
    private final List<Interval> intervals;
    private final long lost;
    private final boolean over;

    private Run(List<Interval> intervals, long lost, boolean over) {
      this.intervals = intervals;
      this.lost = lost;
      this.over = over;
    }

    public long began() {
      return intervals.getFirst().from;
    }

    /** The end of its last lossy interval. */
    public long lastSeen() {
      return intervals.getLast().to;
    }

    /** Whether it went on into a fault, and the counts are too coarse to tell which ended first. */
    public boolean endsWith(Spell fault) {
      return fault.began() < lastSeen()
          && intervals.getLast().from <= fault.ended()
          && fault.ended() < lastSeen() + Counts.INTERVAL_MICROS;
    }
  }

  private final History history;
  private final RackPair pair;
  private final Sweep sweep;
  private final List<Leak> leaks;
  private final List<Run> runs = new ArrayList<>();

  public UnexplainedLoss(
      History history, RackPair pair, Sweep sweep, List<Leak> leaks, PairCounts counts) {
    this.history = history;
    this.pair = pair;
    this.sweep = sweep;
    this.leaks = leaks;
    List<Interval> telling =
        counts.intervals().stream()
            .filter(interval -> interval.sent > 0)
            .filter(
                interval ->
                    isSteady(interval)
                        || LossRuns.isSignificant(unexplained(interval), interval.sent))
            .toList();
    long[] lost = telling.stream().mapToLong(this::unexplained).toArray();
    for (LossRuns.Run run : LossRuns.find(telling, lost)) {
      List<Interval> own = telling.subList(run.first(), run.last() + 1);
      List<Interval> steady = own.stream().filter(this::isSteady).toList();
      // One large flow in flight can make one unsteady interval look lossy.
      if (own.size() - steady.size() > 1 || !steady.isEmpty()) {
        runs.add(new Run(own, Arrays.stream(lost, run.first(), run.last() + 1).sum(), run.over()));
      }
    }
  }

  /**
   * While a leak opens or closes, packets in flight can end where neither state would send them.
   */
  private boolean isSteady(Interval interval) {
    long from = interval.from - Counts.GRACE_MICROS;
    long to = interval.to + Counts.GRACE_MICROS;
    return leaks.stream()
        .noneMatch(
            leak ->
                (leak.from() > Math.max(from, sweep.since()) && leak.from() <= to)
                    || (leak.to() > from && leak.to() <= to));
  }

  /**
   * In an unsteady interval, only what the leaks cannot have lost even by way of packets in flight.
   */
  private long unexplained(Interval interval) {
    long explained =
        isSteady(interval)
            ? interval.dropped(drop -> isPredicted(drop, interval))
            : interval.dropped(_ -> true) + uncounted(interval);
    return Math.max(0, interval.sent - interval.delivered - explained);
  }

  /**
   * The packets that the leaks around an interval may have lost without any switch counting them.
   */
  private long uncounted(Interval interval) {
    long from = interval.from - Counts.GRACE_MICROS;
    long to = interval.to + Counts.GRACE_MICROS;
    double micros = 0;
    for (Leak leak : leaks) {
      if (leak.from() <= to && leak.to() > from) {
        boolean counted = interval.dropped(drop -> PairCounts.explains(leak.site(), drop)) > 0;
        long overlap = Math.min(leak.to(), interval.to) - Math.max(leak.from(), interval.from);
        micros += leak.branch().share() * (UNNOTICED + (counted ? 0 : Math.max(0, overlap)));
      }
    }
    return Math.round(interval.sent * micros / (interval.to - interval.from));
  }

  private boolean isPredicted(Interval.Drop drop, Interval interval) {
    return leaks.stream()
        .anyMatch(leak -> leak.covers(interval.from) && PairCounts.explains(leak.site(), drop));
  }

  /** In order. */
  public List<Run> runs() {
    return runs;
  }

  /** The packets that a run lost. */
  public LossList.Drop drop(Run run, Needs needs) {
    Loss loss = describe(run, needs);
    return new LossList.Drop(loss.symptom(), loss.at(), run.lost);
  }

  /** Asks every switch on the branches where the run's packets went. */
  public Loss describe(Run run, Needs needs) {
    Set<String> switches = sweep.switches(run.began(), run.lastSeen());
    PairCounts everywhere = new PairCounts(history, pair, sweep, switches);
    everywhere.need(run.began(), needs);
    Map<Outcome, Map<String, Long>> reported = new EnumMap<>(Outcome.class);
    for (Interval interval : everywhere.intervals()) {
      for (Interval.Drop drop : interval.drops) {
        if (interval.within(run.began(), run.lastSeen())
            && isSteady(interval)
            && !isPredicted(drop, interval)) {
          reported
              .computeIfAbsent(drop.outcome(), _ -> new TreeMap<>())
              .merge(drop.device(), drop.packets(), Long::sum);
        }
      }
    }
    Map.Entry<Outcome, Map<String, Long>> drops =
        reported.entrySet().stream()
            .filter(
                each ->
                    2 * each.getValue().values().stream().mapToLong(Long::longValue).sum()
                        > run.lost)
            .findFirst()
            .orElse(null);
    List<String> at = drops == null ? place(run, switches) : List.copyOf(drops.getValue().keySet());
    long ended = ended(run, at);
    return new Loss(
        drops == null ? Outcome.SILENT : drops.getKey(),
        at,
        share(run),
        Times.instant(run.began()),
        ended == Leak.OPEN ? null : Times.instant(ended),
        Loss.Evidence.OBSERVED,
        List.of());
  }

  /**
   * A run is also over once the packets no longer pass the switches that lost them, which the
   * tables show sooner than the counts.
   */
  private long ended(Run run, List<String> at) {
    if (run.over) {
      return run.lastSeen();
    }
    long left = Leak.OPEN;
    for (Sweep.Phase phase : sweep.phases().reversed()) {
      if (!Collections.disjoint(phase.switches(), at)) {
        return left > run.intervals.getLast().from ? left : Leak.OPEN;
      }
      left = phase.from();
    }
    return Leak.OPEN;
  }

  /**
   * The share on the paths as they were at the end. It leaves out the first and last intervals
   * where it can, since the loss filled only part of them.
   */
  private double share(Run run) {
    int size = run.intervals.size();
    long rerouted = sweep.phases().get(sweep.indexAt(run.lastSeen() - 1)).from();
    List<Interval> whole =
        (size < 3 ? run.intervals : run.intervals.subList(1, run.over ? size - 1 : size))
            .stream().filter(interval -> interval.from >= rerouted).toList();
    return share(whole.isEmpty() ? List.of(run.intervals.getLast()) : whole);
  }

  private double share(List<Interval> intervals) {
    return (double) intervals.stream().mapToLong(this::unexplained).sum()
        / intervals.stream().mapToLong(interval -> interval.sent).sum();
  }

  /**
   * The switches that received more of the pair's bucket than they handled. Other pairs share the
   * bucket, so background loss is estimated from what this pair does not account for, and taken
   * off.
   */
  private List<String> place(Run run, Set<String> switches) {
    List<Interval> latest =
        run.intervals.subList(
            Math.max(0, run.intervals.size() - INTERVALS_TO_PLACE), run.intervals.size());
    long lost = latest.stream().mapToLong(this::unexplained).sum();
    List<String> devices = List.copyOf(switches);
    long[] received = new long[devices.size()];
    long[] vanished = new long[devices.size()];
    sumTransit(devices, latest, received, vanished);
    double background =
        Math.clamp(
            (double) (Arrays.stream(vanished).sum() - lost)
                / Math.max(1, Arrays.stream(received).sum()),
            0,
            LossRuns.FLOOR);
    Map<String, Double> excess = new HashMap<>();
    for (int i = 0; i < devices.size(); i++) {
      double expected = background * received[i];
      excess.put(devices.get(i), vanished[i] - expected - 3 * Math.sqrt(expected));
    }
    double notable = 0.1 * Math.min((double) lost, Collections.max(excess.values()));
    return switches.stream()
        .filter(device -> notable > 0 && requireNonNull(excess.get(device)) >= notable)
        .sorted(Comparator.comparingDouble((String device) -> -requireNonNull(excess.get(device))))
        .limit(MAX_PLACES)
        .sorted()
        .toList();
  }

  /** In slices: a pair that seldom sends has few intervals in a span where switches have many. */
  private void sumTransit(
      List<String> devices, List<Interval> intervals, long[] received, long[] vanished) {
    int bucket = Counts.bucketOf(pair.src(), pair.dst());
    long began = intervals.getFirst().from;
    long end = intervals.getLast().to;
    long slice =
        INTERVALS_TO_PLACE
            * intervals.stream().mapToLong(each -> each.to - each.from).max().orElse(1);
    for (long since = began; since < end; since += slice) {
      List<Read.Transit> reads = new ArrayList<>();
      for (String device : devices) {
        reads.add(new Read.Transit(device, bucket, since, Math.min(end, since + slice) - 1));
      }
      List<Result<Counts.TransitRow>> results = history.read(reads);
      for (int i = 0; i < devices.size(); i++) {
        for (Counts.TransitRow row : results.get(i).items()) {
          if (since == began || row.from() >= since) {
            received[i] += row.received();
            vanished[i] += row.received() - row.handled();
          }
        }
      }
    }
  }
}
