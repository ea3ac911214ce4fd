package io.fabricwise.simulator.run.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.simulator.dataplane.Reporter;
import io.fabricwise.simulator.run.plan.Asking;
import io.fabricwise.simulator.scenario.MustHold.Promise;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Span;
import io.fabricwise.simulator.traffic.Sender;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each checker must notice a recorder that breaks its promise. */
class PromisesTest {
  private static final String NOON = "2026-01-01T12:00:00Z";
  private static final String WINDOW =
      "'window': {'since': '" + NOON + "', 'until': '" + NOON + "'}";

  private HttpsServer recorder;
  private Promises promises;
  private volatile String reply;
  private volatile int httpStatus = 200;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    ClusterFolder cluster = LocalCluster.create(folder, 1);
    ClusterFolder.Node node = cluster.nodes().getFirst();
    recorder = HttpsServer.create(new InetSocketAddress(node.host(), node.port()), 0);
    recorder.setHttpsConfigurator(
        new HttpsConfigurator(cluster.asNode(node.name()).tls().context()));
    recorder.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add("content-type", "application/json");
          exchange.sendResponseHeaders(httpStatus, 0);
          exchange.getResponseBody().write(reply.replace('\'', '"').getBytes(UTF_8));
          exchange.close();
        });
    recorder.start();
    promises = new Promises(cluster);
  }

  @AfterEach
  void stop() {
    recorder.stop(0);
  }

  @Test
  void anAcknowledgedRecordThatIsGone() throws InterruptedException {
    reply =
        "{'missing': [{'device': 'tor-1', 'reason': 'in_flight'}], 'lagging': [], 'roots': [], 'vertices': []}";

    promises.checkEverywhere(
        new Reporter.Written(RecordId.parse("tor-1/1/9"), Tuple.of("r", Map.of(), Map.of())));

    assertThat(promises.complaints(Promise.DURABLE))
        .singleElement()
        .asString()
        .contains("tor-1/1/9");
  }

  @Test
  void aDeviceThatIsBehindAndNotSaidToLag() throws InterruptedException {
    String status =
        "{'time': '%s', 'copies': 3, 'nodes': [], 'retention': {}, 'devices': [{'device': 'tor-1', 'complete_through': '2026-01-01T11:59:50Z', 'lagging': %s, 'incarnation': 1, 'records': 1, 'gaps': []}]}";

    reply = status.formatted(NOON, true);
    promises.checkLagging(() -> List.of("tor-1"));
    assertThat(promises.complaints(Promise.FRESH)).isEmpty();

    promises.checkLagging(() -> List.of("tor-2"));
    reply = status.formatted(NOON, false);
    promises.checkLagging(List::of);
    assertThat(promises.complaints(Promise.FRESH))
        .map(complaint -> complaint.split(" ")[0])
        .containsExactly("tor-2", "tor-1");
  }

  @Test
  void aPacketThatIsGoneWithNoGap() throws InterruptedException {
    reply =
        "{'missing': [], 'lagging': [], "
            + WINDOW
            + ", 'racks': {'src': 1, 'dst': 2}, 'truncated': false, 'packets': []}";

    promises.checkPacket(new Sender.Sample(new RackPair(1, 2), Times.parse(NOON), 7));

    assertThat(promises.complaints(Promise.NO_SILENT_LOSS))
        .singleElement()
        .asString()
        .contains("is gone, with no gap");
  }

  @Test
  void aRefusedListShowsNoLossAndLeavesThePromiseUnproven() throws InterruptedException {
    httpStatus = 503;
    reply = "{'error': 'catching up'}";

    promises.checkPacket(new Sender.Sample(new RackPair(1, 2), Times.parse(NOON), 7));

    assertThat(promises.complaints(Promise.NO_SILENT_LOSS)).isEmpty();
    assertThat(promises.checks(Promise.NO_SILENT_LOSS)).isZero();
    assertThat(promises.unanswered(Promise.NO_SILENT_LOSS))
        .singleElement()
        .asString()
        .contains("catching up");
  }

  @Test
  void anAnswerWhoseVerticesComeInAnotherOrder() throws InterruptedException {
    String answer = "{'complete': true, " + WINDOW + ", 'vertices': [{'id': '%s'}, {'id': '%s'}]}";
    var question =
        new Question(
            "q",
            1,
            1,
            2,
            new Span(0, 1),
            OptionalDouble.empty(),
            Optional.empty(),
            Question.Leeway.NONE);
    reply = answer.formatted("b", "a");

    promises.checkRepeats(
        new Asked(
            new Asking(question, Asking.Origin.SCRIPTED, true, List.of(), question.about()),
            1,
            Score.RIGHT,
            Json.parse(answer.formatted("a", "b").replace('\'', '"')),
            "",
            ""));

    assertThat(promises.complaints(Promise.DETERMINISTIC))
        .singleElement()
        .asString()
        .contains("another order");
  }
}
