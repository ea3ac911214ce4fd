package io.fabricwise.agent;

import static io.fabricwise.agent.Samples.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.Placement;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each record is saved, inside a gap or counted as dropped, and a flush tells which. */
class LedgerTest {
  private static final Placement ONE_NODE = Placement.evenlyOver(List.of("a"));

  private final FakeCluster cluster = new FakeCluster(7);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noFlushSucceedsOnceTheAgentHasStoppedWithRecordsUnsaved(boolean closes) {
    Agent agent = cluster.instantAgent(new AgentOptions());
    Device device = agent.device("app");
    cluster.paused.addAll(FakeCluster.NODES);
    insert(device, 5);

    (closes ? (Runnable) agent::close : (Runnable) agent::abort).run();

    assertThat(List.of(flush(agent), flush(agent))).containsOnly(false);
    assertThat(agent.stats().droppedRecords()).isEqualTo(5);
  }

  @Test
  void oneDoesAfterACloseThatSavedEverything() {
    Agent agent = cluster.instantAgent(new AgentOptions());
    insert(agent.device("app"), 5);
    agent.close();

    assertThat(flush(agent)).isTrue();
  }

  @Test
  void eachThreadThatRecordedHearsOfALoss() {
    Agent agent = cluster.instantAgent(new AgentOptions());
    Device device = agent.device("app");
    insert(device, 5);
    device.abandon();

    assertThat(CompletableFuture.supplyAsync(() -> flush(agent), task -> new Thread(task).start()))
        .succeedsWithin(Duration.ofMinutes(1))
        .isEqualTo(false);
    assertThat(List.of(flush(agent), flush(agent))).containsExactly(false, true);
    assertThat(agent.stats().droppedRecords()).isEqualTo(5);
  }

  @Test
  void aFlushWaitsUntilAllDroppedChangesAreRestated() {
    Agent agent = cluster.instantAgent(dropping());
    dropManyLargeChanges(agent.device("app"));

    assertThat(flush(agent)).isTrue();

    assertThat(inserts("app")).hasSize(100);
  }

  @Test
  void closingSpoolsTheChangesThatWereStillToRestate(@TempDir Path folder) {
    Agent agent = cluster.instantAgent(dropping().spool(folder, 64 << 20));
    dropManyLargeChanges(agent.device("app"));
    cluster.paused.addAll(FakeCluster.NODES);
    agent.close();
    cluster.heal();

    try (Agent next = cluster.instantAgent(new AgentOptions().spool(folder, 64 << 20))) {
      assertThat(flush(next)).isTrue();
    }

    assertThat(inserts("app")).hasSize(100);
  }

  @Test
  void noFlushSucceedsWhileADeviceHasLostTrack() {
    Agent agent = cluster.instantAgent(dropping());
    Device device = agent.device("app");
    insert(device, 5000);

    assertThat(device.hasLostTrack()).isTrue();
    assertThat(List.of(flush(agent), flush(agent))).containsOnly(false);
  }

  @Test
  void aRestatedChangeCitesItsGapWhereAKeyWouldNowMeanALaterVersion() {
    Agent agent = cluster.instantAgent(dropping());
    Device device = agent.device("app");
    dropManyLargeChanges(device);
    RecordId byId = new RecordId("config", 1, 1);
    Cause byKey = new Cause.ByKey("config", entry(1, 1).key());
    RecordId gap = device.derive(entry(7, 7), "place", List.of(byKey, byId));

    assertThat(flush(agent)).isTrue();

    assertThat(cluster.history.export("app"))
        .filteredOn(record -> record.op() == Op.DERIVE)
        .map(StateRecord::causes)
        .containsExactly(List.of(gap, byId));
  }

  @Test
  void aFlushSavesTheCountsOfAnIntervalThatIsStillOpen() {
    Agent agent = cluster.instantAgent(new AgentOptions());
    Device device = agent.device("tor-1");
    for (int count : List.of(7, 1000)) {
      device.sent(agent.now(), Samples.PAIR, count);
      assertThat(flush(agent)).isTrue();
    }
    agent.abort();

    assertThat(
            Samples.traffic(cluster.history, "tor-1").items().stream()
                .mapToLong(Counts.PairRow::packets)
                .sum())
        .isEqualTo(1007);
  }

