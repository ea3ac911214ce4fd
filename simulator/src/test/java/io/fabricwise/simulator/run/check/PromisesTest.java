package io.fabricwise.simulator.run.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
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
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each checker must notice a recorder that breaks its promise. */
class PromisesTest {
  private static final String NOON = "2026-01-01T12:00:00Z";
  private static final String WINDOW =
      "'window': {'since': '" + NOON + "', 'until': '" + NOON + "'}";

  private static final Reporter.Written WRITTEN =
      new Reporter.Written(RecordId.parse("tor-1/1/9"), Tuple.of("r", Map.of(), Map.of()));
  private static final String SHOWN =
      "{'missing': [], 'lagging': [], 'roots': [], 'vertices': [{'id': 'tor-1/1/9', 'device': 'tor-1', 'time': '"
          + NOON
          + "', 'op': 'insert', 'relation': 'r', 'key': {}, 'value': {}, 'causes': []}]}";
  private static final String FAILURE = "{'error': 'catching up'}";

  /** These are given first. */
  private final Queue<String> firstReplies = new ConcurrentLinkedQueue<>();

  private ClusterFolder cluster;
  private HttpsServer recorder;
  private Promises promises;
  private volatile String reply;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = LocalCluster.create(folder, 1);
    ClusterFolder.Node node = cluster.nodes().getFirst();
    recorder = HttpsServer.create(new InetSocketAddress(node.host(), node.port()), 0);
    recorder.setHttpsConfigurator(
        new HttpsConfigurator(cluster.asNode(node.name()).tls().context()));
    recorder.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add("content-type", "application/json");
          String body = requireNonNullElse(firstReplies.poll(), reply);
          exchange.sendResponseHeaders(body.equals(FAILURE) ? 503 : 200, 0);
          exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
          exchange.close();
        });
    recorder.start();
    promises = new Promises(cluster);
  }

  @AfterEach
  void stop() {
    recorder.stop(0);
  }

  private static String lacking(String reason) {
    return "{'missing': [{'device': 'tor-1', 'reason': '%s'}], 'lagging': [], 'roots': [], 'vertices': []}"
        .formatted(reason);
  }

  private static String counting(int records, String mark) {
    return "{'complete': true, 'time': '%s', 'copies': 3, 'nodes': [], 'retention': {}, 'devices': [{'device': 'tor-1', 'complete_through': %s, 'lagging': false, 'incarnation': 1, 'records': %d, 'gaps': []}]}"
        .formatted(NOON, mark, records);
  }

  @Test
  void anAcknowledgedRecordThatIsDeniedOnce() throws InterruptedException {
    firstReplies.add(lacking("in_flight"));
    reply = SHOWN;

    promises.checkEverywhere(WRITTEN);

    assertThat(promises.complaints(Promise.DURABLE))
        .singleElement()
        .asString()
        .contains("tor-1/1/9 on recorder-0 is MISSING", "IN_FLIGHT");
  }

  @Test
  void aRecordIsAskedForAgainWhileTheNodeCannotTell() throws InterruptedException {
    reply = SHOWN;

    firstReplies.addAll(List.of(lacking("unreachable"), FAILURE));
    promises.checkDurable(WRITTEN);
    firstReplies.addAll(List.of(FAILURE, lacking("unreachable")));
    promises.checkEverywhere(WRITTEN);

    assertThat(promises.complaints(Promise.DURABLE)).isEmpty();
    assertThat(promises.checks(Promise.DURABLE)).isEqualTo(2);
  }

  @Test
  void aFreshRecordIsNotAskedForAgain() throws InterruptedException {
    firstReplies.add(lacking("unreachable"));
    reply = SHOWN;

    promises.checkFresh(WRITTEN);

    assertThat(promises.complaints(Promise.FRESH)).hasSize(1);
  }

  @Test
  void aRecordThatIsNeverShown() throws InterruptedException {
    promises = new Promises(cluster, Duration.ZERO);

    reply = lacking("unreachable");
    promises.checkEverywhere(WRITTEN);
    reply = counting(8, "null");
    promises.checkCounts(Map.of("tor-1", 9L));

    assertThat(promises.complaints(Promise.DURABLE))
        .hasSize(3)
        .allMatch(complaint -> complaint.contains("could not be read"));
  }

  @Test
  void aCountIsAskedForAgainWhileItsMarkIsOlderThanTheAcknowledgement()
      throws InterruptedException {
    firstReplies.addAll(List.of(counting(0, "null"), counting(8, "'2026-01-01T11:59:59Z'")));
    reply = counting(9, "'" + NOON + "'");

    promises.checkCounts(Map.of("tor-1", 9L));

    assertThat(promises.complaints(Promise.DURABLE)).isEmpty();
    assertThat(promises.checks(Promise.DURABLE)).isEqualTo(1);
  }

  @Test
  void aCountThatIsShortOfWhatItsMarkVouchesFor() throws InterruptedException {
    firstReplies.add(counting(8, "'" + NOON + "'"));
    reply = counting(9, "'" + NOON + "'");

    promises.checkCounts(Map.of("tor-1", 9L));

    assertThat(promises.complaints(Promise.DURABLE))
        .singleElement()
        .asString()
        .contains("tor-1 is MISSING", "9 were acknowledged", "counts 8");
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
    reply = FAILURE;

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
