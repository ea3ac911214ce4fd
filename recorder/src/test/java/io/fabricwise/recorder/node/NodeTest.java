package io.fabricwise.recorder.node;

import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.streams.simulation.Batches.batch;
import static io.fabricwise.recorder.streams.simulation.Batches.frame;
import static io.fabricwise.recorder.streams.simulation.Batches.record;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.agent.Device;
import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.client.local.RehearsedFault;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.api.NodeList;
import io.fabricwise.model.api.Recorded;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.Reason;
import io.fabricwise.recorder.api.bulk.RecordLoader;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.streams.Clocks;
import io.fabricwise.recorder.streams.member.StreamNode;
import io.fabricwise.recorder.streams.simulation.Batches;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.IngestGrpc;
import io.fabricwise.wire.Kind;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three recorders in this process, with real sockets and real stores. */
class NodeTest {
  private static final Duration LIMIT = Duration.ofSeconds(60);
  private static final long T = Times.parse("2020-01-01T00:00:00Z");

  @TempDir Path directory;
  @TempDir Path faults;
  private ClusterFolder folder;
  private final Map<String, Recorder> running = new TreeMap<>();
  private final List<Throwable> failures = Collections.synchronizedList(new ArrayList<>());

  @BeforeEach
  void startAll() throws IOException {
    folder = LocalCluster.create(directory, 3);
    System.setProperty(RehearsedFault.PROPERTY, faults.toString());
    for (String name : folder.names()) {
      start(name);
    }
    awaitCaughtUp();
  }

