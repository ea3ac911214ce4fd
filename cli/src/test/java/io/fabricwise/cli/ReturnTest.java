package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.Members;
import io.fabricwise.client.local.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes die, return and pause while an agent records and a reader checks. */
class ReturnTest {
  @Test
  void aNodeAnswersAsSoonAsItServesAndStandsInForOneThatPauses(@TempDir Path path)
      throws Exception {
    ClusterFolder folder = LocalCluster.create(path, 3);
    var cluster = new LocalCluster(folder, List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
    try {
      cluster.up();
      try (SteadyLoad load = new SteadyLoad(folder)) {
        load.awaitProgress();
        cluster.kill("recorder-0");
        load.awaitProgress();
        String missed = load.lastAcknowledged().toString();

        cluster.start("recorder-0");
        cluster.awaitServing("recorder-0");
        ClusterApi returned = ClusterApi.to(folder).only(folder.node("recorder-0"));
        assertThat(returned.explain(missed).join().missing()).isEmpty();

        cluster.pause("recorder-1");
        try {
          load.awaitProgress();
        } finally {
          cluster.resume("recorder-1");
        }
        // A node that has just thawed still says what it did before.
        load.awaitProgress();
        awaitAllUp(folder);

        cluster.kill("recorder-2");
        load.finishAndCheck();
      }
    } finally {
      cluster.down();
    }
  }

  private static void awaitAllUp(ClusterFolder folder) {
    Members members = new Members(folder, _ -> {});
    await()
        .atMost(Duration.ofMinutes(3))
        .until(() -> members.list().nodes().stream().allMatch(node -> node.state().equals("up")));
  }
}
