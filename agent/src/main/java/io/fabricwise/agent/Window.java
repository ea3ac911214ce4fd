package io.fabricwise.agent;

import io.fabricwise.model.Times;

/**
 * How much a lane may have unanswered on one link. On a slow network a full window would outlast
 * every time limit, and be sent again for ever. Confined to its lane.
 */
final class Window {

  private static final long PROMPT = 500 * Times.MILLISECOND;

  /** How long a whole window may take to cross. */
  static final long CROSSING = 2 * Times.SECOND;

  private long bytes = SendLimits.MOST_WINDOW_BYTES;
  private long answeredBytes;
  private long shrunkAt = Long.MIN_VALUE;

  int bytes() {
    return (int) bytes;
  }

  /** All that has been answered so far, on any link. */
  long answeredBytes() {
    return answeredBytes;
  }

  /** The extra time that this much deserves. One entry cannot be cut, however large it is. */
  long allowanceFor(long unansweredBytes) {
    return CROSSING * unansweredBytes / bytes;
  }

  void onAnswered(Link.Flight flight, long ticks) {
    answeredBytes += flight.bytes;
    long took = ticks - flight.sentAt;
    if (took < CROSSING) {
      bytes =
          Math.min(SendLimits.MOST_WINDOW_BYTES, bytes + flight.bytes / (took < PROMPT ? 1 : 8));
    }
  }

  /** It has had no reply in time. If as much got through elsewhere, its node is to blame. */
  void onLost(Link.Flight flight, long ticks) {
    if (flight.sentAt >= shrunkAt && answeredBytes - flight.answeredBefore < flight.bytes) {
      shrunkAt = ticks;
      bytes = Math.max(SendLimits.LEAST_WINDOW_BYTES, Math.min(bytes, flight.bytes) / 4);
    }
  }
}
