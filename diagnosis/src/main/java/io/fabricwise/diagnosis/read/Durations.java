package io.fabricwise.diagnosis.read;

import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Lagging;

/**
 * Every duration in diagnosis. They decide what is worth reporting, and never who is blamed: that
 * follows from what each record had seen.
 */
public final class Durations {
  /** Loss to a failure that takes longer than this to route around is a spell. */
  public static final long TRANSIENT = 5 * Times.SECOND;

  /**
   * How far behind a device may be without counting as lagging. A window ends up to this much
   * earlier for it, and a switch may fall silent this long before it is recorded as down.
   */
  public static final long PULL_BACK = Lagging.AFTER_MICROS;

  /**
   * How far a question's end goes back. Its asker is promised {@link #PULL_BACK}, and counts that
   * on another clock.
   */
  public static final long END_PULLED_BACK = PULL_BACK - 50 * Times.MILLISECOND;

  /** The most that two devices' clocks are taken to differ by, where no record shows more. */
  public static final long CLOCK_SKEW = PULL_BACK;

  /**
   * A line that is saved later than this after a loss began may have been written because of it.
   */
  public static final long PROMPT_SAVE = 10 * Times.SECOND;

  /** A writer that has not said {@code restated} this long after a restart is taken never to. */
  public static final long RESTATING = Times.MINUTE;

  public static final long DEFAULT_WINDOW = 15 * Times.MINUTE;

  /** The share of packets that may vanish without it being a spell. */
  public static final double SILENT_FLOOR = 0.001;

  /** The floor is higher where the tables change: by this much of the traffic that they lose. */
  public static final long SILENT_FLOOR_AT_A_CHANGE = 50 * Times.MILLISECOND;

  private Durations() {}
}
