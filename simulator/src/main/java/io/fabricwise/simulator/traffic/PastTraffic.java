package io.fabricwise.simulator.traffic;

import io.fabricwise.model.Times;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.simulator.dataplane.DataPlane;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes one span of the traffic before the run, as counts. A few flows of each pair cross the real
 * tables, and each stands for an equal share of the pair's packets.
 */
final class PastTraffic {
  private record RowKey(RackPair pair, @Nullable Outcome outcome) {}

  private static final class Rows {
    final Map<RowKey, Counts.PairRow> pairs = new LinkedHashMap<>();
    final long[] received = new long[Counts.BUCKETS];
    final long[] handled = new long[Counts.BUCKETS];
  }

  private final DataPlane network;
  private final Mishaps mishaps;
  private final TrueCounts trueCounts;
  private final SplittableRandom random;
  private final Journey journey;
  private final Crossings crossings;
  private final Crossings.Departures departures;
  private final long from;
  private final long to;
  private final double seconds;
  private final Map<Integer, Rows> bySwitch = new TreeMap<>();
  private long departed;

  /** The span is {@code [from, to)} in cluster time; {@code seconds} is its middle in the run's. */
  PastTraffic(
      DataPlane network,
      Crossings crossings,
      Mishaps mishaps,
      TrueCounts trueCounts,
      SplittableRandom random,
      long from,
      long to,
      double seconds) {
    this.network = network;
    this.mishaps = mishaps;
    this.trueCounts = trueCounts;
    this.random = random;
    this.journey = new Journey(network);
    this.crossings = crossings;
    this.departures = crossings.new Departures();
    this.from = from;
    this.to = to;
    this.seconds = seconds;
  }

  void add(RackPair pair, double perSecond, int mostFlows) {
    long packets = (long) (perSecond * (to - from) / Times.SECOND + random.nextDouble());
    if (mishaps.stopped(pair, seconds)) {
      return;
    }
    int flows = Math.clamp(packets / TrainShape.MEAN_PACKETS, 1, mostFlows);
    int turn = random.nextInt();
    for (int i = 0; i < flows && packets > 0; i++) {
      journey.begin(pair, turn + i, random);
      count(pair, journey.finish(), (packets + i) / flows);
    }
  }

  /** Takes on the flows that have arrived. Returns how many have left since the last call. */
  long carry() {
    for (var flows = crossings.new Arrivals(0, 1); flows.next(journey); ) {
      count(journey.pair(), journey.finish(), flows.packets);
    }
    departures.send();
    crossings.flush();
    long flows = departed;
    departed = 0;
    return flows;
  }

  private void count(RackPair pair, boolean ends, long packets) {
    int bucket = Counts.bucketOf(pair.src(), pair.dst());
    long left = packets;
    TrueCounts.Counter truth = trueCounts.counter(pair, from, to);
    for (int hop = journey.firstHop(); hop < journey.hops() && left > 0; hop++) {
      Rows rows = bySwitch.computeIfAbsent(journey.switchAt(hop), _ -> new Rows());
      if (hop == 0) {
        add(rows, new RowKey(pair, null), packets, null);
      }
      long received = left;
      rows.received[bucket] += left;
      left -= TrainShape.lost(left, mishaps.lossAt(journey, hop, seconds), random);
      rows.handled[bucket] += left;
      if (truth != null) {
        truth.onHop(journey, hop, received, left);
      }
      if (ends && left > 0 && hop == journey.hops() - 1) {
        add(
            rows,
            new RowKey(pair, journey.outcome()),
            left,
            journey.outcome() == Outcome.DELIVERED
                ? null
                : new Counts.Witness((from + to) / 2, journey.toFlow()));
      }
    }
    if (truth != null) {
      truth.onEnd(journey, left);
    }
    if (left > 0 && journey.goesOn()) {
      departures.add(journey, from, left, TrainTape.NOWHERE);
      departed++;
    }
  }

  private void add(Rows rows, RowKey key, long packets, Counts.@Nullable Witness witness) {
    Counts.PairRow before = rows.pairs.get(key);
    long total = packets + (before == null ? 0 : before.packets());
    rows.pairs.put(key, new Counts.PairRow(from, to, key.pair(), key.outcome(), total, witness));
  }

  void write() {
    bySwitch.forEach(
        (number, rows) -> {
          List<Counts.TransitRow> transit = new ArrayList<>();
          for (int bucket = 0; bucket < Counts.BUCKETS; bucket++) {
            if (rows.received[bucket] > 0) {
              transit.add(
                  new Counts.TransitRow(
                      from, to, bucket, rows.received[bucket], rows.handled[bucket]));
            }
          }
          network
              .at(number)
              .reporter()
              .device()
              .addCounts(List.copyOf(rows.pairs.values()), transit);
        });
  }
}
