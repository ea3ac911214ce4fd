package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.SECOND;

import com.google.common.collect.Sets;
import io.fabricwise.model.Priority;
import io.fabricwise.model.StreamId;
import io.fabricwise.recorder.store.StreamStore.Lane;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.recorder.streams.Timeouts;
import io.fabricwise.recorder.streams.peers.Peers;
import io.fabricwise.recorder.streams.peers.Readiness;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * A node that has been away, or has fallen far behind, joins its shards one by one, in each lane.
 * It can vote on a stream only once it has copied it, so until then a proposal is wasted work, and
 * cold code that is sent them all has no time to copy. Its pings say how far it has come, and
 * coordinators leave it out of the rest while the other two replicas are enough. Nothing rests on
 * that: it is as if those proposals were lost. See journal/decisions/rejoining-by-shard.md.
 *
 * <p>What is wanted of a later shard waits here. A shard is joined shortly before it is fetched, so
 * that the live batches reach back to where its copy ends. A shard that has lost another node is
 * fetched at once, since its writes wait for this one.
 */
public final class Rejoining {
  /** Streams that take a few pings to copy. */
  public static final int FETCHED_AHEAD = 1024;

  /** A cold node loses sight of a peer for less than this. */
  private static final long NEIGHBOUR_MISSING = 2 * SECOND;

  record Want(String peer, StreamId id) {}

  private static final class Progress {
    int nextShard;
    final Map<Integer, Map<Want, Goal>> waiting = new HashMap<>();
    int streams;
  }

  private final Host host;
  private final Peers peers;
  private final CatchUpState standing;
  private final Map<Lane, Progress> lanes = new EnumMap<>(Lane.class);
  private Set<String> neighbours;
  private Set<String> missing = Set.of();
  private boolean mayBeginAgain;
  private boolean ending;
  private long endsAt;
  private long unneededAt;

  public Rejoining(Host host, Peers peers, CatchUpState standing) {
    this.standing = standing;
    this.host = host;
    this.peers = peers;
    neighbours = host.map().neighboursOf(host.name());
    unneededAt = host.now();
    begin();
  }

  /** At a start, and after a long pause. The caller has every shard surveyed. */
  public void begin() {
    for (Lane lane : Lane.values()) {
      lanes.computeIfAbsent(lane, _ -> new Progress()).nextShard = 0;
    }
    mayBeginAgain = false;
    ending = false;
    endsAt = host.now() + Peers.LONGEST_RETURN;
  }

  /** Has the next tick join all that is left. */
  public void followMap() {
    neighbours = host.map().neighboursOf(host.name());
    end();
  }

  /** Likewise. */
  void end() {
    ending = true;
  }

  public Set<String> neighbours() {
    return neighbours;
  }

  public boolean isOver() {
    return lanes.isEmpty();
  }

  /** How many of the last shards it has yet to join. */
  public int shardsLeft(Lane lane) {
    Progress progress = lanes.get(lane);
    return progress == null ? 0 : host.map().shards().size() - progress.nextShard;
  }

  /** None while there is nobody to copy from. */
  int waitingStreams(Lane lane) {
    Progress progress = lanes.get(lane);
    return progress == null || neighbours.stream().noneMatch(peers::isUp) ? 0 : progress.streams;
  }

  boolean hasJoined(StreamId id) {
    Progress progress = lanes.get(Lane.of(id.kind()));
    if (progress == null) {
      return true;
    }
    int shard = host.map().numberOf(id.device());
    return shard < progress.nextShard || isNeededFor(shard);
  }

  private boolean isNeededFor(int shard) {
    return !missing.isEmpty()
        && !Collections.disjoint(missing, host.map().shards().get(shard).nodes());
  }

  /** Keeps it for later and says so, unless its shard has been joined. */
  boolean defers(String peer, StreamId id, Goal goal) {
    Progress progress = lanes.get(Lane.of(id.kind()));
    if (progress == null || hasJoined(id)) {
      return false;
    }
    Map<Want, Goal> ofShard =
        progress.waiting.computeIfAbsent(
            host.map().numberOf(id.device()), _ -> new LinkedHashMap<>());
    progress.streams -= ofShard.size();
    ofShard.merge(new Want(peer, id), goal, Goal::and);
    progress.streams += ofShard.size();
    return true;
  }

