package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TakenPortsTest {
  /** The first node starts, and would wait for the other two until the command gave up on it. */
  @Test
  void clusterUpSaysWhenThePortsOfAMajorityAreTaken(@TempDir Path directory) throws Exception {
    Shell shell = new Shell(directory);
    ClusterFolder folder = LocalCluster.create(shell.clusterPath(), 3);

    try (var _ = listen(folder, "recorder-1");
        var _ = listen(folder, "recorder-2")) {
      assertThat(shell.run("cluster", "up").err())
          .containsPattern("recorder-[12] stopped while starting")
          .contains("in use");
    } finally {
      shell.cluster().down();
    }
  }

  private static ServerSocket listen(ClusterFolder folder, String name) throws Exception {
    return new ServerSocket(folder.node(name).port(), 1, InetAddress.getLoopbackAddress());
  }
}
