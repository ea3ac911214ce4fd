package io.fabricwise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.fabricwise.cli.text.Listings;
import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.client.local.RehearsedFault;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.api.Recorded;
import io.fabricwise.model.api.Status;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.Reason;
import io.fabricwise.recorder.store.RelationSet;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.IngestGrpc;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each limit from just under and just over, and records that make no sense, on a node with a small
 * heap.
 */
class LimitsTest {
  private static final int HEAP_MIB = 192;

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static ClusterApi node;

  @BeforeAll
  static void start() throws Exception {
    cluster = start(folder.resolve("shared"));
    node = ClusterApi.to(cluster.folder());
  }

  private static LocalCluster start(Path path) throws Exception {
    Path temporary = Files.createDirectories(folder.resolve("tmp"));
    LocalCluster started =
        new LocalCluster(
            LocalCluster.create(path, 1),
            List.of(
                "-Xmx" + HEAP_MIB + "m",
                "-XX:+UseG1GC",
                "-Djava.io.tmpdir=" + temporary,
                "-D" + RehearsedFault.PROPERTY + "=" + Files.createDirectories(faults())));
    started.up();
    return started;
  }

  /** After a full disk or a long collection it is {@code catching_up} for a moment, by design. */
  @AfterEach
  void theNodeStillAnswers() {
    await()
        .atMost(Duration.ofSeconds(20))
        .untilAsserted(
            () ->
                assertThat(node.status().join().nodes())
                    .extracting(Status.Node::state)
                    .containsExactly("up"));
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.down();
  }

  private static String line(String device, int seq, String more) {
    return "{\"device\":\"%s\",\"incarnation\":1,\"seq\":%d,\"time\":\"2026-03-01T10:00:00Z\",\"op\":\"derive\",\"relation\":\"r\",\"key\":{\"n\":%d}%s}\n"
        .formatted(device, seq, seq, more);
  }

  private static String novel(String device, int seq) {
    return line(device, seq, "").replace("\"r\"", "\"r" + seq + "\"");
  }

  private static String citing(String... ids) {
    return ",\"causes\":" + Json.write(ids);
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.rangeClosed(1, count).mapToObj(line).collect(Collectors.joining());
  }

  private static Recorded record(String lines) {
    return node.record(lines.getBytes(UTF_8)).join();
  }

  private static void assertLimit(int limit, IntFunction<String> ofSize, String complaint) {
    assertThat(record(ofSize.apply(limit + 1)).refusal().reason()).contains(complaint);
    assertThat(record(ofSize.apply(limit))).isEqualTo(new Recorded(1, null));
  }

  @Test
  void recordSize() {
    IntFunction<String> padded =
        size -> line("big", 1, ",\"value\":{\"v\":\"" + "x".repeat(size) + "\"}");
    int overhead =
        RecordCodec.encode(RecordJson.record(Json.parse(padded.apply(100_000)))).length - 100_000;
    assertLimit(256 * 1024 - overhead, padded, "262144 bytes");
  }

  @Test
  void causesOfARecord() {
    assertLimit(
        4096,
        count ->
            line("cited", 1, citing(Collections.nCopies(count, "a/1/1").toArray(String[]::new))),
        "4096 causes");
  }

  @Test
  void nesting() {
    assertLimit(
        16,
        depth ->
            line("lists", 1, ",\"value\":{\"v\":" + "[".repeat(depth) + "]".repeat(depth) + "}"),
        "16 deep");
    assertLimit(
        16,
        depth ->
            line(
                "objects",
                1,
                ",\"value\":{\"v\":" + "{\"a\":".repeat(depth) + "1" + "}".repeat(depth) + "}"),
        "16 deep");
    assertThat(record("[".repeat(1_000_000)).refusal().reason()).contains("nesting depth");
  }

  @Test
  void deviceName() {
    assertLimit(255, length -> line("n".repeat(length), 1, ""), "255 characters");
  }

  @Test
  void requestBody() {
    String blank = " ".repeat(1023) + "\n";
    assertThat(record(blank.repeat(16 * 1024))).isEqualTo(new Recorded(0, null));
    assertThatThrownBy(() -> record(blank.repeat(16 * 1024) + " "))
        .hasCauseInstanceOf(IOException.class);
  }

