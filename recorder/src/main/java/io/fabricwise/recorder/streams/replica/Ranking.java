package io.fabricwise.recorder.streams.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.store.StreamLog.Confirmed;
import io.fabricwise.wire.peer.Head;
import io.fabricwise.wire.peer.Rank;
import io.fabricwise.wire.peer.Ranks;
import io.fabricwise.wire.peer.Ranks.Lock;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far a stream is firm and how far locked, kept in its note. Only firm votes confirm, so after
 * a lost disk the survivors' ranks say which of two rivals may have won.
 *
 * <p>What the holder of a claim writes is firm at once, and needs no note. What anyone else writes
 * is tentative, until a second round {@link Locks locks} it.
 *
 * <p>Invariant: {@code confirmed <= locked <= firm <= written}.
 */
public final class Ranking {
  /** A prefix of a stream, with its mark. */
  public record Reach(long length, Mark mark) {
    public StreamEnd extent() {
      return new StreamEnd(length, mark.time());
    }

    private Reach atLeast(long otherLength, Mark other) {
      return new Reach(Math.max(length, otherLength), other.time() > mark.time() ? other : mark);
    }

    private Ranks.Reach.Builder wire() {
      return Ranks.Reach.newBuilder()
          .setLength(length)
          .setMarkSeq(mark.seq())
          .setMarkTime(mark.time());
    }
  }

  private Ranking() {}

  public static boolean isPlain(StreamLog log) {
    return log.note().isEmpty();
  }

  public static Reach reach(StreamLog log, Rank rank) {
    Confirmed confirmed = log.confirmed();
    if (isPlain(log) && rank == Rank.RANK_LOCKED) {
      return new Reach(confirmed.length(), confirmed.mark());
    } else if (isPlain(log) || rank == Rank.RANK_TENTATIVE) {
      return new Reach(log.length(), log.mark());
    }
    Ranks.Reach noted = rank == Rank.RANK_LOCKED ? noted(log).getLocked() : noted(log).getFirm();
    return within(noted, log.length(), log.mark()).atLeast(confirmed.length(), confirmed.mark());
  }

  private static Reach within(Ranks.Reach reach, long length, Mark mark) {
    return new Reach(
        Math.min(reach.getLength(), length),
        new Mark(
            Math.min(reach.getMarkSeq(), mark.seq()), Math.min(reach.getMarkTime(), mark.time())));
  }

  private static List<Lock> within(List<Lock> locks, long length, Mark mark) {
    return locks.stream()
        .map(
            lock -> lock.toBuilder().setReach(within(lock.getReach(), length, mark).wire()).build())
        .toList();
  }

  public static boolean isFirm(StreamLog log, Mark end) {
    return isPlain(log)
        || reach(log, Rank.RANK_FIRM).extent().covers(new StreamEnd(end.seq(), end.time()));
  }

  public static Ranks ranks(StreamLog log) {
    return ranks(log, reach(log, Rank.RANK_FIRM), List.of());
  }

  private static Ranks ranks(StreamLog log, Reach firm, List<Lock> added) {
    List<Lock> all = new ArrayList<>(within(Locks.of(noted(log)), log.length(), log.mark()));
    all.addAll(added);
    List<Lock> locks = Locks.beyond(StreamEnd.confirmed(log), all);
    Reach locked = reachOf(locks.stream().filter(lock -> !lock.getLapsed()), log);
    return Ranks.newBuilder()
        .setFirm(firm.wire())
        .setLocked(locked.wire())
        .addAllLocks(locks)
        .setUnvoted(noted(log).getUnvoted())
        .build();
  }

  /** The ranks at which a peer's stream is copied, highest first. */
  public static List<Rank> stages(Head head) {
    if (!head.hasRanks()) {
      return List.of(Rank.RANK_FIRM);
    }
    Ranks.Reach locked = head.getRanks().getLocked();
    return StreamEnd.confirmed(head).covers(new StreamEnd(locked.getLength(), locked.getMarkTime()))
        ? List.of(Rank.RANK_FIRM, Rank.RANK_TENTATIVE)
        : List.of(Rank.RANK_LOCKED, Rank.RANK_FIRM, Rank.RANK_TENTATIVE);
  }

