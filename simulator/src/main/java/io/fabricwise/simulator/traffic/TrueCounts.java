package io.fabricwise.simulator.traffic;

import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What really became of the scripted pairs' packets at one share's switches. It is kept apart from
 * the agents, so that an answer's counts can be held to it. Thread-safe.
 */
public final class TrueCounts {
  /**
   * How and where some packets were lost.
   *
   * @param fromUpperHalf of the source's rack
   * @param dstHost the last byte of the destination's address
   */
  public record Drop(Outcome outcome, String at, boolean fromUpperHalf, int dstHost, int port) {}

  public record Lost(Drop drop, long packets) {}

  /** One interval of counts, {@code [from, to)} in cluster time. */
  public record Interval(long from, long to, long sent, List<Lost> lost) {}

  /** One pair's counts in one interval. */
  static final class Counter {
    private final long from;
    private final long to;

    /** Most lose nothing, and a run has millions. */
    private Map<Drop, Long> lost = Map.of();

    private long sent;

    private Counter(long from, long to) {
      this.from = from;
      this.to = to;
    }

    /** Counts a hop of a train: {@code left} of the {@code received} packets did not vanish. */
    synchronized void onHop(Journey journey, int hop, long received, long left) {
      sent += hop == 0 ? received : 0;
      lose(journey, hop, Outcome.SILENT, received - left);
    }

    /** Counts the packets that are left of a train after its last hop in this share. */
    synchronized void onEnd(Journey journey, long left) {
      if (!journey.goesOn() && journey.hops() > 0 && journey.outcome() != Outcome.DELIVERED) {
        lose(journey, journey.hops() - 1, journey.outcome(), left);
      }
    }

    private void lose(Journey journey, int hop, Outcome outcome, long packets) {
      if (packets > 0) {
        String at = journey.device(hop).name();
        boolean upper = (journey.src() & 128) != 0;
        var drop = new Drop(outcome, at, upper, journey.dst() & 255, journey.header().dstPort());
        lost = lost.isEmpty() ? new LinkedHashMap<>() : lost;
        lost.merge(drop, packets, Long::sum);
      }
    }

    private synchronized Interval read() {
      return new Interval(
          from,
          to,
          sent,
          lost.entrySet().stream().map(each -> new Lost(each.getKey(), each.getValue())).toList());
    }
  }

  /** One pair's counters. */
  private static final class Series {
    private final List<Counter> inOrder = new ArrayList<>();
    private volatile @Nullable Counter latest;

    Counter counter(long from, long to) {
      Counter counter = latest;
      return counter != null && counter.from == from ? counter : find(from, to);
    }

    private synchronized Counter find(long from, long to) {
      int at = inOrder.size();
      while (at > 0 && inOrder.get(at - 1).from > from) {
        at--;
      }
      if (at == 0 || inOrder.get(at - 1).from < from) {
        inOrder.add(at++, new Counter(from, to));
      }
      Counter counter = inOrder.get(at - 1);
      latest = counter;
      return counter;
    }

    synchronized List<Interval> read() {
      return inOrder.stream().map(Counter::read).toList();
    }
  }

  /** By destination, then source. Flows come by destination, so each finds its map in the cache. */
  private final Int2ObjectMap<Int2ObjectMap<Series>> pairs = new Int2ObjectOpenHashMap<>();

  TrueCounts(Set<RackPair> scripted) {
    include(scripted);
  }

  /** Counts these as it does the scripted ones. Only before any packet is sent. */
  public void include(Set<RackPair> more) {
    more.forEach(
        pair ->
            pairs
                .computeIfAbsent(pair.dst(), _ -> new Int2ObjectOpenHashMap<>())
                .put(pair.src(), new Series()));
  }

  private @Nullable Series series(RackPair pair) {
    Int2ObjectMap<Series> bySource = pairs.get(pair.dst());
    return bySource == null ? null : bySource.get(pair.src());
  }

  /** Null if the pair is not scripted. */
  @Nullable Counter counter(RackPair pair, long from, long to) {
    Series series = series(pair);
    return series == null ? null : series.counter(from, to);
  }

  /** In order of time. Empty if the pair is not scripted. */
  public List<Interval> of(RackPair pair) {
    Series series = series(pair);
    return series == null ? List.of() : series.read();
  }
}
