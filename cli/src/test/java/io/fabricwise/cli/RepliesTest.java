package io.fabricwise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Large replies, slow readers and wrong requests, on a node with a small heap. */
@Timeout(600)
class RepliesTest {
  private static final int TUPLES = 50;

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static HttpClient http;
  private static URI node;

  @BeforeAll
  static void start() throws Exception {
    cluster =
        new LocalCluster(
            LocalCluster.create(folder.resolve("cluster"), 1), List.of("-Xmx192m", "-XX:+UseG1GC"));
    cluster.up();
    http = Channels.http(cluster.folder());
    node = cluster.folder().nodes().getFirst().url();
    ClusterApi api = ClusterApi.over(http, cluster.folder());
    // Six times as long in a reply as in the store.
    String text = Json.write("—" + "\1".repeat(200_000));
    for (int seq = 1; seq <= TUPLES; seq++) {
      String line =
          """
          {"device":"files","incarnation":1,"seq":%d,"time":"2026-03-01T10:00:00Z","op":"insert",\
          "relation":"file","key":{"n":%d},"value":{"text":%s}}
          """
              .formatted(seq, seq, text);
      assertThat(api.record(line.getBytes(UTF_8)).join().refusal()).isNull();
    }
  }

  @AfterAll
  static void stop() throws Exception {
    http.shutdownNow();
    cluster.down();
  }

  /** C806. */
  @Test
  void aListingThatWouldNotFitTwiceDoesNotEndTheNode() throws Exception {
    assertThat(statusOfAListing(TUPLES)).isIn(200, 503);
    await().atMost(Duration.ofMinutes(2)).until(() -> statusOfAListing(1) == 200);
  }

  /** C807. */
  @Test
  void repliesThatAreNotReadCountUntilTheirReadersLeave() throws Exception {
    await().atMost(Duration.ofMinutes(2)).until(() -> statusOfAListing(1) == 200);
    List<HttpResponse<InputStream>> unread = new ArrayList<>();
    do {
      unread.add(http.send(listing(20), HttpResponse.BodyHandlers.ofInputStream()));
    } while (unread.getLast().statusCode() == 200 && unread.size() < 5);

    assertThat(unread.getLast().headers().map()).containsKey(ClusterApi.BUSY_HEADER);
    assertThat(exchange("GET /v1/status", 0)).startsWith("HTTP/1.1 200");
    for (HttpResponse<InputStream> reply : unread) {
      reply.body().close();
    }
    await().atMost(Duration.ofMinutes(2)).until(() -> statusOfAListing(1) == 200);
  }

  /** C667 and C668. */
  @ParameterizedTest
  @CsvSource({
    "GET /v1/changes?file=50%.conf, 0, 400",
    "GET /v1/records, 0, 405",
    "POST /v1/why, 0, 405",
    "POST /v1/records, 40, 413"
  })
  void aWrongRequestIsToldWhyInJson(String request, int mebibytes, int status) throws IOException {
    assertThat(exchange(request, mebibytes))
        .startsWith("HTTP/1.1 " + status)
        .contains("application/json", "{\"error\":\"");
  }

  /** As a simple client does it: all is sent before anything is read. */
  private static String exchange(String request, int mebibytes) throws IOException {
    try (Socket socket =
        http.sslContext().getSocketFactory().createSocket(node.getHost(), node.getPort())) {
      OutputStream out = socket.getOutputStream();
      out.write(
          "%s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n"
              .formatted(request, node.getAuthority(), mebibytes << 20)
              .getBytes(UTF_8));
      for (int sent = 0; sent < mebibytes; sent++) {
        out.write(new byte[1 << 20]);
      }
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static int statusOfAListing(int limit) throws IOException, InterruptedException {
    return http.send(listing(limit), HttpResponse.BodyHandlers.discarding()).statusCode();
  }

  private static HttpRequest listing(int limit) {
    return HttpRequest.newBuilder(
            node.resolve("/v1/tuples?device=files&relation=file&limit=" + limit))
        .build();
  }
}
