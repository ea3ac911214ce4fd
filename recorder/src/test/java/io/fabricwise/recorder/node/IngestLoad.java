package io.fabricwise.recorder.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.agent.Device;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Train;
import io.fabricwise.recorder.streams.simulation.Batches;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * A measurement, not a test of speed: five recorder processes take records, counts and packets from
 * 6,000 devices while one is paused and then one is killed. It runs only when given a rate.
 */
@EnabledIfSystemProperty(named = "load.records", matches = "\\d+")
class IngestLoad {
  private static final int DEVICES = 6_000;
  private static final int PHASE_SECONDS = Integer.getInteger("load.seconds", 10);

  private final int recordsPerSecond = Integer.getInteger("load.records", 0);
  private final int packetsPerSecond = Integer.getInteger("load.packets", 0);
  private volatile boolean loading = true;

  @Test
  void measure(@TempDir Path directory) throws Exception {
    LocalCluster cluster =
        new LocalCluster(
            LocalCluster.create(directory, 5),
            List.of(
                System.getProperty("load.jvm", "-Xmx2g -XX:ActiveProcessorCount=4").split(" ")));
    try {
      cluster.up();
      try (Agent agent = Agent.connect(cluster.folder(), new AgentOptions())) {
        List<Device> devices =
            List.copyOf(
                agent
                    .devices(IntStream.range(0, DEVICES).mapToObj(i -> "tor-" + i).toList())
                    .values());
        List<Thread> producers =
            List.of(
                Thread.ofPlatform().start(() -> writeRecords(devices)),
                Thread.ofPlatform().start(() -> writePackets(agent, devices)));
        try {
          phases(cluster, agent);
        } finally {
          loading = false;
        }
        for (Thread producer : producers) {
          producer.join();
        }
        assertThat(agent.flush(Duration.ofMinutes(1))).isTrue();
      }
    } finally {
      for (String name : cluster.folder().names()) {
        cluster.kill(name);
      }
    }
  }

  private void phases(LocalCluster cluster, Agent agent) throws Exception {
    phase("warming up", cluster, agent);
    phase("warming up", cluster, agent);
    phase("all well", cluster, agent);
    if (!Boolean.parseBoolean(System.getProperty("load.faults", "true"))) {
      return;
    }
    cluster.pause("recorder-1");
    phase("one paused", cluster, agent);
    cluster.resume("recorder-1");
    phase("catching up", cluster, agent);
    phase("all well", cluster, agent);
    cluster.kill("recorder-3");
    phase("one killed", cluster, agent);
    cluster.start("recorder-3");
    phase("restarting", cluster, agent);
    phase("catching up", cluster, agent);
  }

  private void phase(String name, LocalCluster cluster, Agent agent) throws Exception {
    agent.takeAckMicros();
    Duration before = cpu(cluster);
    Thread.sleep(PHASE_SECONDS * 1_000L);
    Histogram waits = agent.takeAckMicros();
    System.out.printf(
        Locale.ROOT,
        "load: %-12s %7d records/s  p50 %5.1f  p99 %6.1f  max %6.1f ms  %4.1f cores%n",
        name,
        waits.getTotalCount() / PHASE_SECONDS,
        waits.getValueAtPercentile(50) / 1e3,
        waits.getValueAtPercentile(99) / 1e3,
        waits.getMaxValue() / 1e3,
        cpu(cluster).minus(before).toMillis() / 1e3 / PHASE_SECONDS);
  }

  private static Duration cpu(LocalCluster cluster) throws IOException {
    Duration total = Duration.ZERO;
    for (String name : cluster.folder().names()) {
      total =
          total.plus(
              cluster
                  .process(name)
                  .flatMap(p -> p.info().totalCpuDuration())
                  .orElse(Duration.ZERO));
    }
    return total;
  }

  private void writeRecords(List<Device> devices) {
    Random random = new Random(1);
    List<Tuple> routes =
        IntStream.range(0, 5_376)
            .mapToObj(
                rack ->
                    Tuple.of(
                        "route",
                        Map.of(
                            "dst", Prefix.parse("10.%d.%d.0/24".formatted(rack / 256, rack % 256))),
                        Map.of("via", Value.of(rack / 48))))
            .toList();
    paced(
        recordsPerSecond,
        done -> {
          // Skewed, so that a few devices are busy and most send a record or two in a frame.
          Device device = devices.get((int) (DEVICES * Math.pow(random.nextDouble(), 3)));
          RecordId cause = new RecordId("app-routing", 1, 1 + done / 4);
          device.derive(routes.get(random.nextInt(routes.size())), "rack_routes", List.of(cause));
        });
  }

  private void writePackets(Agent agent, List<Device> devices) {
    int length = 500;
    Random random = new Random(2);
    Train train = new Train();
    paced(
        packetsPerSecond / length,
        done -> {
          Device device = devices.get((int) (done % DEVICES));
          long now = agent.now();
          train.clear();
          for (int i = 0, at = 0; i < length; i++, at += random.nextInt(200)) {
            train.add(now - 100_000 + at, 66 + random.nextInt(1_400), i);
          }
          Flow flow = Batches.flowThrough(new RecordId(device.name(), device.incarnation(), 1));
          device.ended(now, flow, train);
        });
  }

  private void paced(int perSecond, LongConsumer step) {
    long start = System.nanoTime();
    for (long done = 0; loading; LockSupport.parkNanos(500_000)) {
      for (long due = (long) ((System.nanoTime() - start) / 1e9 * perSecond);
          done < due && loading; ) {
        step.accept(done++);
      }
    }
  }
}
