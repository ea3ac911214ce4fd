package io.fabricwise.recorder.api;

import com.google.common.cache.CacheBuilder;
import com.google.common.math.LongMath;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.recorder.streams.Clocks;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Nodes that were frozen together have no sign of it but that their askers' clocks are ahead. Those
 * may as well be wrong. So such an asker waits until the marks from before any freeze are too old
 * to pass for the present, which is right in both cases. Its lead is then known, and costs no more.
 *
 * <p>A slow clock would hide that much of a freeze, so it is first put forward by its usual lag.
 */
final class AskerClocks {
  static final int MOST_ID_CHARS = 64;
  private static final int MOST_ASKERS = 10_000;

  /** A mark may be a second ahead of the node that takes it. */
  private static final long WAIT = Lagging.AFTER_MICROS + Times.SECOND;

  /** Over the monotonic clock, since cluster time steps to make up for a freeze. */
  private record Lead(long micros, long notBefore) {}

  private final Map<String, Lead> leads =
      CacheBuilder.newBuilder().maximumSize(MOST_ASKERS).<String, Lead>build().asMap();

  /** How far a clock is usually behind cluster time, and a reading that may replace that. */
  private record Lag(long usual, long candidate, long candidateAt) {
    /** A delayed request looks slow too, but not by the same amount as one that arrives later. */
    Lag with(long reading, long at) {
      if (Math.abs(reading - candidate) > Times.SECOND) {
        return new Lag(usual, reading, at);
      }
      return at - candidateAt < WAIT ? this : new Lag(reading, reading, at);
    }
  }

  private final Map<String, Lag> lags =
      CacheBuilder.newBuilder().maximumSize(MOST_ASKERS).<String, Lag>build().asMap();

  private final LongSupplier monotonic;

  AskerClocks() {
    this(Clocks.SYSTEM::monotonic);
  }

  AskerClocks(LongSupplier monotonic) {
    this.monotonic = monotonic;
  }

  /** The earliest cluster time that may count as this asker's present, or 0 for any. */
  synchronized long notBefore(String asker, long clock, long now) {
    long askersTime = LongMath.saturatedAdd(clock, usualLag(asker, now - clock));
    if (askersTime - now <= Lagging.AFTER_MICROS) {
      // From this asker, the old lead could now be a freeze of that length.
      leads.remove(asker);
      return 0;
    }
    long lead = askersTime - monotonic.getAsLong();
    Lead known = leads.get(asker);
    // It rises only with a wait, or the requests that queued during a freeze would raise it.
    // One that has fallen may be that of a clock which was set right before a freeze.
    Lead next =
        known == null || Math.abs(lead - known.micros()) > Lagging.AFTER_MICROS
            ? new Lead(lead, Math.min(askersTime, now + WAIT))
            : new Lead(Math.min(lead, known.micros()), known.notBefore());
    leads.put(asker, next);
    return next.notBefore();
  }

  private long usualLag(String asker, long behind) {
    long reading = Math.max(0, behind);
    long at = monotonic.getAsLong();
    Lag lag = lags.getOrDefault(asker, new Lag(reading, reading, at));
    // A clock that is well ahead may be showing a freeze, which says nothing of its usual lag.
    lags.put(asker, behind < -Lagging.AFTER_MICROS ? lag : lag.with(reading, at));
    return lag.usual();
  }
}
