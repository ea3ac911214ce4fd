package io.fabricwise.simulator.run.fault;

import io.fabricwise.client.ClusterFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Adds up how far the folders that expire shrink from each reading to the next. */
public final class FreedSpace {
  private final ClusterFolder cluster;
  private final Map<Path, Long> sizes = new HashMap<>();
  private long freed;

  public FreedSpace(ClusterFolder cluster) {
    this.cluster = cluster;
  }

  /** Call often: what is written between two readings hides as much of what was freed. */
  public synchronized void sample() throws IOException {
    for (String node : cluster.names()) {
      for (String tier : List.of("state", "counts", "packets")) {
        Path folder = cluster.dataDir(node).resolve(tier);
        long bytes = Folders.bytes(folder);
        Long before = sizes.put(folder, bytes);
        freed += before == null ? 0 : Math.max(0, before - bytes);
      }
    }
  }

  public synchronized long bytes() {
    return freed;
  }
}
