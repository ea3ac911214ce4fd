package io.fabricwise.model;

import static io.fabricwise.model.Times.MILLISECOND;

/**
 * What a node holds back for state changes when it cannot do everything, first to last. The measure
 * is the <em>delay</em>, which is how much longer than their {@link Baseline} the rounds of state
 * changes take. See journal/decisions/overload.md. Agents go by their own queues instead.
 */
public enum Priority {
  /** Exports, backups, listings, and the copying of packets to a node that missed them. */
  BULK(60 * MILLISECOND),
  /** Copies of packets that are needed, and of state that is not. */
  PACKETS(120 * MILLISECOND),
  /** Copies of state that is needed. */
  COUNTS(250 * MILLISECOND),
  /** They give way to a full queue, and never to a delay alone. */
  QUESTIONS(Long.MAX_VALUE);

  /** Steep, so that each has given up nearly all before the next gives up anything. */
  private static final long HALVED_EVERY = 20 * MILLISECOND;

  private final long givesWayFrom;

  Priority(long givesWayFrom) {
    this.givesWayFrom = givesWayFrom;
  }

  public boolean givesWayAt(long delayMicros) {
    return delayMicros > givesWayFrom;
  }

  /** What is left at this delay of an allowance, such as bytes in flight or questions at once. */
  public int allowance(int least, int most, long delayMicros) {
    double halvings = (double) Math.max(0, delayMicros - givesWayFrom) / HALVED_EVERY;
    return (int) Math.max(least, most * Math.pow(0.5, halvings));
  }
}
