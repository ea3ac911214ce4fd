package io.fabricwise.diagnosis.read;

import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Reason;

/**
 * How early a device or a tuple may have come to be. Its first record is its beginning only if no
 * gap lies before that, as one does for a device that a restored backup lacked.
 */
public final class Beginnings {
  private Beginnings() {}

  /** From when a device may have been recording, or {@code Long.MAX_VALUE} if it never has. */
  public static long ofDevice(Coverage coverage) {
    return coverage.lives().isEmpty() ? Long.MAX_VALUE : gapBefore(coverage, coverage.began());
  }

  /** Whether a gap reaches up to a device's first record. */
  public static boolean isLost(Coverage coverage) {
    return ofDevice(coverage) < coverage.began();
  }

  /** The first moment from {@code since} on at which a device may have been recording. */
  public static long firstFrom(Coverage coverage, long since) {
    return Math.max(since, firstGap(coverage, since, coverage.began()));
  }

  /** From when a device may have held a tuple that it first recorded at this time. */
  public static long ofTuple(Coverage coverage, long time) {
    long restart =
        coverage.lives().stream()
            .filter(life -> life.began() <= time && time - life.began() < Durations.RESTATING)
            .filter(coverage::beganUnannounced)
            .mapToLong(Coverage.Life::began)
            .reduce(time, Math::min);
    return gapBefore(coverage, restart);
  }

  /** The first moment of {@code [from, to)} that lies in a gap, or {@code to}. */
  static long firstGap(Coverage coverage, long from, long to) {
    return coverage.holes().stream()
        .filter(hole -> hole.reason() == Reason.GAP && from < hole.to())
        .mapToLong(hole -> Math.max(from, hole.from()))
        .reduce(to, Math::min);
  }

  /** The start of the adjoining gaps that reach up to a time, or that time. */
  private static long gapBefore(Coverage coverage, long time) {
    long start = time;
    for (Coverage.Hole hole : coverage.holes().reversed()) {
      if (hole.reason() == Reason.GAP && hole.from() < start && start <= hole.to()) {
        start = hole.from();
      }
    }
    return start;
  }
}
