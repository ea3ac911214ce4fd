package io.fabricwise.simulator.run;

import static java.util.Objects.requireNonNullElse;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentStats;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.simulator.hosts.Call;
import io.fabricwise.simulator.hosts.Call.Nothing;
import io.fabricwise.simulator.hosts.Codec;
import io.fabricwise.simulator.hosts.Hosts;
import io.fabricwise.simulator.scenario.Span;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;

/** The running totals of all shares. */
final class Gauges {
  /** One share's totals since its agents started. */
  record Totals(
      List<AgentStats> agents,
      long droppedByFaults,
      long changes,
      long sentPackets,
      long cpuNanos,
      long networkCpuNanos,
      List<Boolean> backedUp,
      List<Boolean> givingWay,
      double trafficLagSeconds,
      double longestCrossingSeconds,
      double changeLagSeconds,
      double stepLagSeconds,
      List<Span> lateSteps) {}

  /** Every share's, at about one moment. */
  record Sum(List<Totals> shares) {
    long ofAgents(ToLongFunction<AgentStats> figure) {
      return shares.stream().flatMap(share -> share.agents().stream()).mapToLong(figure).sum();
    }

    long of(ToLongFunction<Totals> figure) {
      return shares.stream().mapToLong(figure).sum();
    }

    double most(ToDoubleFunction<Totals> figure) {
      return shares.stream().mapToDouble(figure).max().orElseThrow();
    }

    boolean backedUp() {
      return shares.stream().anyMatch(share -> share.backedUp().contains(true));
    }
  }

  private static final Call<Nothing, Totals> TOTALS =
      Call.query("totals", Codec.json(Totals.class));
  private static final Call<Nothing, Histogram> ACKS =
      Call.query("acks", new Codec<>(Gauges::write, Gauges::readHistogram));
  private static final Call<Nothing, List<String>> NOT_MADE =
      Call.query("not-made", Codec.TEXT.list());

  private final Hosts hosts;

  /** CPU time by thread id, so that a thread that ends keeps its part. */
  private final Map<Long, Long> networkThreads = new HashMap<>();

  private final Map<String, Long> droppedByDevice = new HashMap<>();
  private long droppedByFaults;
  private double readAt;

  Gauges(Playback playback) {
    Simulation simulation = playback.simulation;
    hosts = simulation.hosts;
    hosts.serve(
        TOTALS,
        _ ->
            new Totals(
                simulation.agents.all().stream().map(Agent::stats).toList(),
                droppedByFaults(playback),
                simulation.network.changes(),
                simulation.traffic.offered(),
                ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos(),
                networkCpuNanos(),
                playback.backedUp(),
                simulation.agents.all().stream().map(Agent::isGivingWay).toList(),
                playback.trafficLagSeconds(),
                simulation.traffic.longestCrossingSeconds(),
                playback.changeLagSeconds(),
                playback.lateSteps.mostSeconds(),
                playback.lateSteps.spans()));
    hosts.serve(
        ACKS, _ -> sum(simulation.agents.all().stream().map(Agent::takeAckMicros).toList()));
    hosts.serve(NOT_MADE, _ -> simulation.agentFaults.notMade());
  }

  /** The records and packets that devices have dropped while they were crashed or cut off. */
  private synchronized long droppedByFaults(Playback playback) {
    var span = new Span(readAt, Math.max(readAt, playback.seconds()));
    readAt = span.to();
    for (Agent agent : playback.simulation.agents.all()) {
      agent
          .droppedByDevice()
          .forEach(
              (device, dropped) -> {
                long before = requireNonNullElse(droppedByDevice.put(device, dropped), 0L);
                if (playback.simulation.agentFaults.hasHit(device, span)) {
                  droppedByFaults += dropped - before;
                }
              });
    }
    return droppedByFaults;
  }

  /**
   * Of the network threads, which carry the agents' frames, and what shares send each other too.
   */
  private synchronized long networkCpuNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
      if (thread != null && thread.getThreadName().matches("(grpc|links)-.*")) {
        long id = thread.getThreadId();
        networkThreads.merge(id, Math.max(0, threads.getThreadCpuTime(id)), Math::max);
      }
    }
    return networkThreads.values().stream().mapToLong(Long::longValue).sum();
  }

  Sum read() {
    return new Sum(hosts.all(TOTALS));
  }

  /** The waits for acknowledgement since the last call. */
  Histogram takeAckMicros() {
    return sum(hosts.all(ACKS));
  }

  /** The faults of agents that no share could make. */
  List<String> faultsNotMade() {
    List<List<String>> each = hosts.all(NOT_MADE);
    return each.getFirst().stream()
        .filter(fault -> each.stream().allMatch(share -> share.contains(fault)))
        .toList();
  }

  private static Histogram sum(List<Histogram> parts) {
    var sum = new Histogram(3);
    parts.forEach(sum::add);
    return sum;
  }

  private static void write(Wire.Out out, Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoByteBuffer(buffer);
    out.bytes(Arrays.copyOf(buffer.array(), length));
  }

  private static Histogram readHistogram(Wire.In in) {
    return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(in.bytes()), 0);
  }
}
