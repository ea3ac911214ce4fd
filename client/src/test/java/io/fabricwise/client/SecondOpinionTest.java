package io.fabricwise.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.api.Recorded;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The nodes take turns at being asked first, so two requests try both orders. */
class SecondOpinionTest {
  private static final Recorded SAVED = new Recorded(2, null);
  private static final Recorded PUT_OFF = new Recorded(1, new Recorded.Refusal(2, "busy", false));
  private static final Map<String, String> NO_RACK = Map.of("error", "no such rack");

  @TempDir Path directory;
  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void linesThatOneNodeCannotSaveGoToAnother() throws Exception {
    ClusterApi api = serve(answer(422, PUT_OFF), answer(200, SAVED));

    assertThat(List.of(record(api), record(api))).containsOnly(SAVED);
  }

  @Test
  void ifNoneCanTheOneThatGotFurthestIsReported() throws Exception {
    Recorded none = new Recorded(0, new Recorded.Refusal(1, "busy", false));
    ClusterApi api = serve(answer(422, PUT_OFF), answer(422, none));

    assertThat(List.of(record(api), record(api))).containsOnly(PUT_OFF);
  }

  private static HttpHandler busy(AtomicInteger asked) {
    return exchange -> {
      asked.incrementAndGet();
      exchange.getResponseHeaders().add("retry-after", "3");
      exchange.getResponseHeaders().add(ClusterApi.BUSY_HEADER, "true");
      answer(503, Map.of("error", "too many requests")).handle(exchange);
    };
  }

  @Test
  void oneOverloadedNodeIsPassedOver() throws Exception {
    ClusterApi api = serve(busy(new AtomicInteger()), answer(200, 1));

    assertThat(List.of(ask(api), ask(api))).containsOnly("1");
  }

  @Test
  void aSecondRefusalIsPassedOnWithWhenToTryAgain() throws Exception {
    AtomicInteger asked = new AtomicInteger();
    ClusterApi api =
        serve(busy(asked), busy(asked), busy(asked), busy(asked)).hedgingAfter(Duration.ofHours(1));

    assertThatThrownBy(() -> ClusterApi.await(api.get("why", Map.of())))
        .isInstanceOfSatisfying(
            BusyException.class, busy -> assertThat(busy.retryAfter()).hasSeconds(3))
        .hasMessageContaining("try again in 3 s");
    assertThat(asked).hasValue(2);
  }

  @Test
  void aCutOffNodesRefusalIsNotFinal() throws Exception {
    ClusterApi api = serve(cutOff(answer(400, NO_RACK)), answer(200, 1));

    assertThat(List.of(ask(api), ask(api))).containsOnly("1");
  }

  @Test
  void unlessNoOtherNodeAnswers() throws Exception {
    ClusterApi api = serve(cutOff(answer(400, NO_RACK)), answer(503, Map.of("error", "starting")));

    assertThatThrownBy(() -> ask(api)).isInstanceOf(BadInputException.class);
  }

  @Test
  void aNodeThatIsCatchingUpIsAskedAgainIfNoOtherAnswers() throws Exception {
    AtomicInteger asked = new AtomicInteger();
    HttpHandler soonReady =
        exchange -> {
          if (asked.incrementAndGet() == 1) {
            exchange.getResponseHeaders().add("retry-after", "1");
            answer(503, Map.of("error", "catching up")).handle(exchange);
          } else {
            answer(200, 1).handle(exchange);
          }
        };

    assertThat(ask(serve(soonReady, answer(503, Map.of("error", "stopping"))))).isEqualTo("1");
  }

  @Test
  void aNodeThatStandsByPassesAQuestionOn() throws Exception {
    assertThat(ask(serve(standingBy(), answer(200, 2)))).isEqualTo("2");
  }

  @Test
  void soDoAnyNumberOfThem() throws Exception {
    assertThat(ask(serve(standingBy(), standingBy(), standingBy(), answer(200, 2)))).isEqualTo("2");
  }

  @Test
  void unlessAllDo() throws Exception {
    assertThat(ask(serve(standingBy(), standingBy()))).isEqualTo("1");
  }

  private HttpHandler standingBy() {
    return exchange ->
        (exchange.getRequestHeaders().containsKey(ClusterApi.OTHERS_HEADER)
                ? answer(503, Map.of("error", "catching up"))
                : answer(200, 1))
            .handle(exchange);
  }

  @Test
  void linesWaitOnlyAMomentForANodeThatIsPaused() throws Exception {
    List<Long> heldMillis = new ArrayList<>();
    HttpHandler sound =
        exchange -> {
          String held = exchange.getRequestHeaders().getFirst(ClusterApi.HELD_HEADER);
          if (held != null) {
            heldMillis.add(Long.parseLong(held));
          }
          answer(200, SAVED).handle(exchange);
        };
    ClusterApi api = serve(exchange -> {}, sound);

    assertThat(List.of(record(api), record(api))).containsOnly(SAVED);
    assertThat(heldMillis).allMatch(held -> held < 9_000);
  }

  @Test
  void aReplyThatBreaksOffFailsItsRequest() throws Exception {
    ClusterApi api =
        serve(
            exchange -> {
              exchange.sendResponseHeaders(200, 100);
              exchange.getResponseBody().flush();
            });

    assertThat(api.get("status", Map.of()))
        .failsWithin(ClusterApi.MOST_SILENCE.multipliedBy(6))
        .withThrowableThat()
        .withMessageContaining("its reply broke off");
  }

  @Test
  void aTimerKeepsNothingAliveOnceItsCallIsDone() throws InterruptedException {
    CompletableFuture<Void> call = new CompletableFuture<>();
    Runnable holdsABody = new ArrayList<>()::clear;
    WeakReference<Runnable> held = new WeakReference<>(holdsABody);
    Timers.unlessDoneIn(Duration.ofHours(1), call, holdsABody);
    holdsABody = null;

    call.complete(null);

    for (int i = 0; i < 100 && held.get() != null; i++) {
      System.gc();
      Thread.sleep(10);
    }
    assertThat(held.get()).isEqualTo(holdsABody);
  }

  private static Recorded record(ClusterApi api) throws Exception {
    return api.record(new byte[1]).get(1, TimeUnit.MINUTES);
  }

  private static String ask(ClusterApi api) throws Exception {
    return new String(ClusterApi.await(api.get("why", Map.of())), UTF_8);
  }

  private ClusterApi serve(HttpHandler... nodes) throws IOException {
    ClusterFolder folder = LocalCluster.create(directory, nodes.length);
    for (String name : folder.names()) {
      var address = new InetSocketAddress(LocalCluster.HOST, folder.node(name).port());
      var server = HttpsServer.create(address, 0);
      server.setHttpsConfigurator(new HttpsConfigurator(folder.asNode(name).tls().context()));
      server.createContext("/", nodes[servers.size()]);
      servers.add(server);
      server.start();
    }
    return ClusterApi.to(folder);
  }

  private static HttpHandler cutOff(HttpHandler handler) {
    return exchange -> {
      exchange.getResponseHeaders().add(ClusterApi.CUT_OFF_HEADER, "true");
      handler.handle(exchange);
    };
  }

  private static HttpHandler answer(int status, Object json) {
    return (HttpExchange exchange) -> {
      byte[] body = Json.write(json).getBytes(UTF_8);
      exchange.getRequestBody().readAllBytes();
      exchange.getResponseHeaders().add("content-type", "application/json");
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
      exchange.close();
    };
  }
}
