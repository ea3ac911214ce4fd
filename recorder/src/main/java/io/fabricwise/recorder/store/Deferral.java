package io.fabricwise.recorder.store;

import io.fabricwise.model.Times;

/**
 * Whether the work that can wait for seconds leaves its cores to a burst of questions: merging the
 * index, sealing and archiving counts, and the scrub. That is for a fifth of the time at most, so
 * questions that never end starve nothing. Changes and packets are always sealed, since their tails
 * have no room to wait. See journal/decisions/recording-by-cause.md. Written by one thread, and
 * read by any.
 */
final class Deferral {
  static final long LONGEST = 6 * Times.SECOND;
  static final int RESTS_FOR_EACH_PART = 4;

  /** A burst has lulls, and what is begun in one runs on into the next wave. */
  static final long LINGERS = 300 * Times.MILLISECOND;

  private long savedMicros = LONGEST;
  private long lookedAt;
  private long wantedUntil;
  private volatile boolean on;

  Deferral(long nowMicros) {
    lookedAt = nowMicros;
    wantedUntil = nowMicros;
  }

  void onLook(boolean burst, long nowMicros) {
    long passed = nowMicros - lookedAt;
    lookedAt = nowMicros;
    savedMicros =
        Math.clamp(savedMicros + (on ? -passed : passed / RESTS_FOR_EACH_PART), -LINGERS, LONGEST);
    wantedUntil = burst ? nowMicros + LINGERS : wantedUntil;
    on = nowMicros < wantedUntil && savedMicros > (on ? 0 : LINGERS);
  }

  boolean isOn() {
    return on;
  }
}
