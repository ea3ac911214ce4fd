package io.fabricwise.recorder.node;

import static io.fabricwise.model.Times.SECOND;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Whether a node that has started still uses up its cores. Under load, cold code and its compiler
 * do for some twenty seconds. Such a node keeps up only because two quicker ones make each quorum,
 * so stopping one of those makes writes and questions wait for it. For one thread.
 */
final class WarmUp {
  /** A neighbour's stop brings a node up to a third more work. */
  private static final double MOST_BUSY = 0.75;

  /** A node that is still busy then is short of cores, and waiting will not help. */
  private static final long LONGEST = 40 * SECOND;

  private static final long LEAST_SPAN = SECOND;

  private final LongSupplier monotonicMicros;
  private final LongSupplier cpuMicros;
  private final int cores;
  private final long startedAt;
  private long sampledAt;
  private long cpuThen;
  private boolean served;
  private boolean busy = true;

  WarmUp(LongSupplier monotonicMicros, LongSupplier cpuMicros, int cores) {
    this.monotonicMicros = monotonicMicros;
    this.cpuMicros = cpuMicros;
    this.cores = cores;
    startedAt = monotonicMicros.getAsLong();
  }

  static WarmUp ofThisProcess(LongSupplier monotonicMicros) {
    return new WarmUp(
        monotonicMicros,
        () ->
            ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos()
                / 1_000,
        Runtime.getRuntime().availableProcessors());
  }

  /** To be asked all through a start. Cores that are idle before it takes work show nothing. */
  boolean isOver(boolean serving) {
    long now = monotonicMicros.getAsLong();
    if (now - startedAt >= LONGEST) {
      return true;
    } else if (serving && (!served || now - sampledAt >= LEAST_SPAN)) {
      long cpu = cpuMicros.getAsLong();
      busy = !served || cpu - cpuThen > MOST_BUSY * cores * (now - sampledAt);
      served = true;
      sampledAt = now;
      cpuThen = cpu;
    }
    return !busy;
  }
}
