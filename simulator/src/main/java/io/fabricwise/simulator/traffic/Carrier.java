package io.fabricwise.simulator.traffic;

import static io.fabricwise.simulator.traffic.TrainTape.NOWHERE;

import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.model.packet.Train;
import io.fabricwise.simulator.dataplane.DataPlane;
import it.unimi.dsi.fastutil.longs.Long2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Takes one thread's flows across this share's switches, and counts and records them there. */
final class Carrier {
  static final int FLOWS_AT_ONCE = 64;
  private static final int WALKS_PER_PAIR = 8;
  static final int PAIRS_WALKED_AT_ONCE = FLOWS_AT_ONCE / WALKS_PER_PAIR;
  private static final long DEPARTURE_MICROS = 4000;
  private static final int ARRIVALS_AT_ONCE = 128 * FLOWS_AT_ONCE;

  private final Mishaps mishaps;
  private final TrueCounts trueCounts;
  private final FirstDrops firstDrops;
  private final SplittableRandom random;
  private final Journey[] journeys = new Journey[FLOWS_AT_ONCE];
  private final int[] sizes = new int[FLOWS_AT_ONCE];
  private final int[] taped = new int[FLOWS_AT_ONCE];
  private final long[] sentAt = new long[FLOWS_AT_ONCE];
  private final Convoy convoy;
  private final TrainShape shape;
  private final Train train = new Train();
  private final Endings endings;
  private final Counters counters;
  private final Crossings crossings;
  private final Crossings.Departures departures;
  private final Crossings.Arrivals arrivals;

  /** For trains from other shares that were sent in another interval than the present one. */
  private final Counters stragglers;

  /** By interval: what this thread has yet to add to {@link Crossings#count}. */
  private final Long2LongMap underWay = new Long2LongArrayMap();

  private CaptureReplay.@Nullable Packet captured;

  /** How many of the journeys have begun, and wait for the others. */
  private int waiting;

  private long departedAt;
  private volatile double longestCrossingSeconds;

  /** What all of a share's carriers work on. The tape is null if the traffic is light. */
  record Surroundings(
      DataPlane network,
      Crossings crossings,
      Mishaps mishaps,
      TrueCounts trueCounts,
      FirstDrops firstDrops,
      @Nullable TrainTape tape) {}

  Carrier(Surroundings all, int thread, int threads, SplittableRandom random) {
    DataPlane network = all.network();
    this.mishaps = all.mishaps();
    this.trueCounts = all.trueCounts();
    this.firstDrops = all.firstDrops();
    this.random = random;
    Arrays.setAll(journeys, _ -> new Journey(network));
    this.counters = new Counters(network, random.nextInt(network.fabric().size()));
    this.convoy = new Convoy(network, FLOWS_AT_ONCE);
    this.shape = new TrainShape(random);
    this.endings = new Endings(network, journeys, all.tape());
    this.crossings = all.crossings();
    this.departures = crossings.new Departures();
    this.arrivals = crossings.new Arrivals(thread, threads);
    this.stragglers = new Counters(network, 0);
  }

  /** The flows from now on are sent at this time. */
  void moveTo(long time) {
    counters.moveTo(time);
  }

  int drawSize() {
    return shape.packets();
  }

  /** Sends one flow at once, and returns false if its source has stopped. */
  boolean send(RackPair pair, int turn, int packets, double seconds, long time) {
    if (mishaps.stopped(pair, seconds)) {
      return false;
    }
    journeys[0].begin(pair, turn, random);
    begun(0, packets, NOWHERE, seconds, time);
    return true;
  }

  /** Sends a captured packet, which ends at a later time. */
  void send(CaptureReplay.Packet packet, double seconds, long time, long endsAt) {
    journeys[0].begin(packet.header());
    if (!mishaps.stopped(journeys[0].pair(), seconds)) {
      captured = packet;
      record(0, 1, NOWHERE, seconds, time, endsAt, counters);
      captured = null;
    }
  }

  boolean isFull() {
    return waiting == FLOWS_AT_ONCE;
  }

  /** Adds a flow to those for the next {@link #dispatch}. */
  void add(RackPair pair, int packets, int onTape, double seconds) {
    if (!mishaps.stopped(pair, seconds)) {
      sizes[waiting] = packets;
      taped[waiting] = onTape;
      journeys[waiting++].begin(pair, random.nextInt(), random);
    }
  }

  void dispatch(double seconds, long time) {
    convoy.finish(journeys, waiting);
    for (int i = 0; i < waiting; i++) {
      begun(i, sizes[i], taped[i], seconds, time);
    }
    endings.flush();
    waiting = 0;
  }

