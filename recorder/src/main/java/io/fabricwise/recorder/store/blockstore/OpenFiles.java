package io.fabricwise.recorder.store.blockstore;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** How the process's file descriptors are shared out. */
public final class OpenFiles {
  private static final int MOST_FOR_TABLES = 4_096;

  private OpenFiles() {}

  public static long limit() {
    return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getMaxFileDescriptorCount();
  }

  /** What RocksDB may keep open. It opens any other table when it is needed. */
  static int forTables() {
    return (int) Math.min(MOST_FOR_TABLES, limit() / 4);
  }

  /** As many again as for the tables are left for the journal, the peers and the JVM. */
  public static long forConnections() {
    return limit() - 2L * forTables();
  }
}
