package io.fabricwise.experiments.load;

import java.util.Locale;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Measured waits. Any thread may add one. */
public final class Waits {
  private final Histogram nanos = new ConcurrentHistogram(3);

  public void since(long beganNanos) {
    nanos.recordValue(Math.max(0, System.nanoTime() - beganNanos));
  }

  public long count() {
    return nanos.getTotalCount();
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "n %d, p50 %.1f ms, p99 %.1f ms, worst %.1f ms",
        count(),
        nanos.getValueAtPercentile(50) / 1e6,
        nanos.getValueAtPercentile(99) / 1e6,
        nanos.getMaxValue() / 1e6);
  }
}
