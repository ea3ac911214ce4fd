package io.fabricwise.agent;

import static io.fabricwise.agent.Samples.PAIR;
import static io.fabricwise.agent.Samples.entry;
import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.wire.Batch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A writer with a spool is stopped, killed, refused and superseded at random moments. The test
 * reads the spool's files itself. Run more seeds with {@code -Dspool.seeds=1000}.
 */
class SpoolFaultsTest {
  private static final List<String> NAMES = List.of("tor-1", "tor-2", "tor-3");
  private static final int STEPS = 40;

  private record Place(StreamId stream, long seq) {}

  @TempDir private Path folder;
  private final Map<String, CompletableFuture<Device>> devices = new LinkedHashMap<>();
  private final Map<Place, ByteString> everSpooled = new LinkedHashMap<>();

  /** The changes that this process has made on each device, since it last abandoned that. */
  private final Map<Device, List<RecordId>> recorded = new LinkedHashMap<>();

  private final Set<Agent> stopped = new LinkedHashSet<>();
  private Random random;
  private FakeCluster cluster;
  private Agent agent;

  /** Whether the cluster may have told this process that it will never take some changes. */
  private boolean refused;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("spool.seeds", 25));
  }

  @AfterEach
  void closeSpool() {
    agent.abort();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatWasSpooledIsSavedOrStillOnDisk(long seed) {
    random = new Random(seed);
    cluster = new FakeCluster(seed);
    cluster.poller =
        each -> {
          if (!stopped.contains(each)) {
            each.poll();
          }
        };
    start();
    cluster.runUntil(() -> devices.values().stream().allMatch(CompletableFuture::isDone));
    cluster.busy.addAll(NAMES);
    runFor(2 * SECOND);

    for (int step = 0; step < STEPS; step++) {
      disturb();
      checkNothingSpooledIsGone();
      runFor(random.nextInt(1500) * MILLISECOND);
    }

    agent.abort();
    cluster.heal();
    start();
    cluster.run(15 * SECOND);
    checkNothingSpooledIsGone();
    assertThat(everSpooled).isNotEmpty();
    assertThat(everSpooled.keySet())
        .as("entries that a healthy cluster would take, and that were never sent")
        .noneMatch(place -> !isSaved(place) && canBeSaved(place));
  }

  private void disturb() {
    String name = NAMES.get(random.nextInt(NAMES.size()));
    switch (random.nextInt(12)) {
      case 0 -> cluster.heal();
      case 1 -> cluster.busy.addAll(NAMES);
      case 2 -> FakeCluster.NODES.forEach(cluster::kill);
      case 3 -> cluster.stalledKinds.add(StreamKind.values()[random.nextInt(3)]);
      case 4 -> cluster.loss = 0.3;
      case 5 -> refuseEverything();
      case 6 -> supersede(name);
      case 7 -> reopen(name, false);
      case 8 -> reopen(name, true);
      case 9 -> {
        agent.abort();
        start();
      }
      default -> stopCleanly(random.nextBoolean());
    }
  }

  private void refuseEverything() {
    refused = true;
    cluster.heal();
    cluster.rejecting.addAll(FakeCluster.NODES);
  }

  /** Its claim gets through while this writer's entries wait. */
  private void supersede(String name) {
    refused = true;
    cluster.heal();
    Agent rival = cluster.instantAgent(new AgentOptions());
    stopped.add(agent);
    cluster.open(rival, name);
    stopped.remove(agent);
    rival.abort();
    stopped.add(rival);
  }

  private void reopen(String name, boolean abandoning) {
    Device device = opened(name);
    if (device != null && abandoning) {
      device.abandon();
      recorded.remove(device);
    } else if (device != null) {
      device.end();
    }
    devices.put(name, agent.open(name));
  }

  /** Unless it was refused, a clean stop loses none of what was only in memory either. */
  private void stopCleanly(boolean asAnAdapter) {
    if (asAnAdapter) {
      agent.endDevices();
    }
    agent.close();
    Map<Place, ByteString> onDisk = readSpool();
    assertThat(recorded.values().stream().flatMap(List::stream))
        .map(id -> new Place(id.stream(), id.seq()))
        .allMatch(place -> refused || isSaved(place) || onDisk.containsKey(place));
    start();
  }

  private void start() {
    stopped.add(agent);
    recorded.clear();
    refused = !cluster.rejecting.isEmpty();
    agent = cluster.agentOfThisBoot(new AgentOptions().spool(folder, 1 << 20));
    NAMES.forEach(name -> devices.put(name, agent.open(name)));
  }

  private Device opened(String name) {
    CompletableFuture<Device> device = devices.get(name);
    return device.isDone() && !device.isCompletedExceptionally() ? device.join() : null;
  }

  private void runFor(long micros) {
    for (long end = cluster.ticks + micros; cluster.ticks < end; ) {
      Device device = opened(NAMES.get(random.nextInt(NAMES.size())));
      if (device != null && !device.isStopped()) {
        RecordId id = device.insert(entry(random.nextInt(9), cluster.ticks), null);
        recorded.computeIfAbsent(device, unused -> new ArrayList<>()).add(id);
        long now = agent.now();
        device.sent(now, PAIR, 3);
        device.ended(now, Samples.flow(Outcome.DELIVERED), Samples.train(now, 3));
      }
      cluster.run(random.nextInt(300) * MILLISECOND);
      checkNothingSpooledIsGone();
    }
  }

  private void checkNothingSpooledIsGone() {
    Map<Place, ByteString> onDisk = readSpool();
    everSpooled.putAll(onDisk);
    assertThat(everSpooled.keySet())
        .as("spooled entries that are neither saved nor on disk")
        .noneMatch(place -> !onDisk.containsKey(place) && !isSaved(place));
  }

  private boolean isSaved(Place place) {
    List<ByteString> saved = cluster.entriesOf(place.stream());
    return place.seq() <= saved.size()
        && (!everSpooled.containsKey(place)
            || saved.get((int) place.seq() - 1).equals(everSpooled.get(place)));
  }

  /** Whether it is its stream's next, and not a change from after a successor began. */
  private boolean canBeSaved(Place place) {
    StreamId stream = place.stream();
    return place.seq() == cluster.entriesOf(stream).size() + 1
        && cluster.history.coverage(stream.device(), StreamKind.STATE).lives().stream()
            .noneMatch(
                life ->
                    stream.kind() == StreamKind.STATE
                        && life.incarnation() > stream.incarnation()
                        && life.began() < RecordCodec.time(everSpooled.get(place).toByteArray()));
  }

  private Map<Place, ByteString> readSpool() {
    Map<Place, ByteString> entries = new LinkedHashMap<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path path : files.filter(it -> it.toString().endsWith(".spool1")).sorted().toList()) {
        try (SpoolFile file = new SpoolFile(path)) {
          for (long offset = 0; offset < file.length(); ) {
            Batch run = file.read(offset);
            for (int i = 0; i < run.getEntriesCount(); i++) {
              entries.put(new Place(Batches.stream(run), run.getFirstSeq() + i), run.getEntries(i));
            }
            offset += SpoolFile.sizeOf(run);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return entries;
  }
}
