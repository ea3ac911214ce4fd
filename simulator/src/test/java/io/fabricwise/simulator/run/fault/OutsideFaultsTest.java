package io.fabricwise.simulator.run.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node elsewhere is to be killed, and does not serve from the first second to the fourth. */
class OutsideFaultsTest {
  private static final String NODE = "recorder-0";
  private static final Scenario SCENARIO =
      ScenarioReader.parse(
          "test",
          """
          duration_s: 6
          fabric: {pod_groups: [{pods: 2, tors_per_pod: 2, planes: [0]}], spines_per_plane: 1}
          recorder_faults:
          - {kind: kill, target: recorder-0, at: 1, until: 3}
          """);

  @TempDir Path directory;
  private volatile double seconds;

  @Test
  void aNodeThatWasOnlySlowWasNotKilled() throws Exception {
    OutsideFaults faults = watch(false);

    assertThat(faults.notes()).isEmpty();
    assertThat(faults.failures()).singleElement().asString().contains("could not be made");
  }

  @Test
  void oneThatReturnsAsAnotherProcessWas() throws Exception {
    OutsideFaults faults = watch(true);

    assertThat(faults.notes()).singleElement().asString().contains("was made from outside");
    assertThat(faults.failures()).isEmpty();
  }

  private OutsideFaults watch(boolean restarts) throws Exception {
    ClusterFolder folder = LocalCluster.create(directory, 1);
    var address = new InetSocketAddress(LocalCluster.HOST, folder.node(NODE).port());
    HttpsServer node = HttpsServer.create(address, 0);
    node.setHttpsConfigurator(new HttpsConfigurator(folder.asNode(NODE).tls().context()));
    node.createContext("/", exchange -> answer(exchange, restarts && seconds >= 1 ? 2 : 1));
    node.start();
    try {
      var faults = new OutsideFaults(Recorders.given(SCENARIO, folder), new Recovery(folder));
      faults.noteRuns(SCENARIO.recorderFaults());
      faults.watch(SCENARIO.recorderFaults().getFirst(), _ -> nextSecond(), () -> seconds, _ -> {});
      return faults;
    } finally {
      node.stop(0);
    }
  }

  private synchronized boolean nextSecond() {
    seconds = seconds + 1;
    return seconds <= SCENARIO.durationSeconds();
  }

  private void answer(HttpExchange exchange, long run) throws IOException {
    byte[] body =
        "{\"nodes\": [{\"name\": \"%s\", \"state\": \"up\", \"run\": %d}]}"
            .formatted(NODE, run)
            .getBytes(UTF_8);
    exchange.getResponseHeaders().add("content-type", "application/json");
    exchange.sendResponseHeaders(seconds >= 1 && seconds < 4 ? 503 : 200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
