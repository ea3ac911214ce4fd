package io.fabricwise.recorder.store.index;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How long one stream's merges and live sets are put off once they are due: until selects have done
 * as much work for want of one as it costs, or else for a time that differs from stream to stream.
 * A fabric's switches record at about one rate, so theirs all fall due together, and most are
 * seldom read. Safe for many threads.
 */
final class IndexDemand {
  private static final int ROWS_READ_FOR_A_LIVE_SET = 512;
  private static final int RUNS_SEARCHED_FOR_A_MERGE = 512;
  private static final int STAGGERS = 2 * RunId.FAN_IN;

  private final int stagger;
  final AtomicLong replacedRowsRead = new AtomicLong();
  final AtomicLong runsSearched = new AtomicLong();

  IndexDemand(int stream) {
    stagger = Math.floorMod(HashCommon.mix(stream), STAGGERS);
  }

  /** For a live set that fell due so many rows after the last: one to two times as many. */
  long rowsPutOff(long wait) {
    return replacedRowsRead.get() >= ROWS_READ_FOR_A_LIVE_SET
        ? 0
        : wait + wait * stagger / STAGGERS;
  }

  /** Beyond those that make a merge. */
  int runsPutOff() {
    return runsSearched.get() >= RUNS_SEARCHED_FOR_A_MERGE ? 0 : stagger;
  }
}
