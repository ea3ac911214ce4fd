package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.recorder.store.UndatedExpiry;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.recorder.streams.replica.BatchCheck;
import io.fabricwise.recorder.streams.replica.Replica;
import io.fabricwise.recorder.streams.replica.StreamEnd;
import io.fabricwise.wire.peer.Copy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Decides when this replica may skip counts or packets that have expired on a peer. That peer may
 * merely be short of disk, so it waits until every other holder has said that it cannot fill the
 * hole, or is lost.
 */
final class Skips {
  /** How often a peer that cannot help yet is asked again, which also asks the others again. */
  private static final long RETRY = SECOND;

  /** A peer holds the entries after {@code floor}, through {@code length}. */
  private record Span(long floor, long length, long heardAt, long expiredFrom) {}

  private final Host host;
  private final Replica replica;
  private final LongSupplier clusterTime;

  /** Only for streams in which some peer's floor lies beyond this replica's end. */
  private final Map<StreamId, Map<String, Span>> spans = new HashMap<>();

  Skips(Host host, Replica replica, LongSupplier clusterTime) {
    this.clusterTime = clusterTime;
    this.host = host;
    this.replica = replica;
  }

  /** For the streams whose shards have other holders now. */
  void forget(Predicate<StreamId> streams) {
    spans.keySet().removeIf(streams);
  }

  /** Notes what the peer holds, and says whether its copy begins after a hole. */
  boolean note(String peer, StreamId id, Copy copy) {
    long floor = copy.hasHashAfterExpired() ? copy.getFirstSeq() - 1 : 0;
    boolean hole = floor > end(id);
    if (hole || spans.containsKey(id)) {
      // Floors rise all the time. Each peer's first stands, or the last one asked would always
      // lose.
      spans
          .computeIfAbsent(id, _ -> new HashMap<>())
          .merge(
              peer,
              new Span(floor, copy.getHead().getLength(), host.now(), copy.getExpiredFrom()),
              (old, now) ->
                  old.floor() > end(id)
                      ? new Span(old.floor(), now.length(), now.heardAt(), old.expiredFrom())
                      : now);
    }
    return hole;
  }

  /** Forgets a hole that has been filled or skipped. */
  void review(StreamId id) {
    Map<String, Span> heard = spans.get(id);
    if (heard != null && heard.values().stream().allMatch(span -> span.floor() <= end(id))) {
      spans.remove(id);
    }
  }

  /** Whether the peer's floor lies beyond this replica's end, and nobody can fill the hole. */
  boolean allow(String peer, StreamId id) {
    Map<String, Span> heard = spans.getOrDefault(id, Map.of());
    Span theirs = heard.get(peer);
    if (theirs == null || theirs.floor() <= end(id)) {
      return false;
    }
    for (String other : othersThan(peer, id)) {
      Span span = heard.get(other);
      if (span == null || (span.floor() < theirs.floor() && span.length() >= theirs.floor())) {
        return false;
      }
    }
    return true;
  }

  /** The copy, with the best that any holder knows of when its hole begins and ends. */
  Copy dated(StreamId id, Copy copy) {
    long from =
        spans.getOrDefault(id, Map.of()).values().stream()
            .filter(span -> span.floor() >= copy.getFirstSeq() - 1)
            .mapToLong(Span::expiredFrom)
            .max()
            .orElse(0);
    Copy dated =
        from > copy.getExpiredFrom() ? copy.toBuilder().setExpiredFrom(from).build() : copy;
    return copy.hasHashAfterExpired()
            && copy.getExpiredBefore() == 0
            && id.kind() == StreamKind.COUNTS
        ? dated.toBuilder().setExpiredBefore(latestEnd(copy)).build()
        : dated;
  }

  /**
   * A store that release 0.1.0 wrote may not know when its expired counts end. Left to itself, the
   * store would call all counts expired until it had enough of them to seal, and those for good.
   */
  private long latestEnd(Copy copy) {
    long now = clusterTime.getAsLong();
    long byNextBlock = UndatedExpiry.endOfCountsBefore(copy.getEntriesList());
    // A copy that stops at the hole leaves it to the store, since far older counts may follow.
    if (now == 0
        || (byNextBlock == 0 && copy.getHead().getConfirmedLength() >= copy.getFirstSeq())) {
      return byNextBlock;
    }
    long byClock = now + BatchCheck.MAX_AHEAD + Counts.INTERVAL_MICROS;
    return byNextBlock == 0 ? byClock : Math.min(byNextBlock, byClock);
  }

  boolean isWorthAsking(String peer, StreamId id) {
    Span span = spans.getOrDefault(id, Map.of()).get(peer);
    return span == null
        || span.floor() <= end(id)
        || host.now() - span.heardAt() >= RETRY
        || allow(peer, id);
  }

  /** The other holders, who might fill the hole. */
  List<String> othersThan(String peer, StreamId id) {
    ClusterMap map = host.map();
    return map.shardOf(id.device()).holders().stream()
        .filter(node -> !node.equals(peer) && !node.equals(host.name()))
        .filter(node -> !Ledger.isLost(node, map))
        .toList();
  }

  private long end(StreamId id) {
    return StreamEnd.confirmed(replica.find(id)).length();
  }
}
