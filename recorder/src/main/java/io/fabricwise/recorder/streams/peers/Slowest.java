package io.fabricwise.recorder.streams.peers;

import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.recorder.streams.Timeouts;

/** The longest that something has lately taken. It halves each second that nothing is as slow. */
final class Slowest {
  private long spellEndsAt = Long.MIN_VALUE;
  private long inSpell;
  private long before;

  void note(long micros) {
    inSpell = Math.max(inSpell, micros);
  }

  void tick(long now) {
    if (now >= spellEndsAt) {
      spellEndsAt = now + SECOND;
      before = Math.max(inSpell, before / 2);
      inSpell = 0;
    }
  }

  /** A timeout that is {@code least} while things are quick. */
  long patience(long least) {
    return Math.clamp(2 * Math.max(inSpell, before), least, Timeouts.MOST_PATIENCE);
  }
}
