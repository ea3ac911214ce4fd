package io.fabricwise.adapters.kernel;

import io.fabricwise.model.Times;
import java.io.IOException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The bridges of one host share a listing, however long it takes. */
final class SharedListing {
  private static final long FRESH_MICROS = 500 * Times.MILLISECOND;

  record Look(long time, KernelListing listing, long ended) {}

  private final KernelAdapter.Host host;
  private final LongSupplier clock;
  private @Nullable Look last;

  SharedListing(KernelAdapter.Host host, LongSupplier clock) {
    this.host = host;
    this.clock = clock;
  }

  synchronized Look look() throws IOException, InterruptedException {
    long now = clock.getAsLong();
    if (last == null || now - last.ended() > FRESH_MICROS) {
      KernelListing listing = new KernelListing(host.run("sh", "-c", KernelListing.SCRIPT));
      last = new Look(now, listing, clock.getAsLong());
    }
    return last;
  }
}
