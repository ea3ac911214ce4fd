package io.fabricwise.agent;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * One wait for all that has been recorded. A gap takes further rounds: room to restate, then its
 * record, then the mark that waited.
 */
final class Flush {
  /** What a round has left for a later one. */
  enum Left {
    NOTHING,
    /** The mark behind a gap in counts or packets. New gaps may open for ever. */
    MARKS,
    /** Dropped changes, which are saved nowhere yet. */
    CHANGES
  }

  private final Function<Collection<BooleanSupplier>, Left> round;
  private final ArrayDeque<BooleanSupplier> awaited = new ArrayDeque<>();
  private int roundsLeft = 3;

  /** A round writes out what it can, and adds what to wait for. */
  Flush(Function<Collection<BooleanSupplier>, Left> round) {
    this.round = round;
  }

  boolean isDone() {
    while (isRoundOver() && roundsLeft > 0) {
      Left left = round.apply(awaited);
      if (left == Left.CHANGES) {
        return false;
      }
      roundsLeft = left == Left.NOTHING ? 0 : roundsLeft - 1;
    }
    return awaited.isEmpty();
  }

  private boolean isRoundOver() {
    while (!awaited.isEmpty() && awaited.element().getAsBoolean()) {
      awaited.remove();
    }
    return awaited.isEmpty();
  }
}
