package io.fabricwise.diagnosis.memory;

import java.util.function.Supplier;

/**
 * Counts the costly steps of one question that no read shows. Unlike times, these counts are the
 * same on every machine. Confined to the question's thread.
 */
public final class Effort {
  private static final ScopedValue<Effort> CURRENT = ScopedValue.newInstance();

  private int replays;
  private int restarts;

  public <T> T of(Supplier<T> question) {
    return ScopedValue.where(CURRENT, this).call(question::get);
  }

  /** The states that were derived as if some changes had never happened. */
  public int replays() {
    return replays;
  }

  /** How often the question, its search for loss or its search for causes began again. */
  public int restarts() {
    return restarts;
  }

  public static void replayed() {
    if (CURRENT.isBound()) {
      CURRENT.get().replays++;
    }
  }

  public static void restarted() {
    if (CURRENT.isBound()) {
      CURRENT.get().restarts++;
    }
  }
}
