package io.fabricwise.recorder.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.Authority;
import io.fabricwise.client.access.Grant;
import io.fabricwise.client.access.Role;
import io.fabricwise.client.local.LocalCluster;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A gate that allows eight connections, before routes that do nothing. */
class ConnectionsTest {
  private static final String NODE = "recorder-0";
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final CompletableFuture<Void> called = new CompletableFuture<>();
  private ClusterFolder cluster;
  private Revocations revocations;
  private Server server;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = LocalCluster.create(folder, 1);
    revocations = new Revocations(folder.resolve("revoked.json"), List::of);
    ServerBuilder builder =
        Server.builder()
            .port(
                new InetSocketAddress(LocalCluster.HOST, cluster.node(NODE).port()),
                SessionProtocol.HTTPS)
            .requestTimeout(Duration.ZERO)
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
}
