package io.fabricwise.recorder.query;

import io.fabricwise.model.Times;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Read;

/** Decides from a result's coverage whether another replica could know more. */
final class Doubt {
  /** An idle agent's newest mark can be this old, so no other replica would have a newer one. */
  private static final long MARK_AGE_MICROS = 600 * Times.MILLISECOND;

  private Doubt() {}

  static boolean settles(Coverage coverage, Read<?> read, long now) {
    return isKnown(coverage, read.since(), Math.min(read.until(), now - MARK_AGE_MICROS));
  }

  /** Whether the replica holds all of a span that has not expired. */
  static boolean isKnown(Coverage coverage, long since, long until) {
    // A replica that was away for the whole of an earlier incarnation shows no sign of it.
    return coverage.unknownDuring(Math.max(since, coverage.expiredBefore()), until).isEmpty()
        && (since >= coverage.began() || coverage.lives().getFirst().incarnation() == 1);
  }
}
