package io.fabricwise.recorder.api.admission;

import static io.fabricwise.model.Times.MILLISECOND;

import io.fabricwise.recorder.streams.Clocks;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Whether the machine has a core to spare. A thread that wakes is put on an idle core if there is
 * one. If it then offers that core to others and none takes it, there was. That holds whatever else
 * shares the machine. Full cores alone do no harm, so they count only once changes feel it. Written
 * by one thread, and read by any.
 */
final class SpareCores {
  private static final long LOOK_EVERY = 5 * MILLISECOND;

  /** Several times what a timer is late by on an idle machine. */
  private static final long PROMPT = 300;

  /** About what an acknowledgement takes on a quiet cluster. */
  private static final long HARMLESS_DELAY = 20 * MILLISECOND;

  private static final int LOOKS_IN_A_STEP = 20;
  private static final int MOST_CROWDED = LOOKS_IN_A_STEP / 2;

  /** One quiet step, as while another process collects its garbage, would let a whole queue in. */
  private static final int STEPS_IT_STAYS_FULL = 10;

  private int looks;
  private int crowded;
  private volatile int fullForSteps;

  /** Takes {@link #LOOK_EVERY}, and says whether every core was taken. */
  @SuppressWarnings("ThreadPriorityCheck") // It measures the scheduler, and relies on nothing.
  static boolean look() {
    long due = Clocks.SYSTEM.monotonic() + LOOK_EVERY;
    LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(LOOK_EVERY));
    // A scheduler lets a thread that has slept go first, so its waking alone shows little.
    Thread.yield();
    return Clocks.SYSTEM.monotonic() - due > PROMPT;
  }

  void onLook(boolean allTaken, long delayMicros) {
    crowded += allTaken ? 1 : 0;
    if (++looks < LOOKS_IN_A_STEP) {
      return;
    }
    boolean full = crowded > MOST_CROWDED && delayMicros > HARMLESS_DELAY;
    fullForSteps = full ? STEPS_IT_STAYS_FULL : Math.max(0, fullForSteps - 1);
    looks = 0;
    crowded = 0;
  }

  /** Whether every core has just been taken, and changes felt it. */
  boolean areAllTaken() {
    return fullForSteps > 0;
  }
}
