package io.fabricwise.agent;

import static io.fabricwise.model.Checks.check;
import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;

/** The times and sizes by which lanes send. Times are in microseconds. */
final class SendLimits {
  static final int FRAME_BYTES = 512 << 10;

  /** A stream has one batch in flight, so on a slow round its changes go in more than a frame's. */
  static final int STREAM_BYTES_A_MICROSECOND = 16;

  // What a lane may have unanswered on one link.
  static final int LEAST_WINDOW_BYTES = 16 << 10;
  static final int LEAST_WINDOW_OF_A_STREAM = 512;
  static final int LEAST_WINDOW_OF_CHANGES = 2 << 10;
  static final int IDLE_WINDOW_BYTES = 256 << 10;
  static final int MOST_WINDOW_BYTES = 4 << 20;

  /**
   * The longest that a node may have a link wait between frames. Marks are then this much older.
   */
  static final long MOST_SPACING = 250 * MILLISECOND;

  // A frame with this much costs a node little beside what it holds, and so waits for no spacing.
  static final int FULL_FRAME_ENTRIES = 64;
  static final int FULL_FRAME_BYTES = 128 << 10;

  /** A stream that keeps being refused sends only this much, until some of it is taken. */
  static final int PROBE_BYTES = 1 << 10;

  /** Larger batches than this are rationed when they are sent again. */
  static final int LARGE_BATCH_BYTES = 4 << 10;

  /** The longest that a frame waits before another node is tried. */
  static final long MOST_PATIENCE = 2 * SECOND;

  static final long GIVE_UP_AFTER = 10 * SECOND;

  /** A link's last round says nothing of the next after this long. */
  static final long ROUND_STALE_AFTER = 2 * SECOND;

  // How much longer than the way their frames may take. In a queue that both share, packets yield.
  static final long MOST_QUEUE_OF_PACKETS = 250 * MILLISECOND;
  static final long MOST_QUEUE_OF_COUNTS = 400 * MILLISECOND;
  static final long MOST_QUEUE_OF_CHANGES = 600 * MILLISECOND;

  /** Of a reply that is slow however little is sent, no more is put down to the way. */
  static final long LONGEST_WAY = SECOND;

  /** Slow replies that end sooner were held up by a pause. */
  static final long QUEUE_STANDS_AFTER = SECOND;

  /** Counts and packets wait in memory for this long, so a cold start or a burst costs none. */
  static final long SHED_AFTER = 10 * SECOND;

  static {
    check(PROBE_BYTES < LARGE_BATCH_BYTES, "a probe must not wait for a ration");
    check(
        LEAST_WINDOW_BYTES < IDLE_WINDOW_BYTES && IDLE_WINDOW_BYTES < MOST_WINDOW_BYTES,
        "windows are in order");
    check(FRAME_BYTES <= MOST_WINDOW_BYTES, "a frame fits a window");
    check(MOST_SPACING < ROUND_STALE_AFTER / 2, "a spaced link's rounds stay known");
    check(MOST_PATIENCE < GIVE_UP_AFTER, "another node is tried before a frame is given up");
    check(MOST_QUEUE_OF_PACKETS < MOST_QUEUE_OF_COUNTS, "packets give way before counts");
    check(MOST_QUEUE_OF_COUNTS < MOST_QUEUE_OF_CHANGES, "counts give way before changes");
    check(LONGEST_WAY + MOST_QUEUE_OF_CHANGES < MOST_PATIENCE, "no queue has a frame sent twice");
    check(QUEUE_STANDS_AFTER < SHED_AFTER, "a burst must not pass for overload");
  }

  private SendLimits() {}
}
