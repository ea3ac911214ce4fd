package io.fabricwise.diagnosis.incidents;

import io.fabricwise.model.Times;

/**
 * How many switches' changes the lists of the present may still look into, to show that a wide
 * incident has no further cause. Its row does not wait for that, and neither may the next fault's.
 * Not thread-safe.
 */
final class Ration {
  /** Those of ten racks that are withdrawn from 6,000 switches. */
  private static final long MOST = 120_000;

  private static final long PER_SECOND = 10_000;

  private final long most;
  private long left;
  private long time;

  private Ration(long most) {
    this.most = most;
    left = most;
  }

  static Ration ofPagers() {
    return new Ration(MOST);
  }

  static Ration unlimited() {
    return new Ration(Long.MAX_VALUE / 2);
  }

  void refill(long now) {
    long seconds = (now - time) / Times.SECOND;
    if (seconds > 0) {
      left = Math.min(most, left + seconds * PER_SECOND);
      time += seconds * Times.SECOND;
    }
  }

  /** It may be overdrawn once, so that any amount is given in the end. */
  boolean take(int changes) {
    boolean isGiven = changes == 0 || hasSome();
    left -= isGiven ? changes : 0;
    return isGiven;
  }

  boolean hasSome() {
    return left > 0;
  }

  /** Whether there is enough to repeat work as well. */
  boolean isAmple() {
    return left > MOST / 2;
  }
}
