package io.fabricwise.agent;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/**
 * Estimates the CPU time that callers' threads spend inside the agent. Reading a thread's CPU clock
 * costs as much as a call does, so only a random sample of the calls is timed.
 */
final class CallMeter {
  private static final int ONE_IN = 256;
  private static final long UNTIMED = -1;

  /** A program that makes few calls never pays for loading the management classes. */
  private static final class Clock {
    static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  }

  private final LongAdder sampledNanos = new LongAdder();

  /** Returns what to give to {@link #end}, on the same thread. */
  long begin() {
    if (ThreadLocalRandom.current().nextInt(ONE_IN) != 0) {
      return UNTIMED;
    }
    // The first reading warms the clock's code, and the next two show what one reading costs.
    read();
    long before = read();
    long now = read();
    return now + (now - before);
  }

  void end(long begun) {
    if (begun != UNTIMED) {
      sampledNanos.add(read() - begun);
    }
  }

  private static long read() {
    return Clock.THREADS.getCurrentThreadCpuTime();
  }

  long nanos() {
    return Math.max(0, ONE_IN * sampledNanos.sum());
  }
}
