package io.fabricwise.model;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;

import org.jspecify.annotations.Nullable;

/**
 * How long some exchange takes when nothing is overloaded. Times are in microseconds.
 *
 * <p>That is the quickest so far, until the way itself gets longer, as on a backup line. Slow
 * exchanges alone do not show that, or lasting overload would become the baseline. It takes
 * <em>echoes</em>: round trips over the same way that wait for no work. The baseline rises only as
 * far as every exchange and every echo has for a while. It falls at once.
 */
public final class Baseline {
  private static final long RISES_AFTER = 3 * SECOND;

  /** Less is jitter, and nothing gives way to it. */
  private static final long LEAST_RISE = 20 * MILLISECOND;

  private long quickest = Long.MAX_VALUE;
  private long quickestEcho = Long.MAX_VALUE;
  private long micros = Long.MAX_VALUE;
  private @Nullable Rise rise;

  /** A time in which nothing has come near the baseline. */
  private static final class Rise {
    long least = Long.MAX_VALUE;
    long beganAt;
    long echoedAt;
    boolean hasExchange;
  }

  /** The highest long before the first exchange. */
  public long micros() {
    return micros;
  }

  /** How much of it is put down to a way that has got longer. */
  public long lengthening() {
    return micros - quickest;
  }

  /** Returns how much longer than the baseline it took. */
  public long onExchange(long took) {
    quickest = Math.min(quickest, took);
    boundBy(took);
    if (rise != null) {
      rise.hasExchange = true;
    }
    return took - micros;
  }

  public void onEcho(long took, long now) {
    quickestEcho = Math.min(quickestEcho, took);
    if (quickest == Long.MAX_VALUE) {
      return;
    }
    // An exchange that was quicker than any echo did not go this way.
    long unloaded = took + (quickest >= quickestEcho ? quickest - quickestEcho : quickest);
    if (rise == null || now - rise.echoedAt > RISES_AFTER) {
      rise = new Rise();
      rise.beganAt = now;
    }
    rise.echoedAt = now;
    boundBy(Math.max(quickest, unloaded));
    if (rise != null && rise.hasExchange && now - rise.beganAt >= RISES_AFTER) {
      micros = rise.least;
      rise = null;
    }
  }

  private void boundBy(long possible) {
    micros = Math.min(micros, possible);
    if (possible - micros < LEAST_RISE) {
      rise = null;
    } else if (rise != null) {
      rise.least = Math.min(rise.least, possible);
    }
  }
}
