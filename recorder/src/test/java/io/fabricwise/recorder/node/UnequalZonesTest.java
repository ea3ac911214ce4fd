package io.fabricwise.recorder.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.ClusterMap;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnequalZonesTest {
  @Test
  void aNewClusterSaysThatItServesOnlyOnceEachZoneHasEveryShard(@TempDir Path directory)
      throws Exception {
    List<ClusterMap.Member> free = LocalCluster.members(4);
    var members =
        IntStream.range(0, 4).mapToObj(i -> free.get(i).inZone("zone-" + Math.min(i, 2))).toList();
    ClusterFolder folder = ClusterFolder.create(directory, ClusterMap.first(members, 600), null);
    String name = members.getFirst().name();
    var probe = HttpRequest.newBuilder(folder.node(name).url().resolve("/serving")).build();

    try (SupervisedCluster cluster = new SupervisedCluster(folder);
        HttpClient http = Channels.http(folder)) {
      SupervisedCluster.eventually()
          .atMost(Duration.ofMinutes(5))
          .until(() -> http.send(probe, BodyHandlers.discarding()).statusCode() == 200);

      assertThat(cluster.streams(name).map().shards())
          .allMatch(shard -> shard.nodes().contains(name));
    }
  }
}
