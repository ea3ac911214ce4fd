package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.Members;
import io.fabricwise.client.access.Credential;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.api.NodeList;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes change places while an agent records and a reader checks what it was told. */
class NodesTest {
  private static final Duration LIMIT = Duration.ofMinutes(3);

  @TempDir Path folder;

  @AfterEach
  void stop() throws Exception {
    Shell shell = new Shell(folder);
    if (ClusterFolder.existsAt(shell.clusterPath())) {
      shell.cluster().down();
    }
  }

  @Test
  void nodesAreAddedDrainedRemovedAndReplacedUnderLoad() throws Exception {
    Shell shell = new Shell(folder);
    ClusterFolder first =
        ClusterFolder.create(
            shell.clusterPath(), ClusterMap.first(LocalCluster.members(3), 5), null);
    new LocalCluster(first, List.of("-Xmx256m", "-XX:TieredStopAtLevel=1")).up();
    // Nobody tells this folder of any change.
    ClusterFolder stale = first.share(folder.resolve("stale"), Credential.read(first.credential()));
    Members members = new Members(first, _ -> {});

    try (SteadyLoad load = new SteadyLoad(stale)) {
      shell.run("node", "add", "d").exits(0);
      awaitAll(members, node -> node.shards() == 192 && node.moving() == 0);

      shell.run("node", "add", "e").exits(0);
      shell.run("node", "remove", "recorder-0").exits(0);
      assertThat(shell.cluster().folder().names())
          .containsExactly("recorder-1", "recorder-2", "d", "e");

      shell.cluster().kill("recorder-1");
      awaitAll(members, node -> node.shards() == (node.state().equals("lost") ? 0 : 256));
      assertThat(shell.run("node", "drain", "d").exits(2).err()).contains("add a node first");

      // Now only the added nodes are left, and they must hold everything.
      shell.cluster().kill("recorder-2");
      load.finishAndCheck();
    }
  }

  @Test
  void aHostGetsItsOwnKeyAndNoOther() throws Exception {
    Shell shell = new Shell(folder);
    shell.run("init", "a=127.0.0.1:1", "a=127.0.0.1:2").exits(2);
    shell.run("init", "../a=127.0.0.1:1").exits(2);
    List<String> command = new ArrayList<>(List.of("init", "--json"));
    LocalCluster.members(3).forEach(node -> command.add(node.name() + "=127.0.0.1:" + node.port()));

    Path host =
        Path.of(
            shell
                .run(command.toArray(String[]::new))
                .exits(0)
                .json()
                .at("/nodes/1/folder")
                .asText());

    try (Stream<Path> files = Files.walk(host)) {
      assertThat(files.filter(Files::isRegularFile).map(file -> host.relativize(file).toString()))
          .containsExactlyInAnyOrder(
              "cluster.json",
              "map.json",
              "fabricwise.conf",
              "ca.pem",
              "init-folder",
              "recorder-1/credential.pem");
    }
    assertThat(
            shell.run("serve", "--cluster", host.toString(), "--node", "recorder-0").exits(2).err())
        .contains("no credential of recorder-0");
  }

  private static void awaitAll(Members members, Predicate<NodeList.Node> condition) {
    await()
        .atMost(LIMIT)
        .pollInterval(Duration.ofMillis(250))
        .untilAsserted(() -> assertThat(members.list().nodes()).allMatch(condition));
  }
}
