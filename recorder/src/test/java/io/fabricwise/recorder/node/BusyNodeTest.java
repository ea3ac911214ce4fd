package io.fabricwise.recorder.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.local.LocalCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BusyNodeTest {
  @Test
  void aQuestionThatCannotBeginIsToldWhenToTryAgain(@TempDir Path directory) throws Exception {
    try (var cluster = new SupervisedCluster(LocalCluster.create(directory, 1));
        HttpClient http = Channels.http(cluster.folder)) {
      byte[] records = Files.readAllBytes(Path.of("../example/records.jsonl"));
      ClusterApi.await(ClusterApi.to(cluster.folder).record(records));
      URI node = cluster.folder.nodes().getFirst().url();
      HttpRequest why =
          HttpRequest.newBuilder(node.resolve("/v1/why?src=1&dst=2&until=2026-12-30T10:04:00Z"))
              .header(ClusterApi.SPARE_HEADER, "true")
              .build();

      List<HttpResponse<String>> refusals =
          await()
              .atMost(Duration.ofMinutes(1))
              .until(() -> refusalsOfABurst(http, why), some -> !some.isEmpty());

      for (HttpResponse<String> refusal : refusals) {
        assertThat(refusal.statusCode()).isEqualTo(503);
        assertThat(refusal.headers().firstValue(ClusterApi.BUSY_HEADER)).isPresent();
        long seconds = refusal.headers().firstValueAsLong("retry-after").orElseThrow();
        assertThat(seconds).isPositive();
        assertThat(refusal.body()).contains("try again in " + seconds + " s");
      }
    }
  }

  private static List<HttpResponse<String>> refusalsOfABurst(HttpClient http, HttpRequest request) {
    var burst =
        Stream.generate(() -> http.sendAsync(request, HttpResponse.BodyHandlers.ofString()))
            .limit(32)
            .toList();
    return burst.stream()
        .map(CompletableFuture::join)
        .filter(reply -> reply.statusCode() != 200)
        .toList();
  }
}
