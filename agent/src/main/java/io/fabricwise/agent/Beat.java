package io.fabricwise.agent;

import io.fabricwise.model.Times;

/**
 * When an agent's own thread sends changes. A round costs the recorders some twenty wake-ups,
 * however little it holds, and rounds that begin together share them. So all agents poll at the
 * same moments of cluster time, and a busy link sends at every second one. See
 * journal/decisions/one-beat.md.
 */
final class Beat {
  /** Between two polls, in microseconds. A quiet link sends at the next. */
  static final long POLL_EVERY = 5 * Times.MILLISECOND;

  private static final long PERIOD = 2 * POLL_EVERY;

  /** A thread may wake a little before its time, by a clock that has been slewed meanwhile. */
  private static final long EARLY = POLL_EVERY / 10;

  private Beat() {}

  static long microsToNextPoll(long clusterTime) {
    return POLL_EVERY + EARLY - Math.floorMod(clusterTime + EARLY, POLL_EVERY);
  }

  /** Whether a link that sent changes at the last poll, so long ago, leaves this one out. */
  static boolean rests(long clusterTime, long sinceMicros) {
    return Math.floorMod(clusterTime + EARLY, PERIOD) >= POLL_EVERY && sinceMicros < PERIOD;
  }
}