  @Test
  void aDroppedKeyIsOneKeyHoweverItIsSpelt() {
    Agent agent = cluster.instantAgent(dropping());
    Device device = agent.device("app");
    dropManyLargeChanges(device);
    Tuple route = Tuple.of("entry", Map.of("key", "10.3.135.0/24"), Map.of());

    device.insert(route, null);
    device.delete(
        Tuple.of("entry", Map.of("key", new Value.Text("10.3.135.0/24")), Map.of()), null);
    device.insert(route, null);

    assertThat(flush(agent)).isTrue();
    assertThat(Samples.entriesAt(cluster.history, "app", agent.now())).contains(route);
  }

  @Test
  void droppedChangesAreRememberedOnlyAsFarAsTheirSizesAllow() {
    Device device = cluster.instantAgent(dropping().memoryBytes(1 << 20)).device("app");

    for (int i = 0; i < 100; i++) {
      device.insert(Tuple.of("r", Map.of("k", i), Map.of("v", "x".repeat(30_000))), null);
    }

    assertThat(device.hasLostTrack()).isTrue();
  }

  @Test
  void aDroppedAggregateOfADeviceWithALongNameIsRestated() {
    Agent agent = cluster.instantAgent(dropping());
    Device device = agent.device("x".repeat(70));
    dropManyLargeChanges(device);
    List<Cause.ByKey> keys =
        IntStream.range(0, 4000).mapToObj(i -> new Cause.ByKey("c", entry(i, i).key())).toList();

    device.derive(entry(7, 7), "sum", keys);

    assertThat(flush(agent)).isTrue();
    assertThat(Samples.entriesAt(cluster.history, device.name(), agent.now()))
        .contains(entry(7, 7));
  }

  @Test
  void aLeftoverSpoolIsSavedUpToATakeoverAndFailsOneFlush(@TempDir Path folder) {
    AgentOptions options = new AgentOptions().spool(folder, 1 << 20);
    Agent first = cluster.instantAgent(options);
    recordAcrossATakeover(first);
    first.close();

    try (Agent next = cluster.instantAgent(options)) {
      assertThat(List.of(flush(next), flush(next))).containsExactly(false, true);
    }

    assertSavedUpToTheTakeover();
  }

  @Test
  void soIsTheBacklogOfAWriterThatIsStillRunning() {
    Agent agent = cluster.instantAgent(new AgentOptions());
    Device zombie = recordAcrossATakeover(agent);

    zombie.holdBack(false);
    cluster.run(2 * Times.SECOND);

    assertThat(zombie.isStopped()).isTrue();
    assertSavedUpToTheTakeover();
    assertThat(agent.stats().droppedRecords()).isEqualTo(3);
  }