  @Test
  void bodiesAtOnce() throws IOException {
    int half = (HEAP_MIB << 20) / 8 / 2;

    whileLoadsLinger(
        () -> {
          assertThat(turnedAway(2, lingering(half))).isZero();
          assertThat(turnedAway(2, lingering(half + 1))).isOne();
          assertThat(turnedAway(24, lingering(16 << 20))).as("twice the heap").isPositive();
        });
  }

  @Test
  void loadsAtOnce() throws IOException {
    whileLoadsLinger(() -> assertThat(turnedAway(4 + 8 + 1, lingering(200_000))).isOne());
  }

  /** With its disk full, a node tries each load for five seconds. */
  private static void whileLoadsLinger(Runnable checks) throws IOException {
    var full = new RehearsedFault(1, "recorder-0", RehearsedFault.Kind.FULL_DISK, 0, false);
    Callable<Boolean> saves =
        () -> record(line("probe-" + System.nanoTime(), 1, "")).refusal() == null;
    full.begin(faults());
    try {
      await().atMost(Duration.ofMinutes(1)).until(() -> !saves.call());
      checks.run();
    } finally {
      full.end(faults());
      await().atMost(Duration.ofMinutes(1)).until(saves);
    }
  }

  private static Path faults() {
    return folder.resolve("faults");
  }

  private static byte[] lingering(int bytes) {
    return Strings.padEnd(line("lingering", 1, ""), bytes, ' ').getBytes(UTF_8);
  }

  /** Sends a body many times at once, and counts how often the node had no room for it. */
  private static long turnedAway(int times, byte[] body) {
    HttpRequest load =
        HttpRequest.newBuilder(cluster.folder().nodes().getFirst().url().resolve("/v1/records"))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    try (HttpClient http =
        HttpClient.newBuilder()
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(cluster.folder().tls().context())
            .build()) {
      List<CompletableFuture<HttpResponse<String>>> sent =
          Stream.generate(() -> http.sendAsync(load, HttpResponse.BodyHandlers.ofString()))
              .limit(times)
              .toList();
      List<HttpResponse<String>> replies = sent.stream().map(CompletableFuture::join).toList();
      assertThat(replies)
          .allSatisfy(
              reply ->
                  assertThat(reply.body())
                      .contains(reply.statusCode() == 503 ? "too many requests" : "\"bad\":false"));
      return replies.stream().filter(reply -> reply.statusCode() == 503).count();
    }
  }

  @Test
  void frame() throws Exception {
    assertThat(send(frameOf((18 << 20) + 1)).getRefusals(0).getMessage()).contains("18 MiB");
    assertThat(send(frameOf(18 << 20)).getRefusalsList()).isEmpty();
  }

  private static Frame frameOf(int bytes) {
    IntFunction<ByteString> entry =
        size ->
            ByteString.copyFrom(
                RecordCodec.encode(
                    RecordJson.record(
                        Json.parse(line("framed", 1, ",\"rule\":\"" + "x".repeat(size) + "\"")))));
    Batch.Builder batch =
        Batch.newBuilder()
            .setDevice("framed")
            .setIncarnation(1)
            .setFirstSeq(1)
            .addAllEntries(Collections.nCopies(94, entry.apply(200_500)));
    Frame.Builder frame = Frame.newBuilder().setVersion(RecordCodec.VERSION).addBatches(batch);
    int lacking = bytes - frame.build().getSerializedSize();
    assertThat(
            frame
                .setBatches(0, batch.setEntries(0, entry.apply(200_500 + lacking)))
                .build()
                .getSerializedSize())
        .isEqualTo(bytes);
    return frame.build();
  }

