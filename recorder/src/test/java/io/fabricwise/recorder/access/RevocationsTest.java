package io.fabricwise.recorder.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.Credential;
import io.fabricwise.client.access.Grant;
import io.fabricwise.client.access.KnownRevocations;
import io.fabricwise.client.access.Role;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.Placement;
import io.fabricwise.model.api.Revoked;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Gates with their revocations, each in its own host's folder, and no recorder behind them. */
class RevocationsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Revoked SOME = new Revoked(new TreeSet<>(Set.of("abc")));

  private static final URI NOWHERE = URI.create("https://127.0.0.1:0");

  @TempDir Path folder;
  private ClusterFolder cluster;
  private final AtomicLong nanos = new AtomicLong();
  private Placement placement;
  private volatile boolean cutOff;
  private final List<Runnable> stops = new ArrayList<>();

  @BeforeEach
  void create() throws IOException {
    cluster = LocalCluster.create(folder.resolve("cluster"), 3);
    placement = cluster.placement();
  }

  @AfterEach
  void stop() {
    stops.forEach(Runnable::run);
  }

  static Revocations.Cluster alone() {
    return new Revocations.Cluster("a", Placement.evenlyOver(List.of("a")), _ -> null);
  }

  private Path data(int node) {
    return folder.resolve("data-" + node);
  }

  private Revocations start(int node) throws IOException {
    return start(node, CompletableFuture.completedFuture(null));
  }

  /** It asks no peer until {@code mayAsk} is done. */
  private Revocations start(int node, CompletableFuture<?> mayAsk) throws IOException {
    String name = "recorder-" + node;
    ClusterFolder host = ClusterFolder.read(cluster.writeHostFolder(name)).asNode(name);
    ClusterApi anyone = ClusterApi.to(host);
    Revocations revocations =
        new Revocations(
            data(node).resolve("revoked.json"),
            KnownRevocations.in(host.path()),
            () -> {
              mayAsk.join();
              return new Revocations.Cluster(
                  name,
                  placement,
                  peer -> cutOff ? anyone.at(List.of(NOWHERE)) : anyone.only(host.node(peer)));
            },
            nanos::get);
    ServerBuilder builder =
        Server.builder()
            .port(
                new InetSocketAddress(LocalCluster.HOST, host.node(name).port()),
                SessionProtocol.HTTPS)
            .service("/v1/status", (_, _) -> Replies.json(HttpStatus.OK, Map.of()))
            .service("/metrics", (_, _) -> HttpResponse.of(HttpStatus.OK))
            .service("/v1/export", (_, _) -> Replies.json(HttpStatus.OK, Map.of()))
            .service("/v1/peer/map", (_, _) -> Replies.json(HttpStatus.OK, Map.of()))
            .service(
                "/v1/peer/revocations",
                (_, request) ->
                    HttpResponse.of(
                        request
                            .aggregate()
                            .thenApply(
                                whole ->
                                    Replies.json(
                                        HttpStatus.OK,
                                        revocations.merge(
                                            Json.read(whole.content().array(), Revoked.class))))));
    new Gate(host, revocations).guard(builder);
    Server server = builder.build();
    server.start().join();
    stops.add(
        () -> {
          revocations.close();
          var _ = server.stop();
        });
    return revocations;
  }

  private Revoked certificateOf(int node) throws IOException {
    Path file = cluster.asNode("recorder-" + node).credential();
    return new Revoked(new TreeSet<>(Set.of(Credential.serial(Credential.readCertificate(file)))));
  }

  private CompletableFuture<byte[]> ask(ClusterFolder caller, int node, String path) {
    return ClusterApi.to(caller).only(cluster.node("recorder-" + node)).get(path, Map.of());
  }

  @Test
  void aNodeThatCannotSaveBelievesAndDoesNotCountAsACopy() throws Exception {
    Files.createFile(data(1));
    Revocations sound = start(0);
    Revocations full = start(1);
    await().atMost(PATIENCE).until(() -> sound.isCurrent() && full.isCurrent());

    assertThat(sound.revoke(SOME)).isFalse();
    assertThat(full.revoke(SOME)).isFalse();
    assertThat(full.contains("abc")).isTrue();

    Files.delete(data(1));
    await().atMost(PATIENCE).until(() -> sound.revoke(SOME));
    assertThat(data(1).resolve("revoked.json")).content(UTF_8).contains("abc");
  }

  @Test
  void twoSmallZonesRevokeWithoutTheLargeOne() throws Exception {
    cluster = LocalCluster.create(folder.resolve("five"), 5);
    placement =
        new Placement(
            2,
            IntStream.range(2, 5)
                .mapToObj(large -> List.of("recorder-0", "recorder-1", "recorder-" + large))
                .toList());
    Revocations one = start(0);
    Revocations other = start(1);

    await().atMost(PATIENCE).until(() -> one.isCurrent() && other.isCurrent());
    await().atMost(PATIENCE).until(() -> one.revoke(SOME));
    assertThat(other.contains("abc")).isTrue();
  }

  @Test
  void anEmptiedDiskUndoesNothing() throws Exception {
    KnownRevocations spare = KnownRevocations.in(folder);
    try (Revocations sole =
        new Revocations(data(0).resolve("revoked.json"), spare, RevocationsTest::alone)) {
      assertThat(sole.revoke(SOME)).isTrue();
    }
    try (Revocations again =
        new Revocations(data(1).resolve("revoked.json"), spare, RevocationsTest::alone)) {
      assertThat(again.contains("abc")).isTrue();
    }
  }

  @Test
  void aNodeThatIsTurnedAwayServesNobodyUntilItHasANewCertificate() throws Exception {
    Revocations staying = start(0);
    Revocations removed = start(1);
    await().atMost(PATIENCE).until(removed::isCurrent);

    // It must not hear of this, like one that was out of reach.
    staying.merge(certificateOf(1));

    await().atMost(PATIENCE).until(removed::isShutOut);
    assertThatThrownBy(() -> ask(cluster, 1, "status").join())
        .hasMessageContaining("has been removed");

    cluster.issueTo(cluster.map().members().get(1));
    cluster.writeHostFolder("recorder-1");
    await().atMost(PATIENCE).until(removed::isCurrent);
  }

  @Test
  void aStartingNodeAsksItsPeersBeforeItAdmitsOne() throws Exception {
    CompletableFuture<Void> over = new CompletableFuture<>();
    stops.add(() -> over.complete(null));
    start(0, over).merge(certificateOf(2));
    CompletableFuture<Void> mayAsk = new CompletableFuture<>();
    start(1, mayAsk);
    CompletableFuture<byte[]> early = ask(cluster.asNode("recorder-2"), 1, "peer/map");

    await().during(Duration.ofSeconds(1)).until(() -> !early.isDone());
    mayAsk.complete(null);

    assertThat(early).failsWithin(PATIENCE);
  }

  @Test
  void aClientSendsNothingToANodeThatItKnowsToBeRevoked() throws Exception {
    start(0);
    KnownRevocations.in(cluster.path()).add(certificateOf(0).serials());

    assertThatThrownBy(() -> ask(cluster, 0, "status").join())
        .hasMessageContaining("its certificate has been revoked");
  }

  @Test
  void aDamagedFileIsMendedFromTheOtherCopies() throws Exception {
    KnownRevocations spare = KnownRevocations.in(folder);
    spare.add(SOME.serials());
    Path file = Files.writeString(folder.resolve("damaged.json"), "z");

    try (Revocations mended = new Revocations(file, spare, RevocationsTest::alone)) {
      assertThat(mended.contains("abc")).isTrue();
      assertThat(file).content(UTF_8).contains("abc");
    }
  }

  @Test
  void orIsNamedIfThereAreNone() throws Exception {
    Path file = Files.writeString(folder.resolve("damaged.json"), "z");

    assertThatThrownBy(
            () -> new Revocations(file, KnownRevocations.in(folder), RevocationsTest::alone))
        .hasMessageContaining(file.toString());
  }

  @Test
  void aNodeThatStartsAloneIsScraped() throws Exception {
    start(0);
    var scrape =
        HttpRequest.newBuilder(cluster.node("recorder-0").url().resolve("/metrics")).build();

    try (HttpClient http = Channels.http(cluster)) {
      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(() -> http.send(scrape, BodyHandlers.discarding()).statusCode() == 200);
    }
    assertThatThrownBy(() -> ask(cluster, 0, "export").join())
        .hasMessageContaining("not yet heard");
  }

  @Test
  void aClientThatKeepsToOneNodeGoesOnWithItsRotatedCredential() throws Exception {
    Revocations node = start(0);
    start(1);
    await().atMost(PATIENCE).until(node::isCurrent);
    ClusterApi api = ClusterApi.to(cluster).only(cluster.node("recorder-0"));
    api.get("status", Map.of()).join();
    String old = Credential.serial(Credential.readCertificate(cluster.credential()));

    cluster
        .authority()
        .issue(new Grant("admin", Role.ADMIN, List.of()), null, Duration.ofDays(1))
        .write(cluster.credential());
    node.merge(new Revoked(new TreeSet<>(Set.of(old))));

    assertThat(api.get("status", Map.of())).succeedsWithin(PATIENCE);
  }

  @Test
  void aNodeThatCouldHaveMissedARevocationShowsNoRecords() throws Exception {
    Revocations node = start(0);
    start(1);
    await().atMost(PATIENCE).until(node::isCurrent);

    cutOff = true;
    nanos.set(Revocations.ADMINS_LEASE.toNanos() - 1);
    assertThat(ask(cluster, 0, "export")).succeedsWithin(PATIENCE);
    nanos.incrementAndGet();

    assertThatThrownBy(() -> ask(cluster, 0, "export").join())
        .hasMessageContaining("missed a revocation");
    assertThat(ask(cluster, 0, "status")).succeedsWithin(PATIENCE);
    cutOff = false;
    await().atMost(PATIENCE).until(() -> !node.hasLapsed());
  }

  private ClusterFolder reader() throws IOException {
    Grant grant = new Grant("ana", Role.READER, List.of());
    return cluster.share(
        folder.resolve("ana"), cluster.authority().issue(grant, null, Duration.ofDays(1)));
  }

  @Test
  void aReaderIsShownNoneAfterFiveSeconds() throws Exception {
    ClusterFolder reader = reader();
    Revocations node = start(0);
    start(1);
    await().atMost(PATIENCE).until(node::isCurrent);

    cutOff = true;
    nanos.set(Duration.ofSeconds(5).toNanos() - 1);
    assertThat(ask(reader, 0, "export")).succeedsWithin(PATIENCE);
    nanos.incrementAndGet();

    assertThatThrownBy(() -> ask(reader, 0, "export").join())
        .hasMessageContaining("missed a revocation");
    assertThat(ask(reader, 0, "status")).succeedsWithin(PATIENCE);
  }

  @Test
  void aNodeThatHasOnlyStoodStillAsksItsPeersAndRefusesNobodyElse() throws Exception {
    ClusterFolder reader = reader();
    Revocations node = start(0);
    Revocations peer = start(1);
    await().atMost(PATIENCE).until(() -> node.isCurrent() && peer.isCurrent());
    // Neither gossips any more.
    node.close();
    peer.close();
    var export =
        HttpRequest.newBuilder(cluster.node("recorder-0").url().resolve("/v1/export")).build();

    try (HttpClient http = Channels.http(reader)) {
      nanos.addAndGet(Duration.ofMinutes(1).toNanos());
      assertThat(http.send(export, BodyHandlers.discarding()).statusCode()).isEqualTo(200);

      String serial = Credential.serial(Credential.readCertificate(reader.credential()));
      peer.merge(new Revoked(new TreeSet<>(Set.of(serial))));
      nanos.addAndGet(Duration.ofMinutes(1).toNanos());
      assertThat(http.send(export, BodyHandlers.discarding()).statusCode()).isEqualTo(401);
    }
  }
}
