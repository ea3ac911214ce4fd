package io.fabricwise.recorder.rehearsal;

import io.fabricwise.recorder.streams.Clocks;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A wall clock that is wrong on purpose, for scenarios that rehearse one. It is off by the property
 * {@code fabricwise.clock.offsetMicros}, and by {@code fabricwise.clock.stepMicros} more once the
 * file {@code fabricwise.clock.stepFile} exists. Without them it is the system's.
 *
 * <p>They let a scenario try a wrong clock without changing the machine's. They are off because the
 * clock is then wrong. Set them only for rehearsals and tests. The gain was not measured. See
 * journal/decisions/one-nodes-view.md.
 */
public record RehearsalClocks(long offset, long step, @Nullable Path stepFile) implements Clocks {
  public static RehearsalClocks fromProperties() {
    String stepFile = System.getProperty("fabricwise.clock.stepFile");
    return new RehearsalClocks(
        Long.getLong("fabricwise.clock.offsetMicros", 0),
        Long.getLong("fabricwise.clock.stepMicros", 0),
        stepFile == null ? null : Path.of(stepFile));
  }

  @Override
  public long monotonic() {
    return SYSTEM.monotonic();
  }

  @Override
  public long wall() {
    return SYSTEM.wall() + offset + (stepFile != null && Files.exists(stepFile) ? step : 0);
  }
}
