package io.fabricwise.recorder.streams.member;

import static io.fabricwise.model.Times.SECOND;

import java.util.function.LongSupplier;

/** When this run of the node began, in cluster time. */
final class RunStart {
  /** Until cluster time is known. */
  private static final long UNDATED = Long.MAX_VALUE;

  /** A record may be dated this far ahead of the moment at which it is saved. */
  private static final long AHEAD = SECOND;

  private final LongSupplier clusterTime;
  private long startedBefore = UNDATED;

  RunStart(LongSupplier clusterTime) {
    this.clusterTime = clusterTime;
  }

  /** All that was acknowledged before this run of the node is dated before this. */
  long startedBefore() {
    date();
    return startedBefore;
  }

  /** Has an effect once, as soon as cluster time is known. */
  void date() {
    long now = clusterTime.getAsLong();
    if (startedBefore == UNDATED && now != 0) {
      startedBefore = now + AHEAD;
    }
  }

  /**
   * Counts as a start, at the time that this node's clock would have reached. One freeze may be
   * found in pieces before that clock is put right, so they add up.
   */
  void noteFreeze(long micros) {
    date();
    if (startedBefore != UNDATED) {
      startedBefore = Math.max(startedBefore, clusterTime.getAsLong() + AHEAD) + micros;
    }
  }
}
