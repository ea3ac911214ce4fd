package io.fabricwise.agent;

import io.fabricwise.model.Times;

/**
 * When an agent's own thread sends changes. A round costs the recorders some twenty wake-ups,
 * however little it holds, and rounds that begin together share them. So all agents poll at the
 * same moments of cluster time, and a busy link sends at every second one. While rounds are slow it
 * sends at every fourth or eighth, so that busy recorders get less to do. See
 * journal/decisions/one-beat.md.
 */
final class Beat {
  /** Between two polls, in microseconds. A quiet link sends at the next. */
  static final long POLL_EVERY = 5 * Times.MILLISECOND;

  private static final long LEAST_PERIOD = 2 * POLL_EVERY;
  private static final long MOST_PERIOD = 8 * POLL_EVERY;

  /** A thread may wake a little before its time, by a clock that has been slewed meanwhile. */
  private static final long EARLY = POLL_EVERY / 10;

  private Beat() {}

  static long microsToNextPoll(long clusterTime) {
    return POLL_EVERY + EARLY - Math.floorMod(clusterTime + EARLY, POLL_EVERY);
  }

  /**
   * Whether a link leaves out this poll.
   *
   * @param sinceMicros since it last sent changes
   * @param roundMicros how long its replies take
   */
  static boolean rests(long clusterTime, long sinceMicros, long roundMicros) {
    long period = LEAST_PERIOD;
    // A stream has one batch in flight, so a busy one would leave out that beat anyway.
    while (period < MOST_PERIOD && roundMicros >= period * 3 / 2) {
      period *= 2;
    }
    return Math.floorMod(clusterTime + EARLY, period) >= POLL_EVERY && sinceMicros < period;
  }
}
