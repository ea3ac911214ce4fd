package io.fabricwise.recorder.api.admission;

import static io.fabricwise.model.Times.MILLISECOND;

/**
 * How many questions the cores have room for. A thread that wakes finds a core at once while one is
 * idle, and otherwise waits as recording's threads do. That holds under any quota, and whatever
 * else shares the machine. Written by one thread, and read by any.
 */
final class SpareCores {
  static final long WAKE_EVERY = 5 * MILLISECOND;

  /** Timers are a tenth of this late on an idle machine. */
  private static final long LATE = MILLISECOND;

  private static final int WAKES_IN_A_STEP = 20;
  private static final int MOST_LATE = WAKES_IN_A_STEP / 4;

  private final int most;
  private int wakes;
  private int late;
  private volatile int questions;

  SpareCores(int most) {
    this.most = most;
    questions = most;
  }

  void onWake(long lateMicros, int running) {
    late += lateMicros > LATE ? 1 : 0;
    if (++wakes == WAKES_IN_A_STEP) {
      int before = questions;
      if (late <= MOST_LATE) {
        questions = Math.min(most, before + 1);
      } else if (running > 0) {
        questions = Math.max(1, Math.min(before, running) * 3 / 4);
      }
      wakes = 0;
      late = 0;
    }
  }

  int questions() {
    return questions;
  }
}
