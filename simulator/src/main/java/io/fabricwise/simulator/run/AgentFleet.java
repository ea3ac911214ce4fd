package io.fabricwise.simulator.run;

import com.google.common.collect.Lists;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.client.LinkThreads;
import io.fabricwise.model.Times;
import io.fabricwise.simulator.dataplane.Agents;
import io.fabricwise.simulator.fabric.Layout;
import io.fabricwise.simulator.hosts.Hosts;
import io.fabricwise.simulator.run.plan.Plan;
import io.fabricwise.simulator.scenario.Clocks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Starts the agents of one share of a live run. Each stands for a machine. */
final class AgentFleet {
  private static final int SWITCHES_PER_AGENT = 3000;
  private static final long BYTES = Runtime.getRuntime().maxMemory() / 6;

  /**
   * Real agents would each have a machine. More than this many in a process would starve its
   * network threads, with their wake-ups and with their handshakes.
   */
  private static final int FEW = 16;

  private static final int AGENTS_PER_NETWORK_THREAD = 256;

  private AgentFleet() {}

  static Agents start(
      Plan plan,
      Hosts hosts,
      long initialTime,
      LongSupplier watermark,
      Function<AgentOptions, Agent> connect) {
    int count = count(plan, hosts.count());
    int[] own = Layout.ofHosts(plan.fabric(), hosts.count()).switchesOf(hosts.here());
    var random = new SplittableRandom(plan.scenario().seed() + hosts.here());
    LinkThreads.multiply(Math.ceilDiv(count, AGENTS_PER_NETWORK_THREAD));
    List<Agent> all = new ArrayList<>();
    var agents = new Agents(all);
    try {
      for (List<Integer> group : Lists.partition(IntStream.range(0, count).boxed().toList(), FEW)) {
        for (int index : group) {
          var options =
              new AgentOptions()
                  .memoryBytes(memoryBytes(index, count))
                  .ticker(wrongClock(plan.scenario().clocks(), random))
                  .startAt(initialTime)
                  .countsWatermark(watermark);
          boolean ownThreads = count <= FEW || index == 0;
          all.add(
              connect.apply(ownThreads ? options : options.threads(Thread.ofVirtual().factory())));
        }
        // Opening waits for the cluster, so only one group at a time shakes hands.
        try (ExecutorService opening = Executors.newVirtualThreadPerTaskExecutor()) {
          group.stream()
              .map(
                  index -> {
                    List<String> names =
                        Arrays.stream(own)
                            .filter(number -> Agents.indexOfSwitch(number, count) == index)
                            .mapToObj(plan.fabric()::name)
                            .toList();
                    return CompletableFuture.runAsync(() -> all.get(index).devices(names), opening);
                  })
              .toList()
              .forEach(Hosts::await);
        }
      }
    } catch (RuntimeException e) {
      agents.close();
      throw e;
    }
    return agents;
  }

  private static int count(Plan plan, int shares) {
    int given = plan.scenario().recorders().agents();
    // Alone, it takes a second agent to have two clocks.
    return given > 0
        ? Math.ceilDiv(given, shares)
        : (shares == 1 ? 1 : 0) + Math.ceilDiv(plan.fabric().size(), SWITCHES_PER_AGENT * shares);
  }

  /** The first serves the controllers too. */
  static long memoryBytes(int agent, int agents) {
    return BYTES / (agent == 0 ? Math.min(agents, 3) : agents);
  }

  /** The agent reads only a monotonic clock, so that is the one to be wrong. */
  private static LongSupplier wrongClock(Clocks clocks, SplittableRandom random) {
    long skew = Math.round(clocks.skewMillis() * Times.MILLISECOND * random.nextDouble(-1, 1));
    double rate = 1 + clocks.driftPpm() * 1e-6 * (random.nextBoolean() ? 1 : -1);
    long origin = System.nanoTime();
    return () -> Times.DAY + skew + (long) ((System.nanoTime() - origin) * rate / 1000);
  }
}
