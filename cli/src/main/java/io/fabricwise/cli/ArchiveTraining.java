package io.fabricwise.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.recorder.node.Recorder;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.streams.Clocks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Runs a node, records a history and asks about its racks 1 and 2, so that the launcher learns
 * which classes to archive. The argument is the history's file.
 */
public final class ArchiveTraining {
  private ArchiveTraining() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("fabricwise-training");
    ClusterFolder cluster = LocalCluster.create(folder, 1);
    String name = cluster.names().getFirst();
    int exitCode;
    try (var _ = new Recorder(cluster, name, StoreOptions.DEFAULTS, Clocks.SYSTEM, _ -> {})) {
      ClusterApi node = ClusterApi.to(cluster);
      for (int tries = 0;
          tries < 600 && node.status().handle((status, _) -> status == null).join();
          tries++) {
        Thread.sleep(50);
      }
      exitCode =
          Main.run("record", arguments[0], "--cluster", folder.toString())
              | Main.run(
                  "why",
                  "1",
                  "2",
                  "--until",
                  "2026-12-30T10:10:00Z",
                  "--cluster",
                  folder.toString());
    }
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    System.exit(exitCode);
  }
}
