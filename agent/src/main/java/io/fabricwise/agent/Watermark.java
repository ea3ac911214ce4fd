package io.fabricwise.agent;

import java.util.function.LongSupplier;

/** The program's {@link AgentOptions#countsWatermark}. While that throws, its last value stands. */
final class Watermark {
  private final LongSupplier source;
  private volatile long last;
  private volatile boolean failing;

  Watermark(LongSupplier source) {
    this.source = source;
  }

  long read() {
    try {
      last = Math.max(0, source.getAsLong());
      failing = false;
    } catch (Throwable failure) {
      if (!failing) {
        Log.error(
            "The countsWatermark threw. The marks of counts and packets wait until it answers",
            failure);
      }
      failing = true;
    }
    return last;
  }
}
