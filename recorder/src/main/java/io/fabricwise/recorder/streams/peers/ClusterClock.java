package io.fabricwise.recorder.streams.peers;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.recorder.streams.Host;
import io.fabricwise.wire.peer.Pong;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cluster time: the median of the nodes' wall clocks, followed gently from the monotonic clock.
 *
 * <p>A node starts from a peer's cluster time, or else from all the wall clocks or a majority that
 * agree, never from its own alone. It then slews. It steps only forwards: at once to a time that
 * most nodes have reached, as after its own machine was suspended, and when most wall clocks have
 * been well ahead for a while.
 *
 * <p>An even number of clocks has two in the middle. If those disagree, the slower counts, unless
 * the cluster's time has already gone with the faster.
 */
public final class ClusterClock {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);
  private static final long UNSET = Long.MIN_VALUE;
  private static final int SLEW_DIVISOR = 20;
  private static final long AGREEMENT = SECOND;
  private static final long PATIENCE = 5 * SECOND;

  /** Well short of the second by which a batch may be ahead. */
  public static final long MOST_BEHIND = 400 * MILLISECOND;

  /** Long enough to ask every node, and too short for a clock to slew by {@code MOST_BEHIND}. */
  private static final long READING_LIFE = 4 * SECOND;

  /** A sample's error bound grows by a hundredth of its age, so a newer one soon replaces it. */
  private static final int AGEING_DIVISOR = 100;

  private static final long MAX_ROUND_TRIP = 400 * MILLISECOND;

  /** A peer's wall clock, less this node's monotonic clock. */
  private record Sample(long offset, long roundTrip, long takenAt) {}

  /** The least that a peer's two times can be, less this node's monotonic clock. */
  private record Reading(long clusterOffset, long wallOffset, long askedAt) {}

  private final Host host;
  private final Map<String, Reading> readings = new HashMap<>();
  private volatile long confirmedAt = Long.MIN_VALUE;
  private volatile long unopposedAt = Long.MIN_VALUE;
  private final Map<String, Sample> samples = new HashMap<>();
  private final AtomicLong latest = new AtomicLong();
  private final long reachedBefore;
  private Set<String> counted;
  private long complainedAt;
  private volatile long offset = UNSET;
  private long tickedAt;
  private long levelAt;
  private volatile long wallLead;
  private int wallLeaps;

  /**
   * This node's own wall clock at the last tick, as in a sample, and when that last leapt ahead.
   */
  private volatile long ownWall;

  private volatile long leaptAt = Long.MIN_VALUE;

  /** {@code reached} is a cluster time from before this start, or 0. */
  public ClusterClock(Host host, long reached) {
    this.host = host;
    reachedBefore = reached;
    counted = host.known().placement().holders();
    complainedAt = host.now();
    tickedAt = complainedAt;
    levelAt = complainedAt;
    ownWall = host.clocks().wall() - complainedAt;
  }

  /** Safe on any thread. Never goes back, and is 0 until it is known. */
  public long now() {
    long known = offset;
    return known == UNSET ? 0 : latest.accumulateAndGet(host.now() + known, Math::max);
  }

  /**
   * Whether most nodes, asked at or after this monotonic time, had no clock well ahead of {@link
   * #now}, and none of the {@linkplain #hearOut closest} had such a cluster time. Safe on any
   * thread.
   */
  public boolean isConfirmedSince(long time) {
    return Math.min(confirmedAt, unopposedAt) >= time;
  }

  /**
   * Notes since when these peers have agreed. A wrong wall clock moves no node's cluster time, so
   * one that is ahead has run on while the majority was frozen.
   */
  public void hearOut(Stream<String> peers) {
    long most = offset + MOST_BEHIND;
    unopposedAt =
        peers
            .filter(readings::containsKey)
            .map(readings::get)
            .mapToLong(each -> each.clusterOffset() <= most ? each.askedAt() : Long.MIN_VALUE)
            .min()
            .orElse(host.now());
  }

  /**
   * Whether the present may be well after {@link #now}, as when all nodes were frozen and their
   * wall clocks have just been set right. That lasts until the time steps, or most nodes have shown
   * that only this one's wall clock has leapt. Safe on any thread.
   */
  public boolean isInDoubt() {
    long wall = host.clocks().wall();
    long now = host.now();
    boolean hasJustLeapt =
        wall - now - ownWall > AGREEMENT || (confirmedAt < leaptAt && now < leaptAt + PATIENCE);
    return wallLead > 0 || (hasJustLeapt && wall - now() > AGREEMENT);
  }

  /** How far most wall clocks are ahead of {@link #now}, or 0 if they agree with it. */
  public long wallLead() {
    return wallLead;
  }

  /** How often they have got ahead. */
  public int wallLeaps() {
    return wallLeaps;
  }

  /** The time by which to judge whether a frame is punctual, or 0 while that cannot be told. */
  public long nowIfSure() {
    return isInDoubt() ? 0 : now();
  }

  public void onPong(String peer, Pong pong) {
    long now = host.now();
    long askedAt = pong.getPing().getSentAt();
    if (pong.getClusterTime() != 0) {
      readings.put(
          peer, new Reading(pong.getClusterTime() - now, pong.getWallTime() - now, askedAt));
    }
    long roundTrip = now - askedAt;
    if (roundTrip > MAX_ROUND_TRIP) {
      return;
    }
    long midway = now - roundTrip / 2;
    Sample old = samples.get(peer);
    if (old == null || roundTrip <= old.roundTrip() + (now - old.takenAt()) / AGEING_DIVISOR) {
      samples.put(peer, new Sample(pong.getWallTime() - midway, roundTrip, now));
    }
    if (offset == UNSET && pong.getClusterTime() != 0) {
      offset = pong.getClusterTime() - midway;
    }
  }

  public void followMap() {
    counted = host.known().placement().holders();
    samples.keySet().retainAll(host.map().names());
    readings.keySet().retainAll(host.map().names());
  }

  public void tick() {
    long now = host.now();
    long elapsed = now - tickedAt;
    tickedAt = now;
    long wall = host.clocks().wall() - now;
    if (wall - ownWall > AGREEMENT) {
      leaptAt = now;
    }
    ownWall = wall;
    samples.put(host.name(), new Sample(wall, 0, now));
    long[] offsets = ofHolders(samples).mapToLong(Sample::offset).sorted().toArray();
    int nodes = counted.size();
    long current = offset;
    if (current == UNSET) {
      offset =
          offsets.length == nodes ? firstMedian(offsets, now) : agreed(offsets, quorumOf(samples));
      if (offset == UNSET && offsets.length > nodes / 2 && now - complainedAt >= PATIENCE) {
        complainedAt = now;
        LOG.warn("The nodes that are up disagree on the time: start another, or set their clocks");
      }
      levelAt = now;
      return;
    }
    // A node never heard from counts as agreeing with this one, so a minority moves nothing.
    long[] all = Arrays.copyOf(offsets, nodes);
    Arrays.fill(all, offsets.length, nodes, current);
    Arrays.sort(all);
    long error = median(all, current) - current;
    // After a pause the samples are old, and the wait starts again.
    if (error <= AGREEMENT || elapsed > AGREEMENT) {
      levelAt = now;
    }
    long limit = Math.min(elapsed, AGREEMENT) / SLEW_DIVISOR;
    offset = current + (now - levelAt >= PATIENCE ? error : Math.clamp(error, -limit, limit));
    compareWithMajority(now);
    long lead = current + error - offset;
    wallLeaps += lead > AGREEMENT && wallLead == 0 ? 1 : 0;
    wallLead = lead > AGREEMENT ? lead : 0;
  }

  private long firstMedian(long[] sorted, long now) {
    long slower = sorted[(sorted.length - 1) / 2];
    return now + slower < reachedBefore - AGREEMENT ? sorted[sorted.length / 2] : slower;
  }

  private long median(long[] sorted, long current) {
    long slower = sorted[(sorted.length - 1) / 2];
    long faster = sorted[sorted.length / 2];
    if (faster - slower <= AGREEMENT) {
      return slower;
    }
    long furthest =
        ofHolders(readings).mapToLong(Reading::clusterOffset).reduce(current, Math::max);
    // Nothing but a clock that is nearly there may take the time forwards.
    return faster - furthest <= AGREEMENT ? faster : slower;
  }

  private <T> Stream<T> ofHolders(Map<String, T> byNode) {
    return counted.stream().filter(byNode::containsKey).map(byNode::get);
  }

  /** How many must agree: most nodes, or all that are heard if they are fewer, and yet a quorum. */
  private int quorumOf(Map<String, ?> heard) {
    int most = counted.size() / 2 + 1;
    int count = (int) ofHolders(heard).count();
    return count < most && host.known().placement().isQuorum(heard::containsKey) ? count : most;
  }

  private void compareWithMajority(long now) {
    readings.put(host.name(), new Reading(offset, host.clocks().wall() - now, now));
    readings.values().removeIf(reading -> now - reading.askedAt() > READING_LIFE);
    int majority = quorumOf(readings);
    long reached = highestOf(majority, ofHolders(readings).mapToLong(Reading::clusterOffset));
    if (reached > offset + MOST_BEHIND) {
      LOG.warn("This node's time is {} ms behind; stepping it", (reached - offset) / MILLISECOND);
      offset = reached;
    }
    long most = offset + MOST_BEHIND;
    confirmedAt =
        highestOf(
            majority,
            ofHolders(readings)
                .filter(each -> each.clusterOffset() <= most && each.wallOffset() <= most)
                .mapToLong(Reading::askedAt));
  }

  /** The highest number that {@code count} of these reach. */
  private static long highestOf(int count, LongStream numbers) {
    long[] sorted = numbers.sorted().toArray();
    return sorted.length < count ? Long.MIN_VALUE : sorted[sorted.length - count];
  }

  /** The middle of {@code count} sorted offsets that lie close together, if there are so many. */
  private static long agreed(long[] offsets, int count) {
    for (int first = 0; first + count <= offsets.length; first++) {
      if (offsets[first + count - 1] - offsets[first] <= AGREEMENT) {
        return offsets[first + (count - 1) / 2];
      }
    }
    return UNSET;
  }
}
