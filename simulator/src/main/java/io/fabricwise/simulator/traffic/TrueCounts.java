package io.fabricwise.simulator.traffic;

import io.fabricwise.model.codec.BlockHeader;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
    private final long to;
    private final Map<Drop, Long> lost = new LinkedHashMap<>();
    private long sent;

    private Counter(long to) {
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
        lost.merge(drop, packets, Long::sum);
      }
    }

    private synchronized Interval read(long from) {
      return new Interval(
          from,
          to,
          sent,
          lost.entrySet().stream().map(each -> new Lost(each.getKey(), each.getValue())).toList());
    }
  }

  /** By pair, then by the start of the interval. Each inner map is its own lock. */
  private final Long2ObjectMap<Map<Long, Counter>> pairs = new Long2ObjectOpenHashMap<>();

  TrueCounts(Set<RackPair> scripted) {
    include(scripted);
  }

  /** Counts these as it does the scripted ones. Only before any packet is sent. */
  public void include(Set<RackPair> more) {
    more.forEach(pair -> pairs.put(BlockHeader.key(pair), new TreeMap<>()));
  }

  /** Null if the pair is not scripted. */
  @Nullable Counter counter(RackPair pair, long from, long to) {
    Map<Long, Counter> intervals = pairs.get(BlockHeader.key(pair));
    if (intervals == null) {
      return null;
    }
    synchronized (intervals) {
      return intervals.computeIfAbsent(from, _ -> new Counter(to));
    }
  }

  /** In order of time. Empty if the pair is not scripted. */
  public List<Interval> of(RackPair pair) {
    Map<Long, Counter> intervals = pairs.get(BlockHeader.key(pair));
    if (intervals == null) {
      return List.of();
    }
    synchronized (intervals) {
      return intervals.entrySet().stream()
          .map(each -> each.getValue().read(each.getKey()))
          .toList();
    }
  }
}