  @AfterEach
  void stopAll() throws IOException {
    System.clearProperty(RehearsedFault.PROPERTY);
    for (Recorder recorder : running.values()) {
      recorder.close();
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void anAgentRecordsOnWhileANodeIsAwayAndItsEmptiedDiskIsFilledAgain() throws IOException {
    try (Agent agent = Agent.connect(folder, new AgentOptions())) {
      List<String> names = IntStream.range(0, 50).mapToObj(i -> "tor-" + i).toList();
      Collection<Device> devices = agent.devices(names).values();
      insert(devices, 0, 100);
      assertThat(agent.flush(LIMIT)).isTrue();

      running.remove("recorder-0").close();
      MoreFiles.deleteRecursively(
          folder.dataDir("recorder-0"), RecursiveDeleteOption.ALLOW_INSECURE);
      insert(devices, 100, 200);
      assertThat(agent.flush(LIMIT)).isTrue();
      start("recorder-0");
      awaitCaughtUp();

      // The emptied node is now needed for every acknowledgement, which takes the whole prefix.
      running.remove("recorder-1").close();
      insert(devices, 200, 300);
      assertThat(agent.flush(LIMIT)).isTrue();
      assertThat(devices).allMatch(device -> device.acknowledgedSeq() == 300);
      assertThat(
              streams("recorder-0")
                  .refresh(names, EnumSet.allOf(StreamKind.class), 60 * SECOND)
                  .join())
          .isEmpty();
    }
  }

  @Test
  void aLineThatIsRefusedIsNamedAndCostsNoneBeforeIt() throws Exception {
    String lines =
        """
        {"device":"app","incarnation":2,"seq":1,"time":"2020-01-01T10:00:00Z","op":"restated"}
        {"device":"app","incarnation":1,"seq":1,"time":"2020-01-01T09:00:00Z","op":"insert","relation":"r"}
        {"device":"app","incarnation":1,"seq":2,"time":"2020-01-01T09:30:00Z","op":"insert","relation":"r"}
        {"device":"app","incarnation":1,"time":"2020-01-01T11:00:00Z","op":"progress"}
        """;
    ClusterApi api = ClusterApi.to(folder);

    Recorded late = ClusterApi.await(api.record(lines.getBytes(UTF_8)));
    // It is not even JSON, which only a parser that went to its end would find.
    Recorded huge = ClusterApi.await(api.record(("[" + "{},".repeat(200_000)).getBytes(UTF_8)));

    assertThat(late.acknowledged()).isEqualTo(3);
    assertThat(late.refusal().line()).isEqualTo(4);
    assertThat(huge.refusal().reason()).contains("this line holds more");
  }

  @Test
  void aProgressLineIsTakenWithOneNodeDownAndAnotherRestarted() throws Exception {
    assertThat(append(batch("quiet", 1, record(T, "first"))).getRefusalsList()).isEmpty();
    assertThat(append(batch("quiet", 2, record(T, "second"))).getRefusalsList()).isEmpty();
    stopOneAndRestartAnother();
    ClusterApi api = ClusterApi.to(folder);

    assertThat(load(api, progress("quiet", 5, 2) + progress("new", 5, 0)))
        .isEqualTo(new Recorded(2, null));
    assertThat(append(batch("quiet", 3, record(T + SECOND, "late"))).getRefusals(0).getMessage())
        .contains("already complete");
    String acknowledged = Times.format(T + SECOND);
    for (String name : running.keySet()) {
      Map<String, String> asked =
          Map.of(
              "device", "quiet", "relation", "note", "since", acknowledged, "until", acknowledged);
      JsonNode listing =
          Json.tree(ClusterApi.await(api.only(folder.node(name)).get("tuples", asked)));
      assertThat(listing.get("records")).hasSize(2);
      assertThat(listing.get("complete").asBoolean()).as(listing.toString()).isTrue();
    }
  }

  @Test
  void aFabricWithoutCountsIsDiagnosedWithOneNodeDownAndAnotherRestarted() throws Exception {
    ClusterApi api = ClusterApi.to(folder);
    load(api, Files.readString(Path.of("../example/records.jsonl")));
    stopOneAndRestartAnother();

    Map<String, String> asked = Map.of("src", "1", "dst", "2", "until", "2026-12-30T10:04:00Z");
    JsonNode answer = Json.tree(ClusterApi.await(api.get("why", asked)));

    assertThat(answer.get("missing")).isEmpty();
  }

  private void stopOneAndRestartAnother() throws IOException {
    running.remove("recorder-1").close();
    running.remove("recorder-0").close();
    start("recorder-0");
    await()
        .atMost(LIMIT)
        .until(() -> append(batch("busy", 1, record(T, "first"))).getRefusalsList().isEmpty());
  }

  private static String progress(String device, int seconds, long afterSeq) {
    var line = new RecordJson.Progress(device, 1, T + seconds * SECOND);
    return Json.write(RecordJson.toJson(line, afterSeq)) + "\n";
  }

  private static Recorded load(ClusterApi api, String lines) throws Exception {
    return ClusterApi.await(api.record(lines.getBytes(UTF_8)));
  }

  @Test
  void aRestartOfEveryNodeKeepsWhatWasAcknowledged() throws IOException {
    assertThat(append(batch("config", 1, record(T, "first"))).getRefusalsList()).isEmpty();
    for (String name : folder.names()) {
      running.remove(name).close();
    }
    for (String name : folder.names()) {
      start(name);
    }
    awaitCaughtUp();

    assertThat(append(batch("config", 1, record(T, "other"))).getRefusals(0).getMessage())
        .contains("other content");
    assertThat(append(batch("config", 2, record(T, "second"))).getRefusalsList()).isEmpty();
  }

  @Test
  void whatAnAgentSpooledWhileCutOffIsSavedByTheNextProcess(@TempDir Path spool) throws Exception {
    AgentOptions options = new AgentOptions().spool(spool, 64 << 20);
    Agent first = Agent.connect(folder, options);
    Device device = first.device("tor-17");
    insert(List.of(device), 0, 10);
    assertThat(first.flush(LIMIT)).isTrue();
    device.holdBack(true);
    insert(List.of(device), 10, 500);
    await().atMost(LIMIT).until(() -> first.stats().memoryBytes() == 0);
    first.abort();

    try (Agent second = Agent.connect(folder, options)) {
      assertThat(second.device("tor-17").incarnation()).isEqualTo(2);
      assertThat(second.flush(LIMIT)).isTrue();
    }

    assertThat(ClusterApi.await(ClusterApi.to(folder).explain("tor-17/1/500")).vertices())
        .hasSize(1);
  }

  @Test
  void aNodeThatIsCutOffAnswersOnlyIfNoOtherDoesAndCatchesUpAfterwards() throws Exception {
    var cut = new RehearsedFault(1, "recorder-0", RehearsedFault.Kind.CUT_FROM_RECORDERS, 0, false);
    cut.begin(faults);
    await()
        .atMost(LIMIT)
        .until(() -> streams("recorder-0").nodes().stream().filter(node -> node.up()).count() == 1);
    assertThat(append(batch("config", 1, record(T, "first"))).getRefusalsList()).isEmpty();
    ClusterApi anyNode = ClusterApi.to(folder).hedgingAfter(LIMIT);
    ClusterApi isolated = anyNode.only(folder.node("recorder-0"));
    ClusterApi.await(anyNode.only(folder.node("recorder-1")).explain("config/1/1"));
    ClusterApi.await(anyNode.only(folder.node("recorder-2")).explain("config/1/1"));

    assertThat(ClusterApi.await(isolated.explain("config/1/1")).missing())
        .containsExactly(new Missing("config", Reason.UNREACHABLE));
    for (int turn = 0; turn < 3; turn++) {
      assertThat(ClusterApi.await(anyNode.explain("config/1/1")).missing()).isEmpty();
      NodeList list =
          Json.readReply(ClusterApi.await(anyNode.get("nodes", Map.of())), NodeList.class);
      assertThat(list.nodes())
          .filteredOn(node -> node.name().equals("recorder-1"))
          .noneMatch(node -> node.state().equals("down"));
      assertThat(load(anyNode, progress("config", turn + 1, 1)).refusal()).isNull();
    }

    cut.end(faults);
    awaitCaughtUp();
    assertThat(ClusterApi.await(isolated.explain("config/1/1")).missing()).isEmpty();
  }

  @Test
  void aNodeStopsThoughAWriteIsWaitingForItsPeers() throws IOException {
    running.remove("recorder-0").close();
    running.remove("recorder-1").close();
    String line =
        """
        {"device":"a","incarnation":1,"seq":1,"time":"2020-01-01T00:00:00Z","op":"insert","relation":"r","key":{},"value":{}}
        """;
    var reply = ClusterApi.to(folder).only(folder.node("recorder-2")).record(line.getBytes(UTF_8));
    await().atMost(LIMIT).until(() -> reply.isDone() || isRunning(RecordLoader.class, "load"));

    assertTimeoutPreemptively(LIMIT, running.remove("recorder-2")::close);
  }

  /** Replies to frames from inside the node hold the protocol's thread at the right moments. */
  @Test
  void aRoundThatEndsAfterTheServerHasStoppedIsNoCrash() throws Exception {
    StreamNode node = streams("recorder-2");
    Semaphore beforeTheRounds = new Semaphore(0);
    Semaphore asTheyEnd = new Semaphore(0);
    ManagedChannel channel = Channels.open(folder, "recorder-2");
    FutureTask<Void> stop =
        new FutureTask<>(
            () -> {
              running.remove("recorder-2").close();
              return null;
            });
    try {
      node.take(firstRecordOf("a"), _ -> holdUntil(beforeTheRounds));
      await().atMost(LIMIT).until(beforeTheRounds::hasQueuedThreads);
      running.remove("recorder-0").close();
      running.remove("recorder-1").close();

      // Neither gets its votes, so the agent's is given up right after this one.
      node.take(firstRecordOf("b"), _ -> holdUntil(asTheyEnd));
      long oneFrame = node.gauges().inFlightBytes();
      ClientCall<Frame, FrameReply> agent =
          channel.newCall(IngestGrpc.getAppendMethod(), CallOptions.DEFAULT);
      agent.start(new ClientCall.Listener<>() {}, new Metadata());
      agent.sendMessage(firstRecordOf("c"));
      await().atMost(LIMIT).until(() -> node.gauges().inFlightBytes() > oneFrame);
      beforeTheRounds.release();
      await().atMost(LIMIT).until(asTheyEnd::hasQueuedThreads);
      assertThat(node.gauges().inFlightBytes()).as("the agent's round is open").isPositive();

      Thread.ofPlatform().start(stop);
      await().atMost(LIMIT).until(() -> isRunning(Loop.class, "close"));
    } finally {
      beforeTheRounds.release();
      asTheyEnd.release();
      channel.shutdownNow();
    }
    stop.get();

    assertThat(node.gauges().inFlightBytes()).as("the agent's round has ended").isZero();
    assertThat(failures).isEmpty();
  }

  private static void holdUntil(Semaphore released) {
    assertThat(Uninterruptibles.tryAcquireUninterruptibly(released, LIMIT.multipliedBy(3)))
        .isTrue();
  }

  private static Frame firstRecordOf(String device) {
    return frame(List.of(batch(device, 1, record(T, "first")).build()));
  }

  private static boolean isRunning(Class<?> type, String method) {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(
            at -> at.getClassName().equals(type.getName()) && at.getMethodName().equals(method));
  }

  @Test
  void aLinkCarriesMoreThanAnyOneRequestMay() {
    ByteString block = Batches.packetBlock(T, 100_000);
    for (int seq = 1; seq <= (80 << 20) / block.size(); seq += 8) {
      Batch.Builder blocks = batch("tor-17", seq).setKind(Kind.KIND_PACKETS).setBegan(T);
      assertThat(append(blocks.addAllEntries(Collections.nCopies(8, block))).getRefusalsList())
          .isEmpty();
    }
  }

  private static void insert(Collection<Device> devices, int from, int to) {
    for (int i = from; i < to; i++) {
      Tuple tuple = Tuple.of("route", Map.of("number", Value.of(i)), Map.of());
      devices.forEach(device -> device.insert(tuple, null));
    }
  }

  private FrameReply append(Batch.Builder batch) {
    return streams("recorder-2").append(frame(List.of(batch.build()))).join();
  }

  private StreamNode streams(String name) {
    return running.get(name).streams();
  }

  private void start(String name) throws IOException {
    running.put(
        name, new Recorder(folder, name, StoreOptions.DEFAULTS, Clocks.SYSTEM, failures::add));
  }

  private void awaitCaughtUp() {
    for (String name : folder.names()) {
      await()
          .atMost(LIMIT)
          .until(
              () ->
                  streams(name).isReady()
                      && streams(name).nodes().stream()
                          .allMatch(node -> node.up() && node.caughtUp()));
    }
  }
}
