package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.MINUTE;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;

/**
 * How long to wait for a peer's reply before asking again. Silence may be a lost message, which
 * calls for haste. A reply that comes after it was given up shows a slow link, which haste clogs.
 */
final class Patience {
  private static final long LONGEST = MINUTE;

  private final Queue<Long> givenUp = EvictingQueue.create(128);
  private final long least;
  private long timeout;

  Patience(long least) {
    this.least = least;
    timeout = least;
  }

  long timeout() {
    return timeout;
  }

  void giveUp(long requestId) {
    givenUp.add(requestId);
  }

  /** For a reply that nothing waits for. Says whether it was late, and if so waits longer. */
  boolean isLate(long requestId) {
    boolean late = givenUp.remove(requestId);
    timeout = late ? Math.min(2 * timeout, LONGEST) : timeout;
    return late;
  }

  void onReply(long roundTrip) {
    timeout = Math.clamp(4 * roundTrip, least, timeout);
  }

  /** What was sent to a peer that is down is lost, however slow the link was. */
  void reset() {
    timeout = least;
  }
}
