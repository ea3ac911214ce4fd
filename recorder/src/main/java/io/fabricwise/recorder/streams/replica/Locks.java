package io.fabricwise.recorder.streams.replica;

import io.fabricwise.wire.peer.Head;
import io.fabricwise.wire.peer.Ranks;
import io.fabricwise.wire.peer.Ranks.Lock;
import java.util.ArrayList;
import java.util.List;

/**
 * A stream's locks, and how they weigh against a rival's. A later lock may be the shorter, so each
 * keeps its own term. The weights are {@link #TENTATIVE}, {@link #FIRM}, and then the terms.
 */
public final class Locks {
  public static final long TENTATIVE = -2;
  private static final long FIRM = -1;

  private Locks() {}

  static List<Lock> of(Ranks ranks) {
    return ranks.getLocksCount() > 0 || !ranks.hasLocked()
        ? ranks.getLocksList()
        : List.of(Lock.newBuilder().setReach(ranks.getLocked()).build());
  }

  public static List<Lock> unconfirmed(Head head) {
    return beyond(StreamEnd.confirmed(head), of(head.getRanks()));
  }

  /** Those that reach past an end, without any that says no more than another. */
  static List<Lock> beyond(StreamEnd end, List<Lock> locks) {
    List<Lock> kept = new ArrayList<>();
    for (Lock lock : locks) {
      if (!end.covers(end(lock.getReach())) && kept.stream().noneMatch(by -> implies(by, lock))) {
        kept.removeIf(weaker -> implies(lock, weaker));
        kept.add(lock);
      }
    }
    return kept;
  }

  private static boolean implies(Lock lock, Lock other) {
    return lock.getTerm() >= other.getTerm()
        && (other.getLapsed() || !lock.getLapsed())
        && end(lock.getReach()).covers(end(other.getReach()));
  }

  /** The same ranks, for a holder that cannot vouch that its locks still rule out their rivals. */
  public static Ranks lapsed(Ranks ranks) {
    Ranks.Builder lapsed = ranks.toBuilder().clearLocked().clearLocks();
    of(ranks).forEach(lock -> lapsed.addLocks(lock.toBuilder().setLapsed(true)));
    return lapsed.build();
  }

  /** Whatever contradicts this part, and has less {@link #hold}, was not and cannot be saved. */
  public static long proof(Ranks ranks, StreamEnd part) {
    return weight(ranks, part, false);
  }

  /** The highest weight at which this part may have been acknowledged. */
  public static long hold(Ranks ranks, StreamEnd part) {
    return weight(ranks, part, true);
  }

  private static long weight(Ranks ranks, StreamEnd part, boolean withLapsed) {
    return of(ranks).stream()
        .filter(lock -> (withLapsed || !lock.getLapsed()) && includes(lock.getReach(), part))
        .mapToLong(Lock::getTerm)
        .max()
        .orElse(includes(ranks.getFirm(), part) ? FIRM : TENTATIVE);
  }

  // A stream's beginning comes with its first entry or mark.
  private static boolean includes(Ranks.Reach reach, StreamEnd part) {
    return end(reach).covers(part) && !StreamEnd.NONE.covers(end(reach));
  }

  static StreamEnd end(Ranks.Reach reach) {
    return new StreamEnd(reach.getLength(), reach.getMarkTime());
  }
}
