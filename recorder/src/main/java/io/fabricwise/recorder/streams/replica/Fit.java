package io.fabricwise.recorder.streams.replica;

import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.wire.Refusal;
import org.jspecify.annotations.Nullable;

/** What one replica makes of a batch. */
public sealed interface Fit {
  /** In place of a hash, from a replica that does not hold the batch. */
  long NO_VOTE = 0;

  /** In place of a hash that the store no longer has at hand. All confirmed prefixes are alike. */
  long INSIDE_CONFIRMED = 1;

  /** The stream now holds the batch, which ends at {@code mark.seq}. It may not be synced yet. */
  record Held(StreamLog log, Mark mark, long hash, boolean alreadyConfirmed) implements Fit {}

  /** The batch says nothing, of a stream that does not exist. */
  record Empty() implements Fit {}

  /** What the batch overlaps is damaged here, so the other replicas must decide. */
  record Unreadable() implements Fit {}

  /** The stream would be one more than this node can hold. */
  record Full(long streams) implements Fit {}

  /** The entries from {@code nextSeq} up to the batch's first are missing here. */
  record Hole(long nextSeq) implements Fit {}

  /** The replica holds another entry at {@code seq}, or, for 0, another beginning. */
  record Differs(long seq, boolean certain, Clash clash) implements Fit {}

  /**
   * The batch contradicts a time or a mark.
   *
   * @param certain what it contradicts is confirmed
   * @param latestMark if its own mark is at fault, the latest that would not be
   */
  record Refused(Refusal refusal, boolean certain, long latestMark, @Nullable Clash clash)
      implements Fit {}

  /**
   * Two parts that contradict each other, one of a stream held here and one of the batch's stream.
   * Each is an entry, a mark, or with neither the stream's beginning.
   */
  record Clash(StreamLog log, StreamEnd held, StreamEnd offered) {}

  /** What rules the batch out, if that is known and not confirmed. */
  default @Nullable Clash openClash() {
    return switch (this) {
      case Differs differs -> differs.certain() ? null : differs.clash();
      case Refused refused -> refused.certain() ? null : refused.clash();
      case Held _, Empty _, Unreadable _, Full _, Hole _ -> null;
    };
  }
}
