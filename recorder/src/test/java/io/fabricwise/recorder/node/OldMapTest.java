package io.fabricwise.recorder.node;

import static io.fabricwise.recorder.node.SupervisedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.Members;
import io.fabricwise.client.local.LocalCluster;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldMapTest {
  private static final String C = "recorder-2";

  @Test
  void aNodeThatCannotSaveTheMapSendsClientsElsewhereUntilItHas(@TempDir Path directory)
      throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(directory, "");
        HttpClient http = Channels.http(cluster.folder)) {
      HttpRequest status =
          HttpRequest.newBuilder(cluster.folder.node(C).url().resolve("/v1/status")).build();
      Callable<Boolean> isMarked =
          () ->
              http.send(status, HttpResponse.BodyHandlers.discarding())
                  .headers()
                  .firstValue(ClusterApi.CUT_OFF_HEADER)
                  .isPresent();
      Path map = cluster.folder.dataDir(C).resolve("map.json");
      Files.deleteIfExists(map);
      Files.createDirectories(map.resolve("in-the-way"));

      new Members(cluster.folder, _ -> {})
          .add(LocalCluster.another("recorder-3", cluster.folder.map().members()));
      eventually().until(cluster.streams(C)::cannotSaveMap);
      eventually().until(isMarked);

      MoreFiles.deleteRecursively(map, RecursiveDeleteOption.ALLOW_INSECURE);
      eventually().until(() -> !isMarked.call());
    }
  }

  @Test
  void foundersTakeNothingFromAClientThatKnowsALaterMap(@TempDir Path directory) throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(directory, "")) {
      ClusterApi grown = ClusterApi.to(cluster.folder.with(cluster.folder.map().numbered(9)));

      eventually()
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> grown.record(new byte[0]).join())
                      .hasMessageContaining("first map"));
    }
  }
}