  /** Joins as many shards as keep the fetcher busy. */
  public void tick(Fetcher fetcher, Surveyor surveyor) {
    long up = neighbours.stream().filter(peers::isUp).count();
    unneededAt = up == 0 || up == neighbours.size() ? host.now() : unneededAt;
    fetchWhatIsNeeded(fetcher);
    if (isOver()) {
      beginIfSwamped(fetcher, surveyor);
      return;
    }
    boolean atOnce = ending || neighbours.isEmpty() || (host.now() >= endsAt && missing.isEmpty());
    if (!atOnce
        && !missing.isEmpty()
        && fetcher.ownBacklog(Lane.STATE) > Readiness.FAR_BEHIND
        && Priority.PACKETS.givesWayAt(peers.rounds().delayMicros())) {
      // The shards that wait for its vote come before those that have two others.
      return;
    }
    int surveyed = atOnce ? host.map().shards().size() : up == 0 ? 0 : surveyor.shardsCompared();
    lanes.forEach(
        (lane, progress) -> {
          while (progress.nextShard < surveyed
              && (atOnce || isDue(lane, progress.nextShard, fetcher))) {
            release(
                progress,
                progress.nextShard++,
                fetcher,
                !atOnce && fetcher.ownBacklog(lane) > FETCHED_AHEAD);
          }
        });
    lanes.keySet().removeIf(lane -> shardsLeft(lane) == 0);
    if (isOver()) {
      // A quiet stream may be written without it until the peers have had its next ping.
      surveyor.compareAgain(2 * Timeouts.PING_EVERY);
    }
  }

  /**
   * A replica that lags is left out for a moment, and then each of its busy streams has a hole. To
   * mend them all beside the full load takes more than the load did, so it would lag for good. It
   * begins once for each fall or death, or a node that is simply too slow would never reach its
   * last shards.
   */
  private void beginIfSwamped(Fetcher fetcher, Surveyor surveyor) {
    int behind = fetcher.ownQueued(Lane.STATE);
    mayBeginAgain |= behind <= Readiness.FAR_BEHIND;
    if (mayBeginAgain
        && behind > FETCHED_AHEAD
        && surveyor.wasLatelyLeftOut()
        && !peers.isAnotherRejoining()) {
      begin();
      fetcher.deferQueued();
      surveyor.compareAgain(0);
    }
  }

  private void fetchWhatIsNeeded(Fetcher fetcher) {
    Set<String> before = missing;
    missing =
        host.now() - unneededAt < NEIGHBOUR_MISSING
            ? Set.of()
            : Set.copyOf(Sets.difference(neighbours, peers.upNow()));
    if (!before.containsAll(missing)) {
      mayBeginAgain = true;
      for (Progress progress : lanes.values()) {
        progress.waiting.keySet().stream()
            .filter(this::isNeededFor)
            .sorted()
            .toList()
            .forEach(shard -> release(progress, shard, fetcher, progress.streams > FETCHED_AHEAD));
      }
    }
  }

  /** It votes on no packets of a device while it owes state, so they would fall behind again. */
  private boolean isDue(Lane lane, int shard, Fetcher fetcher) {
    return fetcher.ownQueued(lane) < FETCHED_AHEAD
        && (lane == Lane.STATE
            || fetcher.ownBacklog(Lane.STATE) <= Readiness.FAR_BEHIND
            || !standing.owesState(shard));
  }

  private static void release(Progress progress, int shard, Fetcher fetcher, boolean twoAtOnce) {
    boolean beside = twoAtOnce && shard % 2 == 1;
    Map<Want, Goal> wanted = progress.waiting.remove(shard);
    if (wanted != null) {
      progress.streams -= wanted.size();
      wanted.forEach((want, goal) -> fetcher.want(want.peer(), want.id(), goal, beside));
    }
  }
}
