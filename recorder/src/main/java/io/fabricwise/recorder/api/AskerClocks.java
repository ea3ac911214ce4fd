package io.fabricwise.recorder.api;

import com.google.common.cache.CacheBuilder;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.recorder.streams.Clocks;
import java.net.InetAddress;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Nodes that were frozen together have no sign of it but that their askers' clocks are ahead. Those
 * may as well be wrong. So such an asker waits until the marks from before any freeze are too old
 * to pass for the present, which is right in both cases. Its lead is then known, and costs no more.
 */
final class AskerClocks {
  private static final int MOST_ASKERS = 10_000;

  /** A mark may be a second ahead of the node that takes it. */
  private static final long WAIT = Lagging.AFTER_MICROS + Times.SECOND;

  /** Over the monotonic clock, since cluster time steps to make up for a freeze. */
  private record Lead(long micros, long notBefore) {}

  private final Map<InetAddress, Lead> leads =
      CacheBuilder.newBuilder().maximumSize(MOST_ASKERS).<InetAddress, Lead>build().asMap();

  private final LongSupplier monotonic;

  AskerClocks() {
    this(Clocks.SYSTEM::monotonic);
  }

  AskerClocks(LongSupplier monotonic) {
    this.monotonic = monotonic;
  }

  /** The earliest cluster time that may count as this asker's present, or 0 for any. */
  synchronized long notBefore(InetAddress asker, long askersTime, long now) {
    if (askersTime - now <= Lagging.AFTER_MICROS) {
      // From this address, the old lead could now be a freeze of that length.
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
}
