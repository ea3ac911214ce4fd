package io.fabricwise.adapters.frr;

import io.fabricwise.adapters.Drain;
import io.fabricwise.adapters.fpm.KernelTable;
import io.fabricwise.model.Times;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The latest listing of each router that sends its kernel's routes. Any thread may call it. */
final class KernelTables {
  /** One comes every second. After a longer pause, a change could not be dated. */
  static final long LONGEST_PAUSE_MICROS = 3 * Times.SECOND;

  /**
   * A listing is older than its arrival, and one that a change set off may show only a part of that
   * change. So it speaks for the time until this long before.
   */
  static final long UNDER_WAY_MICROS = 500 * Times.MILLISECOND;

  record Listed(KernelTable table, long time) {}

  private final Map<String, Listed> latest = new ConcurrentHashMap<>();
  private final LongSupplier clock;

  KernelTables(LongSupplier clock) {
    this.clock = clock;
  }

  /** If the connection brings listings, reads them to its end and returns true. */
  boolean take(String router, Drain connection) throws IOException {
    if (connection.peek() != KernelTable.FIRST_BYTE) {
      return false;
    }
    DataInputStream in = new DataInputStream(connection);
    long previous = clock.getAsLong();
    while (connection.peek() >= 0) {
      KernelTable table = KernelTable.read(in);
      long now = clock.getAsLong();
      if (now - previous > LONGEST_PAUSE_MICROS) {
        // This listing, and those behind it, may have waited all that time.
        throw new IOException("its kernel's routes came too late to be dated");
      }
      previous = now;
      latest.put(router, new Listed(table, now));
    }
    return true;
  }

  /** Null if none has come lately. */
  @Nullable Listed of(String router) {
    Listed listed = latest.get(router);
    return listed == null || clock.getAsLong() - listed.time() > LONGEST_PAUSE_MICROS
        ? null
        : listed;
  }

  /** Null unless one has come lately, and it stands alone. */
  @Nullable Listed alone(String router) {
    Listed listed = of(router);
    return listed != null && listed.table().standsAlone() ? listed : null;
  }
}
