package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.agent.Device;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.api.ExportPage;
import io.fabricwise.model.codec.Json;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;

/** An agent that records without pause, and a reader that must find each acknowledged record. */
final class SteadyLoad implements AutoCloseable {
  private static final Duration LIMIT = Duration.ofMinutes(3);

  private final ClusterFolder folder;
  private final Agent agent;
  private final List<Device> devices;
  private final ClusterApi api;
  private final AtomicInteger rounds = new AtomicInteger();
  private final Lock asking = new ReentrantLock(true);
  private final CompletableFuture<Void> work;
  private volatile boolean running = true;

  SteadyLoad(ClusterFolder folder) throws Exception {
    this.folder = folder;
    agent = Agent.connect(folder, new AgentOptions());
    devices =
        List.copyOf(
            agent.devices(IntStream.range(0, 48).mapToObj(i -> "tor-" + i).toList()).values());
    api = ClusterApi.to(folder);
    work = CompletableFuture.runAsync(this::recordAndAsk, task -> new Thread(task).start());
  }

  private void recordAndAsk() {
    for (int round = 0; running; round = rounds.incrementAndGet()) {
      Tuple tuple = Tuple.of("route", Map.of("number", Value.of(round)), Map.of());
      devices.forEach(device -> device.insert(tuple, null));
      Device device = devices.get(round % devices.size());
      await()
          .atMost(LIMIT)
          .pollInterval(Duration.ofMillis(20))
          .until(() -> device.acknowledgedSeq() == device.lastSeq());
      RecordId id = new RecordId(device.name(), device.incarnation(), device.acknowledgedSeq());
      asking.lock();
      try {
        assertThat(api.explain(id.toString()).join().missing()).as("%s", id).isEmpty();
      } finally {
        asking.unlock();
      }
    }
  }

  /**
   * Puts off the next question until this is closed, for a time in which only one node runs. One
   * node alone may hold a record without knowing that it was acknowledged.
   */
  AutoCloseable askingLater() {
    asking.lock();
    return asking::unlock;
  }

  RecordId lastAcknowledged() {
    Device device = devices.getFirst();
    return new RecordId(device.name(), device.incarnation(), device.acknowledgedSeq());
  }

  /** Returns once every device has recorded something more, and nothing has failed so far. */
  void awaitProgress() {
    int wanted = rounds.get() + 3;
    await().atMost(LIMIT).until(() -> rounds.get() >= wanted || work.isDone());
    if (work.isDone()) {
      work.join();
    }
  }

  /** Stops, and checks that the cluster holds every record, without a gap. */
  void finishAndCheck() throws Exception {
    awaitProgress();
    running = false;
    work.join();
    assertThat(agent.flush(LIMIT)).isTrue();
    ClusterApi later = ClusterApi.to(ClusterFolder.read(folder.path()));
    for (Device device : devices) {
      assertThat(exported(later, device.name())).isEqualTo(device.lastSeq());
    }
  }

  private static long exported(ClusterApi api, String device) {
    long records = 0;
    for (RecordId from = new RecordId(device, 1, 1); from != null; ) {
      byte[] json = api.get("export", Map.of("device", device, "from", from.toString())).join();
      ExportPage page = Json.read(json, ExportPage.class);
      assertThat(page.incomplete()).as(device).isNull();
      records += page.lines().stream().filter(line -> line.has("seq")).count();
      from = page.next();
    }
    return records;
  }

  @Override
  public void close() {
    running = false;
    agent.close();
  }
}
