package io.fabricwise.recorder.upkeep;

import io.fabricwise.model.Times;
import io.fabricwise.recorder.access.Revocations;
import java.util.concurrent.TimeUnit;

/** How long changes are kept, and so how long the leader rests between two sweeps. */
record SweepPace(long ageMicros, long stayMicros) {
  SweepPace longest(SweepPace other) {
    return new SweepPace(
        Math.max(ageMicros, other.ageMicros), Math.max(stayMicros, other.stayMicros));
  }

  long leastRestMicros() {
    return Math.max(Times.SECOND, stayMicros / 8);
  }

  /**
   * How long a node must have been away: its longest lease, unless that would cost several sweeps.
   */
  long absenceMicros() {
    return Math.min(TimeUnit.MICROSECONDS.convert(Revocations.ADMINS_LEASE), stayMicros / 8);
  }

  /**
   * A mark reads the whole window, so it gets a third of the time at most. But all that comes
   * during a rest lengthens the next mark and sweep, and so the next rest. So that this cannot run
   * away, no rest stretches a round beyond the age.
   */
  long restMicros(long markMicros, long tookMicros) {
    return Math.max(leastRestMicros(), Math.min(2 * markMicros, ageMicros - tookMicros));
  }
}
