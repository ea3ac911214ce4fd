package io.fabricwise.recorder.streams.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.store.StreamLog.Confirmed;
import io.fabricwise.wire.peer.Head;
import io.fabricwise.wire.peer.Rank;
import io.fabricwise.wire.peer.Ranks;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * How far a stream is firm and how far locked, kept in its note. Only firm votes confirm, so after
 * a lost disk the survivors' ranks say which of two rivals may have won.
 *
 * <p>What the holder of a claim writes is firm at once, and needs no note. What anyone else writes
 * is tentative, until a second round locks it.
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
    Mark mark =
        new Mark(
            Math.min(noted.getMarkSeq(), log.mark().seq()),
            Math.min(noted.getMarkTime(), log.mark().time()));
    return new Reach(Math.min(noted.getLength(), log.length()), mark)
        .atLeast(confirmed.length(), confirmed.mark());
  }

  public static boolean isFirm(StreamLog log, Mark end) {
    return isPlain(log)
        || reach(log, Rank.RANK_FIRM).extent().covers(new StreamEnd(end.seq(), end.time()));
  }

  static Ranks.Builder ranks(StreamLog log) {
    return wire(reach(log, Rank.RANK_FIRM), reach(log, Rank.RANK_LOCKED));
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

  /** Raises the rank of a prefix that the stream holds. */
  public static void promote(StreamLog log, Rank rank, Mark end) {
    if (rank == Rank.RANK_TENTATIVE || (rank == Rank.RANK_FIRM && isPlain(log))) {
      return;
    }
    Reach firm = reach(log, Rank.RANK_FIRM).atLeast(end.seq(), end);
    Reach locked = reach(log, Rank.RANK_LOCKED);
    if (rank == Rank.RANK_LOCKED) {
      save(log, wire(firm, locked.atLeast(end.seq(), end)));
    } else if (firm.extent().covers(StreamEnd.written(log))
        && StreamEnd.confirmed(log).covers(locked.extent())) {
      log.writeNote(ByteString.EMPTY);
    } else {
      save(log, wire(firm, locked));
    }
  }

  /** Follows a withdrawal, so that what is written in its place does not inherit its rank. */
  static void trim(StreamLog log) {
    if (!isPlain(log)) {
      save(log, ranks(log));
    }
  }

  /** A lock on an old copy of a disk may have been lost, and overruled, since. */
  public static void unlock(StreamLog log) {
    if (!isPlain(log) && !StreamEnd.confirmed(log).covers(reach(log, Rank.RANK_LOCKED).extent())) {
      save(log, ranks(log).clearLocked());
    }
  }

  private static Ranks.Builder wire(Reach firm, Reach locked) {
    return Ranks.newBuilder().setFirm(firm.wire()).setLocked(locked.wire());
  }

  private static void save(StreamLog log, Ranks.Builder ranks) {
    ByteString note = ranks.build().toByteString();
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
