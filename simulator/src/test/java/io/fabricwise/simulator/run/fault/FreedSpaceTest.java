package io.fabricwise.simulator.run.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreedSpaceTest {
  @Test
  void countsWhatLeavesATierAndNotATrimmedJournal(@TempDir Path folder) throws IOException {
    ClusterFolder cluster = LocalCluster.create(folder, 2);
    Path packets = write(cluster, "recorder-0", "packets", 700);
    Path journal = write(cluster, "recorder-0", "journal", 50);
    var freed = new FreedSpace(cluster);
    freed.sample();

    Files.delete(packets);
    Files.delete(journal);
    write(cluster, "recorder-1", "packets", 300);
    freed.sample();

    assertThat(freed.bytes()).isEqualTo(700);
  }

  private static Path write(ClusterFolder cluster, String node, String part, int bytes)
      throws IOException {
    Path folder = Files.createDirectories(cluster.dataDir(node).resolve(part));
    return Files.write(folder.resolve("file"), new byte[bytes]);
  }
}