  /**
   * Teaches the switches a pair's classes, with flows of no packets. Most pairs send too seldom for
   * the lead-in's packets to do that. Call {@link #finishWalks} after the last.
   */
  void walk(RackPair pair) {
    if (isFull()) {
      finishWalks();
    }
    for (int turn = 0; turn < WALKS_PER_PAIR; turn++) {
      journeys[waiting++].begin(pair, turn, random);
    }
  }

  void finishWalks() {
    convoy.finish(journeys, waiting);
    waiting = 0;
  }

  /** As {@link Sender#carry}. */
  boolean carry(double seconds, long time) {
    boolean straggled = false;
    int taken = 0;
    long oldest = time;
    for (int flows; taken < ARRIVALS_AT_ONCE && (flows = take()) > 0; taken += flows) {
      convoy.finish(journeys, flows);
      for (int i = 0; i < flows; i++) {
        Counters into = counters.covers(sentAt[i]) ? counters : stragglers;
        into.moveTo(sentAt[i]);
        straggled |= into == stragglers;
        oldest = Math.min(oldest, sentAt[i]);
        long now = Math.max(time, sentAt[i]);
        if (!record(i, sizes[i], taped[i], seconds, sentAt[i], now, into)) {
          underWay.mergeLong(Counters.intervalOf(sentAt[i]), -1, Long::sum);
        }
      }
      endings.flush();
    }
    // Those of the lead-in may have waited for cold code.
    longestCrossingSeconds =
        Math.max(longestCrossingSeconds, Math.min(seconds, (time - oldest) / 1e6));
    if (straggled) {
      stragglers.readOut();
    }
    publish();
    if (time - departedAt >= DEPARTURE_MICROS) {
      departedAt = time;
      departures.send();
    }
    return taken >= ARRIVALS_AT_ONCE;
  }

  /** Fills the journeys with the next trains, and returns how many. */
  private int take() {
    int flows = 0;
    for (; flows < FLOWS_AT_ONCE && arrivals.next(journeys[flows]); flows++) {
      sizes[flows] = (int) arrivals.packets;
      sentAt[flows] = arrivals.sentAt;
      taped[flows] = arrivals.onTape;
    }
    return flows;
  }

  /** Lets other threads see what it has done. */
  void publish() {
    if (!underWay.isEmpty()) {
      underWay
          .long2LongEntrySet()
          .forEach(each -> crossings.count(each.getLongKey(), each.getLongValue()));
      underWay.clear();
    }
    endings.publish();
  }

  void readOut() {
    counters.readOut();
  }

  Endings endings() {
    return endings;
  }

  double longestCrossingSeconds() {
    return longestCrossingSeconds;
  }

  private void begun(int flow, int packets, int onTape, double seconds, long time) {
    if (record(flow, packets, onTape, seconds, time, time, counters)) {
      underWay.mergeLong(Counters.intervalOf(time), 1, Long::sum);
    }
  }

  /** Counts a train at this share's switches. Returns whether it goes on to another share. */
  private boolean record(
      int flow, int packets, int onTape, double seconds, long sentAt, long now, Counters into) {
    Journey journey = journeys[flow];
    RackPair pair = journey.pair();
    boolean ends = journey.finish();
    int bucket = Counts.bucketOf(pair.src(), pair.dst());
    int left = packets;
    long interval = into.interval();
    TrueCounts.Counter truth =
        trueCounts.counter(pair, interval, interval + Counts.INTERVAL_MICROS);
    boolean mayVanish = mishaps.mayLose();
    for (int hop = journey.firstHop(); hop < journey.hops() && left > 0; hop++) {
      int at = journey.switchAt(hop);
      int received = left;
      if (mayVanish) {
        left -= (int) TrainShape.lost(left, mishaps.lossAt(journey, hop, seconds), random);
      }
      if (hop == 0) {
        into.sent(at, pair, received, left);
      } else {
        into.transit(at, bucket, received, left);
      }
      if (truth != null && (hop == 0 || left < received)) {
        truth.onHop(journey, hop, received, left);
      }
    }
    int stillOnTape = left == packets ? onTape : NOWHERE;
    if (ends && left > 0 && journey.firstHop() < journey.hops()) {
      if (stillOnTape != NOWHERE) {
        endings.add(flow, stillOnTape, sentAt, now);
      } else {
        endings.add(journey, drawn(now, packets, left), sentAt);
      }
      if (journey.outcome() != Outcome.DELIVERED) {
        firstDrops.onDrop(journey.pair(), journey.outcome(), seconds);
      }
    }
    if (truth != null) {
      truth.onEnd(journey, left);
    }
    if (left == 0 || !journey.goesOn()) {
      return false;
    }
    departures.add(journey, sentAt, left, stillOnTape);
    return true;
  }

  private Train drawn(long now, int sent, int arrived) {
    if (captured != null) {
      return train.clear().add(now, captured.length(), captured.ipId());
    }
    shape.fill(train, now, sent, arrived);
    return train;
  }
}
