package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.Members;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.api.NodeList;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the runbook's ways to replace a deployed node, and to get all its space back. */
class ReplacementTest {
  @TempDir Path folder;

  @Test
  void aDeadNodeOfThreeIsReplacedAndAnotherIsEmptiedUnderLoad() throws Exception {
    Shell shell = new Shell(folder);
    List<String> addresses =
        Streams.zip(
                Stream.of("a", "b", "c", "d", "e"),
                LocalCluster.members(5).stream(),
                (name, free) -> name + "=127.0.0.1:" + free.port())
            .toList();
    shell.run("init", addresses.get(0), addresses.get(1), addresses.get(2)).exits(0);
    ClusterFolder cluster = ClusterFolder.read(shell.clusterPath());
    Members members = new Members(cluster, _ -> {});
    try (Hosts hosts = new Hosts(shell)) {
      for (String name : cluster.names()) {
        hosts.deploy(name);
      }
      awaitAll(members, node -> node.state().equals("up") && !node.keeper().equals("no"));
      try (SteadyLoad load = new SteadyLoad(cluster)) {
        load.awaitProgress();
        hosts.kill("c");
        shell.run("node", "add", addresses.get(3)).exits(0);
        hosts.deploy("d");
        shell.run("node", "remove", "c").exits(0);
        awaitAll(members, node -> node.state().equals("up") && node.shards() == 256);

        shell.run("node", "add", addresses.get(4)).exits(0);
        hosts.deploy("e");
        shell.run("node", "drain", "a").exits(0);
        hosts.stop("a");
        MoreFiles.deleteRecursively(hosts.data("a"));
        hosts.start("a");
        shell.run("node", "add", addresses.get(0) + "@west").exits(0);
        awaitAll(members, node -> node.shards() == 192 && node.moving() == 0);

        assertThat(members.refresh().map().member("a").orElseThrow().zone()).isEqualTo("west");
        hosts.kill("b");
        load.finishAndCheck();
      }
    }
  }

  private static void awaitAll(Members members, Predicate<NodeList.Node> condition) {
    await()
        .atMost(Duration.ofMinutes(3))
        .pollInterval(Duration.ofMillis(250))
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(members.list().nodes()).allMatch(condition));
  }
}
