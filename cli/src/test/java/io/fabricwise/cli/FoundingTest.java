package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.InitFolder;
import io.fabricwise.client.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hosts that cannot read the folder of {@code init}. */
class FoundingTest {
  @TempDir Path folder;

  @Test
  void theyServeOnceThatFolderGivesItsGrant() throws Exception {
    Shell shell = new Shell(folder);
    List<String> init = new ArrayList<>(List.of("init"));
    LocalCluster.members(3).forEach(node -> init.add(node.name() + "=127.0.0.1:" + node.port()));
    assertThat(shell.run(init.toArray(String[]::new)).exits(0).err()).contains("cluster found");
    List<String> names = ClusterFolder.read(shell.clusterPath()).names();
    Path first = shell.clusterPath().resolve("hosts").resolve(names.getFirst());
    assertThat(InitFolder.inReachOf(ClusterFolder.read(first))).isPresent();
    assertThat(shell.run("cluster", "found", "--cluster", first.toString()).exits(2).err())
        .contains("not the folder of `init`");
    String elsewhere = Files.move(shell.clusterPath(), folder.resolve("elsewhere")).toString();
    String backup = folder.resolve("backup").toString();

    try (Hosts hosts = new Hosts(shell)) {
      for (String name : names) {
        Hosts.copy(Path.of(elsewhere, "hosts", name), hosts.folder(name));
        hosts.start(name);
      }
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> Files.readString(hosts.logFile(names.getFirst())).contains("cluster found"));

      shell.run("cluster", "found", "--cluster", elsewhere).exits(0);

      shell.run("status", "--cluster", elsewhere).exits(0);
      shell.run("cluster", "found", "--cluster", elsewhere).exits(0);
      shell.run("backup", backup, "--cluster", elsewhere).exits(0);
    }

    // The hosts of a restored cluster need the grant too.
    shell.run(init.toArray(String[]::new)).exits(0);
    Path host = folder.resolve("restored");
    Hosts.copy(first, host);
    assertThat(shell.run("restore", backup, "--cluster", host.toString()).exits(0).err())
        .contains("cluster found");
  }
}
