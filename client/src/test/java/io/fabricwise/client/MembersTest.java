package io.fabricwise.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.api.NodeList;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembersTest {
  private static final String A = "recorder-0";
  private static final NodeList RUNNING =
      new NodeList(1, List.of(new NodeList.Node(A, "", "up", false, 256, 0, "no", 7, null)));

  private final AtomicInteger stopRequests = new AtomicInteger();
  private ClusterFolder folder;
  private Members members;
  private HttpsServer server;

  @BeforeEach
  void create(@TempDir Path directory) throws IOException {
    folder = LocalCluster.create(directory, 1);
    members = new Members(folder, note -> {});
    server = HttpsServer.create();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aNodeThatNeverStartsAgainIsNotAwaitedForEver() {
    assertThatIOException()
        .isThrownBy(() -> members.awaitBack(A, 1, Duration.ofMillis(100)))
        .withMessageContaining("recorder-0 has not started again");
  }

  @Test
  void aNodeWhoseRequestsFailIsNotTakenForStopped() throws Exception {
    serve(
        exchange -> {
          int asked = countStopRequests(exchange);
          reply(exchange, asked == 1 || asked == 2 ? 503 : 200);
        });

    members.stopWhenSafe(A, Duration.ofMinutes(1));

    assertThat(stopRequests).hasValue(3);
  }

  @Test
  void norIsItAskedForEver() throws Exception {
    serve(exchange -> reply(exchange, countStopRequests(exchange) > 0 ? 503 : 200));

    assertThatIOException()
        .isThrownBy(() -> members.stopWhenSafe(A, Duration.ofMillis(100)))
        .withMessageContaining("recorder-0 has neither stopped nor answered");
  }

  @Test
  void oneThatStopsBeforeItHasRepliedIs() throws Exception {
    serve(
        exchange -> {
          if (countStopRequests(exchange) == 0) {
            reply(exchange, 200);
          } else {
            new Thread(this::stop).start();
          }
        });

    members.stopWhenSafe(A, Duration.ofMinutes(1));

    assertThat(members.answers(A)).isFalse();
  }

  private int countStopRequests(HttpExchange exchange) {
    return stopRequests.addAndGet(exchange.getRequestMethod().equals("POST") ? 1 : 0);
  }

  private void serve(HttpHandler node) throws IOException {
    server.bind(new InetSocketAddress(LocalCluster.HOST, folder.node(A).port()), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(folder.asNode(A).tls().context()));
    server.createContext("/", node);
    server.start();
  }

  private static void reply(HttpExchange exchange, int status) throws IOException {
    byte[] body = Json.write(status == 200 ? RUNNING : Map.of("error", "busy")).getBytes(UTF_8);
    exchange.getResponseHeaders().add("content-type", "application/json");
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
