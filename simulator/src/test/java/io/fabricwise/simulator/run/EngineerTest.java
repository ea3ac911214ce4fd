package io.fabricwise.simulator.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.Times;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EngineerTest {
  private final List<HttpsServer> nodes = new ArrayList<>();
  private final List<String> asked = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() {
    nodes.forEach(node -> node.stop(0));
  }

  /** The first node that is asked why never answers. */
  private synchronized void serve(HttpExchange exchange) throws IOException {
    if (exchange.getRequestURI().getPath().endsWith("/why")
        && asked.add(exchange.getRequestURI().getQuery())
        && asked.size() == 1) {
      return;
    }
    exchange.getResponseHeaders().add("content-type", "application/json");
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write("{}".getBytes(UTF_8));
    exchange.close();
  }

  @Test
  void asksWithNoWindowAndWaitsForANodeAsLongAsTheShippedClient(@TempDir Path folder)
      throws Exception {
    ClusterFolder cluster = LocalCluster.create(folder, 2);
    for (ClusterFolder.Node node : cluster.nodes()) {
      var server = HttpsServer.create(new InetSocketAddress(node.host(), node.port()), 0);
      server.setHttpsConfigurator(
          new HttpsConfigurator(cluster.asNode(node.name()).tls().context()));
      server.createContext("/", this::serve);
      server.start();
      nodes.add(server);
    }
    // A cold handshake can time out, and that client would also send the node a trial copy.
    new Engineer(cluster, 4, new ByteArrayOutputStream()).connect();
    var replies = new PipedInputStream();
    var engineer = new Engineer(cluster, 4, new PipedOutputStream(replies));
    engineer.connect();
    assertThat(replies.read()).isZero();
    var orders = new ByteArrayOutputStream();
    var out = new DataOutputStream(orders);
    out.writeLong(Times.of(Instant.now()));
    out.writeInt(1);
    new Engineer.Order(0, 17, 903, false, 1, 2).writeTo(out);

    engineer.askAll(new DataInputStream(new ByteArrayInputStream(orders.toByteArray())));

    Engineer.Reply reply = Engineer.Reply.read(new DataInputStream(replies));
    assertThat(reply.answered()).isTrue();
    assertThat(reply.waitMillis()).isGreaterThanOrEqualTo(300);
    assertThat(asked)
        .hasSize(2)
        .allSatisfy(query -> assertThat(query).contains("903").doesNotContain("since", "until"));
  }
}
