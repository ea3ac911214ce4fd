package io.fabricwise.recorder.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.linecorp.armeria.common.ExchangeType;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.RoutingContext;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.Authority;
import io.fabricwise.client.access.Credential;
import io.fabricwise.client.access.Grant;
import io.fabricwise.client.access.KnownRevocations;
import io.fabricwise.client.access.Role;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.BadInputException;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.IngestGrpc;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A gate that allows eight connections, before routes that do nothing. */
class ConnectionsTest {
  private static final String NODE = "recorder-0";
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final String UNARY = "/fabricwise.v1.peer.PeerReads/ListDevices";
  private static final byte[] PAGE = new byte[100_000];

  private final AtomicInteger pagesAsked = new AtomicInteger();
  private final CompletableFuture<Void> called = new CompletableFuture<>();
  private ClusterFolder cluster;
  private Revocations revocations;
  private Server server;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = LocalCluster.create(folder, 1);
    revocations =
        new Revocations(
            folder.resolve("data.json"), KnownRevocations.in(folder), RevocationsTest::alone);
    ServerBuilder builder =
        Server.builder()
            .port(
                new InetSocketAddress(LocalCluster.HOST, cluster.node(NODE).port()),
                SessionProtocol.HTTPS)
            .requestTimeout(Duration.ZERO)
            .service(
                "/page.js",
                (_, _) -> {
                  pagesAsked.incrementAndGet();
                  return HttpResponse.of(HttpStatus.OK, MediaType.JAVASCRIPT_UTF_8, PAGE);
                })
            .service("/live", (_, _) -> HttpResponse.of("alive"))
            .service(
                UNARY,
                new HttpService() {
                  @Override
                  public HttpResponse serve(
                      ServiceRequestContext context,
                      com.linecorp.armeria.common.HttpRequest request) {
                    return HttpResponse.of("read");
                  }

                  @Override
                  public ExchangeType exchangeType(RoutingContext routing) {
                    return ExchangeType.UNARY;
                  }
                })
            .service("/v1/status", (_, _) -> HttpResponse.of("well"))
            .service(
                "/fabricwise.v1.Ingest/Append",
                (_, _) -> {
                  called.complete(null);
                  return HttpResponse.streaming();
                });
    new Gate(cluster.asNode(NODE), revocations, new Connections(8, Duration.ofSeconds(3)))
        .guard(builder);
    server = builder.build();
    server.start().join();
    await().until(revocations::isCurrent);
  }

  @AfterEach
  void stop() {
    var _ = server.stop();
    revocations.close();
  }

  private String status(HttpClient client) throws IOException, InterruptedException {
    var request = HttpRequest.newBuilder(cluster.node(NODE).url().resolve("/v1/status")).build();
    return client.send(request, BodyHandlers.ofString()).body();
  }

  @Test
  void oneCredentialGetsHalfOfTheConnections() throws Exception {
    List<HttpClient> leaked = List.of(http(), http(), http(), http());
    for (HttpClient client : leaked) {
      assertThat(status(client)).isEqualTo("well");
    }

    assertThat(status(http())).contains("'admin' already has 4 connections");

    Grant other = new Grant("other", Role.READER, List.of());
    ClusterFolder theirs =
        cluster.share(
            cluster.path().resolve("other"),
            cluster.authority().issue(other, null, Duration.ofDays(1)));
    assertThat(status(Channels.http(theirs))).isEqualTo("well");
    leaked.forEach(HttpClient::close);
    await().atMost(PATIENCE).until(() -> status(http()).equals("well"));
  }

  @Test
  void aCredentialWithAClaimOfALaterReleaseIsRefused() throws Exception {
    // Each claim begins with the cluster's id, so this puts an unknown word after the real one.
    Authority later =
        Authority.open(cluster.path().resolve("authority"), cluster.id() + ":format:2");
    later
        .issue(new Grant("admin", Role.ADMIN, List.of()), null, Duration.ofDays(1))
        .write(cluster.credential());

    assertThat(status(http())).contains("a later release issued this credential");
  }

  private HttpClient http() {
    return Channels.http(cluster);
  }

  @Test
  void theCallOfAnAgentThatLostPowerIsClosed() throws Exception {
    try (ServerSocket relay = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ManagedChannel agent =
          Channels.to(LocalCluster.HOST, relay.getLocalPort(), cluster.tls()).build();
      ClientCall<Frame, ?> call = start(agent);
      call.sendMessage(Frame.getDefaultInstance());
      try (Socket near = relay.accept();
          Socket far = new Socket(LocalCluster.HOST, cluster.node(NODE).port())) {
        Thread.startVirtualThread(() -> relayUntilCalled(near, far));
        Thread.startVirtualThread(() -> relayUntilCalled(far, near));
        assertThat(called).succeedsWithin(PATIENCE);

        await().atMost(PATIENCE).until(() -> server.numConnections() == 0);
      } finally {
        agent.shutdownNow();
      }
    }
  }

  private static ClientCall<Frame, ?> start(ManagedChannel agent) {
    var call = agent.newCall(IngestGrpc.getAppendMethod(), CallOptions.DEFAULT);
    call.start(new ClientCall.Listener<>() {}, new Metadata());
    return call;
  }

  private void relayUntilCalled(Socket from, Socket to) {
    byte[] bytes = new byte[1 << 16];
    try {
      for (int size; (size = from.getInputStream().read(bytes)) > 0 && !called.isDone(); ) {
        to.getOutputStream().write(bytes, 0, size);
      }
    } catch (IOException closed) {
      called.completeExceptionally(closed);
    }
  }

  private SSLContext anonymous() throws Exception {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(new KeyManager[0], new TrustManager[] {cluster.tls().trust()}, null);
    return context;
  }

  /** Sends the text and reads nothing, until the node closes the connection. */
  private void sendUntilClosed(SSLContext tls, String text) throws Exception {
    try (var socket =
        (SSLSocket)
            tls.getSocketFactory().createSocket(LocalCluster.HOST, cluster.node(NODE).port())) {
      socket.startHandshake();
      try {
        socket.getOutputStream().write(text.getBytes(UTF_8));
      } catch (IOException closedAlready) {
        return;
      }
      await().atMost(PATIENCE).until(() -> server.numConnections() == 0);
    }
  }

  @Test
  void aCallerThatAsksOnAndReadsNothingIsCutOff() throws Exception {
    String ask = "GET /page.js HTTP/1.1\r\nHost: node\r\n\r\n";
    sendUntilClosed(anonymous(), ask.repeat(1_000));
    // Some replies fit in the sockets' buffers.
    assertThat(pagesAsked).hasValueLessThan(500);

    String known = "GET /fabricwise.v1.Ingest/Append HTTP/1.1\r\nHost: node\r\n\r\n";
    sendUntilClosed(cluster.tls().context(), known.repeat(3_000));
    assertThat(status(http())).isEqualTo("well");
  }

  @Test
  void aStrangersUnfinishedBodyIsNotKept() throws Exception {
    sendUntilClosed(
        anonymous(),
        "POST %s HTTP/1.1\r\nHost: node\r\nContent-Length: 9000000\r\n\r\n".formatted(UNARY)
            + "x".repeat(1 << 20));
  }

  @Test
  void socketsThatNeverBeginLockNobodyOut() throws Exception {
    try (Closer idle = Closer.create()) {
      HttpClient early = http();
      assertThat(status(early)).isEqualTo("well");
      for (int i = 0; i < 12; i++) {
        idle.register(new Socket(LocalCluster.HOST, cluster.node(NODE).port()));
      }
      await().atMost(PATIENCE).until(() -> server.numConnections() <= 3);

      assertThat(status(http())).isEqualTo("well");
      assertThat(status(early)).isEqualTo("well");
    }
  }

  @Test
  void aHealthCheckMayAskForEver() throws Exception {
    try (HttpClient check =
        HttpClient.newBuilder()
            .sslContext(anonymous())
            .version(HttpClient.Version.HTTP_1_1)
            .build()) {
      var live =
          HttpRequest.newBuilder(cluster.node(NODE).url().resolve("/live"))
              .header("x-padding", "x".repeat(4_000))
              .POST(HttpRequest.BodyPublishers.noBody())
              .build();
      for (int i = 0; i < 40; i++) {
        assertThat(check.send(live, BodyHandlers.ofString()).body()).isEqualTo("alive");
      }
    }
  }

  @Test
  void theLargestCredentialThatIsIssuedConnects() throws Exception {
    Credential largest = null;
    try {
      for (int count = 500; ; count += 10) {
        List<String> devices = IntStream.range(0, count).mapToObj(i -> "tor-" + i).toList();
        largest =
            cluster
                .authority()
                .issue(new Grant("pod", Role.DEVICE, devices), null, Duration.ofDays(1));
      }
    } catch (BadInputException tooLarge) {
      assertThat(tooLarge).hasMessageContaining("use patterns");
    }
    requireNonNull(largest).write(cluster.credential());

    assertThat(status(http())).contains("a device credential may not");
  }
}