  private static FrameReply send(Frame frame) throws Exception {
    ManagedChannel channel = Channels.open(cluster.folder(), "recorder-0");
    try {
      var call = IngestGrpc.newBlockingV2Stub(channel).append();
      call.write(frame);
      return call.read();
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void verticesOfAProof() {
    int limit = Ancestry.MAX_VERTICES;
    assertThat(
            record(
                    lines(
                        limit + 1,
                        seq ->
                            line(
                                "chain",
                                seq,
                                seq == 1
                                    ? ",\"source\":\"inventory\""
                                    : citing("chain/1/" + (seq - 1)))))
                .refusal())
        .isNull();

    assertThat(node.explain("chain/1/" + limit).join().vertices()).hasSize(limit);
    assertThat(node.explain("chain/1/" + (limit + 1)).join().missing())
        .containsExactly(new Missing("chain", Reason.TOO_LARGE));
  }

  @Test
  void manyOfTheLongestProofsAtOnce() throws Exception {
    int limit = Ancestry.MAX_VERTICES;
    // Six times as long in a reply as in the store.
    String value = ",\"value\":{\"v\":" + Json.write("\1".repeat(80)) + "}";
    IntFunction<String> link =
        seq -> line("long", seq, value + (seq == 1 ? "" : citing("long/1/" + (seq - 1))));
    LocalCluster own = start(folder.resolve("asked"));
    try (HttpClient http = Channels.http(own.folder())) {
      ClusterApi asked = ClusterApi.over(http, own.folder());
      assertThat(asked.record(lines(limit, link).getBytes(UTF_8)).join().refusal()).isNull();
      URI url = own.folder().nodes().getFirst().url().resolve("/v1/explain?id=long/1/" + limit);
      HttpRequest explain = HttpRequest.newBuilder(url).build();

      List<CompletableFuture<HttpResponse<Void>>> sent =
          Stream.generate(() -> http.sendAsync(explain, HttpResponse.BodyHandlers.discarding()))
              .limit(8)
              .toList();

      assertThat(sent).map(reply -> reply.join().statusCode()).isSubsetOf(200, 503);
      assertThat(asked.explain("long/1/" + limit).join().vertices()).hasSize(limit);
    } finally {
      own.down();
    }
  }

  @Test
  void relationsOfADeviceAlsoAfterARestart() throws Exception {
    int limit = RelationSet.LIMIT;
    IntFunction<String> novel = seq -> novel("varied", seq);
    assertThat(record(lines(limit + 1, novel)).refusal().reason()).contains(limit + " relations");
    assertThat(record(lines(limit, novel))).isEqualTo(new Recorded(limit, null));

    cluster.down();
    cluster.up();

    assertThat(record(novel.apply(limit + 1)).refusal().reason()).contains(limit + " relations");
    assertThat(record(line("varied", limit + 1, "").replace("\"r\"", "\"r1\"")))
        .isEqualTo(new Recorded(1, null));
  }

  @Test
  void streamsOfANode() throws Exception {
    LocalCluster own = start(folder.resolve("crowded"));
    try {
      ClusterApi crowded = ClusterApi.to(own.folder());
      int limit = HEAP_MIB * 128;
      assertThat(crowded.record(lines(limit, n -> line("d" + n, 1, "")).getBytes(UTF_8)).join())
          .isEqualTo(new Recorded(limit, null));

      Recorded over =
          crowded.record((line("d1", 2, "") + line("one-more", 1, "")).getBytes(UTF_8)).join();

      assertThat(over.acknowledged()).isEqualTo(1);
      assertThat(over.refusal().reason()).contains("limit of " + limit + " streams");
      assertThat(crowded.status().join().devices()).hasSize(limit);
      assertThat(Listings.of(crowded.status().join()))
          .anyMatch(line -> line.contains("waits. It holds its limit of " + limit + " streams"));
    } finally {
      own.down();
    }
  }

  @Test
  void aRunningNodeKeepsNothingLargeInTheTemporaryFolderForAKillToLeave() throws IOException {
    try (Stream<Path> files = Files.walk(folder.resolve("tmp"))) {
      assertThat(files).noneMatch(file -> file.toFile().length() > 1 << 20);
    }
  }

  @Test
  void aCycleOrACauseInTheFutureIsShownAsRecordedAndHarmsNothingElse() {
    record(
        line("ping", 1, citing("pong/1/1"))
            + line("pong", 1, citing("ping/1/1"))
            + line("self", 1, citing("self/1/1"))
            + line("early", 1, citing("later/1/1"))
            + line("later", 1, ",\"source\":\"inventory\"").replace("2026-03", "2026-09"));

    assertThat(node.explain("ping/1/1").join().vertices()).hasSize(2);
    assertThat(node.explain("self/1/1").join().vertices()).hasSize(1);
    assertThat(node.explain("early/1/1").join().vertices()).hasSize(2);
    assertThat(node.explain("later/1/1").join().complete()).isTrue();
  }
}