  @Test
  void aSupersededWriterTakesItsNameBackOnlyByAbandoningItsDevice() {
    Agent old = cluster.instantAgent(new AgentOptions());
    old.device("app");
    cluster.run(Times.MILLISECOND);
    Device heir = cluster.open(cluster.agent(new AgentOptions()), "app");
    cluster.run(Times.SECOND);

    assertThatThrownBy(() -> insert(old.device("app"), 1)).hasMessageContaining("another writer");
    cluster.run(Times.SECOND);
    assertThat(List.of(flush(old), flush(old))).containsOnly(false);
    assertThat(heir.isStopped()).isFalse();

    old.device("app").abandon();
    cluster.open(old, "app").restated();
    cluster.runUntil(heir::isStopped);
    assertThat(flush(old)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aConnectionThatThrowsIsMadeAgain(boolean whenConnecting) {
    Agent agent = cluster.agent(new AgentOptions());
    Device device = cluster.open(agent, "app");
    if (whenConnecting) {
      cluster.connectFailure = new UncheckedIOException(new IOException("Too many open files"));
      FakeCluster.NODES.forEach(cluster::kill);
    } else {
      cluster.sendFailure = new OutOfMemoryError("Direct buffer memory");
    }
    insert(device, 5);
    cluster.run(Times.SECOND);

    cluster.heal();

    cluster.runUntil(() -> device.acknowledgedSeq() == 5);
  }

  @Test
  void anAgentThatFailsSpillsWhatItHolds(@TempDir Path folder) throws InterruptedException {
    AtomicBoolean broken = new AtomicBoolean();
    AgentOptions options = new AgentOptions().startAt(FakeCluster.START).spool(folder, 1 << 20);
    options.ticker(
        () -> {
          if (Thread.currentThread().getName().equals("agent-state") && broken.getAndSet(false)) {
            throw new IllegalStateException("a fault in the thread that all devices share");
          }
          return 0;
        });
    Agent agent = Agent.start(new MemoryTransport(cluster.history), ONE_NODE, options);
    Device device = agent.device("app");
    device.holdBack(true);
    insert(device, 5);

    broken.set(true);
    while (agent.stats().memoryBytes() > 0) {
      Thread.sleep(5);
    }

    agent.abort();
    assertThat(flush(agent)).isFalse();
    try (Agent next = Agent.into(cluster.history, options)) {
      assertThat(flush(next)).isTrue();
    }
    assertThat(inserts("app")).hasSize(5);
  }

  @Test
  void closeWaitsOnAThreadThatIsInterrupted() {
    AgentOptions options = new AgentOptions().startAt(FakeCluster.START);
    try (Agent agent = Agent.start(new MemoryTransport(cluster.history), ONE_NODE, options)) {
      Device device = agent.device("app");
      device.holdBack(true);
      insert(device, 20_000);
      device.holdBack(false);
      Thread.currentThread().interrupt();
    }

    assertThat(Thread.interrupted()).isTrue();
    assertThat(inserts("app")).hasSize(20_000);
  }

  @Test
  void aDeviceWhoseRecordersAreStuckDoesNotHangTheOthers() {
    Agent agent = cluster.instantAgent(new AgentOptions().memoryBytes(16 << 10));
    Device stuck = agent.device("stuck");
    Device sound = agent.device("sound");
    cluster.busy.add("stuck");
    assertThatThrownBy(() -> insert(stuck, 1000)).isInstanceOf(RefusedException.class);

    insert(sound, 10);

    cluster.runUntil(() -> sound.acknowledgedSeq() == 10);
  }

  @Test
  void countsOfHistoryWaitForRoom() {
    long start = FakeCluster.START - Times.DAY;
    Agent agent = Agent.into(cluster.history, new AgentOptions().startAt(start).memoryBytes(8192));
    Device device = agent.device("tor-1");
    for (long time = start; time < start + 300 * Times.SECOND; time += Times.SECOND) {
      agent.advanceTo(time);
      for (int rack = 0; rack < 200; rack++) {
        device.sent(time, new RackPair(1, rack), 1 + (time / 7 + rack * 7919L) % 100_000);
      }
      assertThat(agent.stats().memoryBytes()).isLessThan(2 * 8192);
    }
    agent.advanceTo(start + Times.HOUR);

    assertThat(flush(agent)).isTrue();
    assertThat(cluster.history.coverage("tor-1", StreamKind.COUNTS).holes()).isEmpty();
  }

  @Test
  void packetsThatWereNotYetInABlockCountAsDropped() {
    Agent agent = cluster.instantAgent(new AgentOptions());
    Device device = agent.device("tor-1");
    device.ended(agent.now(), Samples.flow(Outcome.DELIVERED), Samples.train(agent.now(), 7));

    agent.abort();

    assertThat(agent.stats().droppedPackets()).isEqualTo(7);
  }

  private Device recordAcrossATakeover(Agent agent) {
    Device device = agent.device("app");
    device.holdBack(true);
    cluster.run(Times.MILLISECOND);
    insert(device, 50);
    cluster.run(Times.SECOND);
    insert(device, 50);
    cluster.run(Times.SECOND);
    cluster.open(cluster.agent(new AgentOptions()), "app").restated();
    cluster.run(Times.SECOND);
    insert(device, 3);
    return device;
  }

  private void assertSavedUpToTheTakeover() {
    assertThat(inserts("app")).hasSize(100);
    assertThat(cluster.history.coverage("app", StreamKind.STATE).lives().get(0).completeThrough())
        .isGreaterThan(inserts("app").get(49).time());
  }

  private static AgentOptions dropping() {
    return new AgentOptions().memoryBytes(64 << 10).whenFull(WhenFull.DROP);
  }

  private static void dropManyLargeChanges(Device device) {
    for (int i = 0; i < 100; i++) {
      device.insert(Tuple.of("large", Map.of("key", i), Map.of("text", "x".repeat(8000))), null);
    }
    assertThat(device.hasLostTrack()).isFalse();
  }

  private static void insert(Device device, int changes) {
    IntStream.range(0, changes).forEach(i -> device.insert(entry(i, i), null));
  }

  private static boolean flush(Agent agent) {
    return agent.flush(Duration.ofMinutes(1));
  }

  private List<StateRecord> inserts(String device) {
    return cluster.history.export(device).stream().filter(each -> each.op() == Op.INSERT).toList();
  }
}
