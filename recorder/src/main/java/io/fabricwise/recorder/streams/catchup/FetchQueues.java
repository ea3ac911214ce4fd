package io.fabricwise.recorder.streams.catchup;

import io.fabricwise.model.StreamId;
import io.fabricwise.recorder.store.StreamStore.Lane;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.recorder.streams.Timeouts;
import io.fabricwise.recorder.streams.catchup.Ledger.Role;
import io.fabricwise.recorder.streams.peers.Peers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * All that this node wants of its peers. Each peer has three queues of wanted streams (for what
 * questions or writes wait for, for state and for packets), and each queue has one bounded fetch
 * out at a time. A node that is {@link Rejoining} has a second queue beside each of the last two.
 * Shards that are moving here have queues of their own, so that neither a hole nor a handover waits
 * behind the copying of whole shards.
 */
final class FetchQueues implements Iterable<FetchQueue> {
  private final Host host;
  private final Peers peers;
  private final CatchUpState standing;
  private final List<FetchQueue> queues = new ArrayList<>();
  private final List<Pace> paces;

  FetchQueues(Host host, Peers peers, CatchUpState standing) {
    this.host = host;
    this.peers = peers;
    this.standing = standing;
    paces = Stream.of(Lane.values()).map(lane -> new Pace(lane, host.now())).toList();
  }

  @Override
  public Iterator<FetchQueue> iterator() {
    return queues.iterator();
  }

  void dropThoseOfFormerMembers() {
    queues.removeIf(queue -> !peers.isMember(queue.peer));
  }

  Pace pace(Lane lane) {
    return paces.get(lane.ordinal());
  }

  void setPaces(boolean needed, boolean spared, boolean returning) {
    long delay = spared ? peers.greatestDelayElsewhere() : peers.greatestDelay();
    for (Lane lane : Lane.values()) {
      pace(lane).tick(host.now(), needed, delay, sources(lane, false));
      pace(lane).setSpared(spared);
      pace(lane).setReturning(returning);
      pace(lane).setOwing(standing.unpaidShardsOfItsOwn().findAny().isPresent());
    }
    for (FetchQueue queue : queues) {
      if (queue.role.isMovingHere() && !queue.wanted.isEmpty()) {
        long ofTheTwo = Math.max(peers.rounds().delayMicros(), peers.delayOf(queue.peer));
        queue.pace.follow(pace(queue.lane), ofTheTwo, sources(queue.lane, true));
      }
    }
  }

  FetchQueue of(String peer, StreamId id, Lane lane, boolean urgent) {
    return of(peer, id, lane, urgent, false);
  }

  FetchQueue of(String peer, StreamId id, Lane lane, boolean urgent, boolean beside) {
    Role role = roleFor(id);
    for (FetchQueue queue : queues) {
      if (queue.lane == lane
          && queue.urgent == urgent
          && queue.beside == beside
          && queue.role == role
          && queue.peer.equals(peer)) {
        return queue;
      }
    }
    Pace pace = role.isMovingHere() ? pace(lane).ofAMove() : pace(lane);
    queues.add(new FetchQueue(peer, lane, urgent, beside, role, pace));
    return queues.getLast();
  }

  private Role roleFor(StreamId id) {
    Role role = Role.of(host.name(), host.map().shardOf(id.device()));
    return role.isMovingHere() ? role : Role.STAYING;
  }

  int queued(Lane lane, boolean movingHere) {
    int streams = 0;
    for (FetchQueue queue : queues) {
      if (queue.lane == lane && queue.role.isMovingHere() == movingHere && peers.isUp(queue.peer)) {
        streams += queue.wanted.size();
      }
    }
    return streams;
  }

  private int sources(Lane lane, boolean movingHere) {
    int sources = 0;
    for (FetchQueue queue : queues) {
      if (queue.lane == lane && !queue.urgent && queue.role.isMovingHere() == movingHere) {
        sources += !queue.wanted.isEmpty() && peers.isUp(queue.peer) ? 1 : 0;
      }
    }
    return sources;
  }

  /**
   * For a while, a fetch keeps its streams from being asked of another peer as well. But a slow
   * peer does not keep them from a quick one.
   */
  boolean isClaimed(StreamId id, FetchQueue asker) {
    for (FetchQueue queue : queues) {
      if (queue.asked.contains(id)
          && host.now() - queue.sentAt < claim(queue)
          && !isFarSlower(queue, asker)
          && mayBringSome(queue, id)) {
        return true;
      }
    }
    return false;
  }

  /** Not if all that is left is a tail which must come from another peer. */
  private boolean mayBringSome(FetchQueue queue, StreamId id) {
    return queue.role == Role.COPYING
        || standing.owesConfirmed(queue.peer, id)
        || standing.mayTakeTail(queue.peer, id);
  }

  private boolean isFarSlower(FetchQueue queue, FetchQueue than) {
    long takes = Math.max(host.now() - queue.sentAt, queue.lastMicros);
    return than.lastMicros > 0
        && !than.peer.equals(queue.peer)
        && takes > Math.max(Timeouts.LEAST_IN_FLIGHT, 4 * than.lastMicros);
  }

  /** Longer than the next fetch should take, which may be twice as large as the last. */
  long claim(FetchQueue queue) {
    return Math.max(peers.rounds().patience(Timeouts.LEAST_IN_FLIGHT), 3 * queue.lastMicros);
  }
}
