package io.fabricwise.simulator.run.fault;

import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.Placement;
import java.io.IOException;

/** The bytes of one copy of each part of the store, and of the nodes' whole data folders. */
public record DiskUse(double state, double counts, double packets, long total) {
  /** First has the nodes seal what is in their journals, so that it counts in its final form. */
  public static DiskUse of(ClusterFolder cluster) throws IOException, InterruptedException {
    ClusterApi nodes = ClusterApi.to(cluster);
    for (var sealed :
        cluster.nodes().stream().map(node -> nodes.only(node).post("seal", new byte[0])).toList()) {
      ClusterApi.await(sealed);
    }
    double copies = Math.min(Placement.COPIES, cluster.nodes().size());
    return new DiskUse(
        bytes(cluster, "state") / copies,
        bytes(cluster, "counts") / copies,
        bytes(cluster, "packets") / copies,
        bytes(cluster, ""));
  }

  private static long bytes(ClusterFolder cluster, String part) throws IOException {
    long bytes = 0;
    for (String node : cluster.names()) {
      bytes += Folders.bytes(cluster.dataDir(node).resolve(part));
    }
    return bytes;
  }

  public DiskUse since(DiskUse before) {
    return new DiskUse(
        state - before.state,
        counts - before.counts,
        packets - before.packets,
        total - before.total);
  }
}
