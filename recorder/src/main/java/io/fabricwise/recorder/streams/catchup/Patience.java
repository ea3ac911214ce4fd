package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.SECOND;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;

/**
 * How long to wait for a peer's reply before asking again. One silence may be a lost message, which
 * calls for haste. More of them, or a reply that comes after it was given up, show a slow link,
 * which haste clogs.
 */
final class Patience {
  private static final long LONGEST = 16 * SECOND;

  private final Queue<Long> givenUp = EvictingQueue.create(128);
  private final long least;
  private long timeout;
  private int silences;

  Patience(long least) {
    this.least = least;
    timeout = least;
  }

  long timeout() {
    return timeout;
  }

  void giveUp(long requestId) {
    givenUp.add(requestId);
    if (++silences > 1) {
      lengthen();
    }
  }

  /** For a reply that nothing waits for. Says whether it was late, and if so waits longer. */
  boolean isLate(long requestId) {
    boolean late = givenUp.remove(requestId);
    if (late) {
      lengthen();
    }
    return late;
  }

  private void lengthen() {
    timeout = Math.min(2 * timeout, LONGEST);
  }

  void onReply(long roundTrip) {
    silences = 0;
    timeout = Math.clamp(4 * roundTrip, least, timeout);
  }

  /** What was sent to a peer that is down is lost, however slow the link was. */
  void reset() {
    silences = 0;
    timeout = least;
  }
}
