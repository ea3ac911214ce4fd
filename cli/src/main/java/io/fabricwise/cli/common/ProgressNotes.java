package io.fabricwise.cli.common;

import java.time.Duration;
import java.util.function.Supplier;

/** Tells standard error how a long command is doing. A short one says nothing. */
public final class ProgressNotes {
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(2);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);

  private long pauseNanos = FIRST_PAUSE.toNanos();
  private long notedAtNanos = System.nanoTime();

  public synchronized void note(Supplier<String> line) {
    if (System.nanoTime() - notedAtNanos >= pauseNanos) {
      notedAtNanos = System.nanoTime();
      pauseNanos = Math.min(pauseNanos * 3 / 2, LONGEST_PAUSE.toNanos());
      Output.note(line.get());
    }
  }

  public void percent(String doing, long done, long total) {
    note(() -> doing + ": " + 100 * done / Math.max(1, total) + "%");
  }
}