  /** Comes before a tentative write, so that no crash can leave that looking firm. */
  static void endFirmPart(StreamLog log) {
    if (isPlain(log)) {
      save(log, ranks(log));
    }
  }

  /** Makes firm a prefix that the stream holds. */
  static void makeFirm(StreamLog log, Mark end) {
    if (!isPlain(log)) {
      promote(log, end, List.of());
    }
  }

  /** Locks a prefix that the stream holds. */
  public static void lock(StreamLog log, Mark end, long term) {
    Ranks.Reach.Builder reach = new Reach(end.seq(), end).wire();
    promote(log, end, List.of(Lock.newBuilder().setReach(reach).setTerm(term).build()));
  }

  /** Gives a prefix that was copied from a peer at this rank what the peer has of it. */
  public static void inherit(StreamLog log, Mark end, Rank rank, Ranks theirs) {
    if (rank != Rank.RANK_TENTATIVE) {
      Ranks taken = rank == Rank.RANK_LOCKED ? theirs : Locks.lapsed(theirs);
      promote(log, end, within(Locks.of(taken), end.seq(), end));
    }
  }

  private static void promote(StreamLog log, Mark end, List<Lock> locks) {
    Reach firm = reach(log, Rank.RANK_FIRM).atLeast(end.seq(), end);
    Ranks ranks = ranks(log, firm, locks);
    boolean plain =
        ranks.getLocksCount() == 0
            && !ranks.getUnvoted()
            && firm.extent().covers(StreamEnd.written(log));
    save(log, plain ? Ranks.getDefaultInstance() : ranks);
  }

  /** Whether what is unconfirmed and not locked is a mere copy, on which no vote rests. */
  public static boolean isUnvoted(StreamLog log) {
    return !isPlain(log) && noted(log).getUnvoted();
  }

  public static boolean hasNoVote(Head head) {
    return head.getRanks().getUnvoted() && Locks.unconfirmed(head).isEmpty();
  }

  /** As far as a vote of this node may rest on the stream. */
  static Reach voted(StreamLog log) {
    if (!isUnvoted(log)) {
      return reach(log, Rank.RANK_TENTATIVE);
    }
    return reachOf(ranks(log).getLocksList().stream(), log);
  }

  private static Reach reachOf(Stream<Lock> locks, StreamLog log) {
    return locks
        .map(lock -> within(lock.getReach(), log.length(), log.mark()))
        .reduce(
            new Reach(log.confirmed().length(), log.confirmed().mark()),
            (all, next) -> all.atLeast(next.length(), next.mark()));
  }

  public static void noteUnvoted(StreamLog log) {
    save(log, ranks(log).toBuilder().setUnvoted(true).build());
  }

  /** For a vote of its own, before the sync that it waits for, or one that it inherits. */
  public static void noteVote(StreamLog log) {
    if (isUnvoted(log)) {
      save(log, ranks(log).toBuilder().clearUnvoted().build());
      promote(log, Mark.NONE, List.of());
    }
  }

  /** Follows a withdrawal, so that what is written in its place does not inherit its rank. */
  static void trim(StreamLog log) {
    if (!isPlain(log) && !log.isPagedOut()) {
      save(log, ranks(log));
    }
  }

  /** On an old copy of a disk, a lock may have been overruled since, and a copy voted for. */
  public static void unlock(StreamLog log) {
    // One that is paged out has nothing unconfirmed to lock.
    if (log.isPagedOut() ? isUnvoted(log) : !isPlain(log)) {
      save(log, Locks.lapsed(ranks(log)).toBuilder().clearUnvoted().build());
    }
  }

  private static void save(StreamLog log, Ranks ranks) {
    ByteString note = ranks.toByteString();
    if (!note.equals(log.note())) {
      log.writeNote(note);
    }
  }

  private static Ranks noted(StreamLog log) {
    try {
      return Ranks.parseFrom(log.note());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(log.id() + " has a damaged note", e);
    }
  }
}
