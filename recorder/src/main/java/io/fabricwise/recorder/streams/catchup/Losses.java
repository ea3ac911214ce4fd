package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.store.StreamStore.Lane;
import io.fabricwise.recorder.streams.peers.DiskWitness;
import io.fabricwise.wire.peer.Heads;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The shards of which two holders have been without their disks at once, or on copies. Any of their
 * streams may lack its last acknowledged records, and only its writer can tell.
 *
 * <p>A node finds that out as it catches up, before it votes, and every survey of the shard passes
 * it on. So one of any two voters knows.
 */
public final class Losses {
  /** Until cluster time is known. */
  private static final long UNDATED = Long.MAX_VALUE;

  /** A record may be dated this far ahead of the moment at which it is saved. */
  private static final long AHEAD = SECOND;

  private final String self;
  private final DiskWitness witness;
  private final Standing standing;
  private final LongSupplier clusterTime;

  /** For each such shard, a time before which all the lost records are dated. */
  private final Map<Integer, Long> lostBefore;

  /** The highest generation of each node that any peer has said it remembers. */
  private final Map<String, Long> remembered = new HashMap<>();

  /** The peers that answered with a disk that nobody had vouched for, and its generation. */
  private final Map<String, Long> unvouched = new TreeMap<>();

  private long startedBefore = UNDATED;

  public Losses(String self, DiskWitness witness, Standing standing, LongSupplier clusterTime) {
    this.self = self;
    this.witness = witness;
    this.standing = standing;
    this.clusterTime = clusterTime;
    lostBefore = new TreeMap<>(witness.savedLosses());
    if (witness.isEmptied() && standing.isAlone()) {
      IntStream.range(0, standing.shards()).forEach(shard -> lostBefore.put(shard, UNDATED));
      witness.saveLosses(lostBefore);
    }
  }

  /**
   * Whether a mark at the stream's end could pass over records that are lost. Only a mark or record
   * from after the loss rules that out: any earlier one may have been sent again without the rest.
   */
  public boolean mayPassLostRecords(int shard, @Nullable StreamLog log, long markTime) {
    if (lostBefore.getOrDefault(shard, 0L) == UNDATED) {
      dateAndSave(Map.copyOf(lostBefore));
    }
    Long lost = lostBefore.get(shard);
    return lost != null && mayPassRecordsBefore(lost, log, markTime);
  }

  private static boolean mayPassRecordsBefore(long lost, @Nullable StreamLog log, long markTime) {
    if (log == null) {
      return true;
    }
    long whole = Math.max(log.mark().time(), log.lastTime() - 1);
    return markTime > whole && whole < lost;
  }

  /**
   * Whether this node votes although it may lack records that it shared with a peer which is away.
   * A new mark at its end would deny them, which it does not do in a read either. They are from
   * before its start, so a stream that has gone on since then lacks none.
   */
  public boolean mayPassAbsentRecords(String device, @Nullable StreamLog log, long markTime) {
    return !standing.isWitness(device, Lane.STATE)
        && mayPassRecordsBefore(startedBefore(), log, markTime);
  }

  /** All that was acknowledged before this run of the node is dated before this. */
  public long startedBefore() {
    dateStart();
    return startedBefore;
  }

  /** Has an effect once, as soon as cluster time is known. */
  public void dateStart() {
    long now = clusterTime.getAsLong();
    if (startedBefore == UNDATED && now != 0) {
      startedBefore = now + AHEAD;
    }
  }

  /**
   * Counts as a start, at the time that this node's clock would have reached. One freeze may be
   * found in pieces before that clock is put right, so they add up.
   */
  public void noteFreeze(long micros) {
    dateStart();
    if (startedBefore != UNDATED) {
      startedBefore = Math.max(startedBefore, clusterTime.getAsLong() + AHEAD) + micros;
    }
  }

  /** Adds to the answer to a survey of shards. */
  void describe(List<Integer> shards, boolean askerIsCatchingUp, Heads.Builder heads) {
    shards.stream()
        .filter(lostBefore::containsKey)
        .forEach(shard -> heads.putLostBefore(shard, lostBefore.getOrDefault(shard, UNDATED)));
    if (askerIsCatchingUp) {
      heads.putAllRemembered(witness.rememberedOfPeers());
      heads.putRemembered(self, witness.rememberedByPeers());
      if (!witness.isVouchedFor() || witness.isEmptied()) {
        heads
            .setUnvouchedGeneration(witness.generation())
            .setCopiedFiles(witness.isCopy() || witness.isEmptied());
      }
    }
  }

  /** A peer that is asked now, and answers with a lower generation, has lost its disk. */
  long leastGeneration(String peer) {
    return Math.max(
        remembered.getOrDefault(peer, 0L), witness.rememberedOfPeers().getOrDefault(peer, 0L));
  }

  /**
   * @param least what {@link #leastGeneration} said when the peer was asked
   * @param counted the shards on which this node catches up by the answer
   */
  void onHeads(String from, Heads heads, long least, Set<Integer> counted) {
    dateStart();
    Map<Integer, Long> before = Map.copyOf(lostBefore);
    heads.getLostBeforeMap().forEach((shard, time) -> lostBefore.merge(shard, time, Math::max));
    if (heads.hasUnvouchedGeneration() && heads.getUnvouchedGeneration() < least) {
      noteLostDisk(from, counted);
    } else if (heads.hasUnvouchedGeneration() && !counted.isEmpty()) {
      unvouched.merge(from, heads.getUnvouchedGeneration(), Math::min);
      if (heads.getCopiedFiles()) {
        noteLostDisk(from, counted);
      }
    }
    heads.getRememberedMap().forEach((node, last) -> remembered.merge(node, last, Math::max));
    // It may only have written on since it answered, which a second answer shows.
    for (String peer : List.copyOf(unvouched.keySet())) {
      if (unvouched.getOrDefault(peer, 0L) < leastGeneration(peer)) {
        unvouched.remove(peer);
        standing.doubtDiskOf(peer);
      }
    }
    dateAndSave(before);
  }

  private void dateAndSave(Map<Integer, Long> before) {
    long now = clusterTime.getAsLong();
    lostBefore.replaceAll((_, time) -> time == UNDATED && now != 0 ? now + AHEAD : time);
    if (!lostBefore.equals(before)) {
      witness.saveLosses(lostBefore);
    }
  }

  private void noteLostDisk(String peer, Set<Integer> shards) {
    for (int shard : shards) {
      if (standing.isSecondLostDisk(peer, shard)) {
        lostBefore.put(shard, UNDATED);
      }
    }
  }
}
