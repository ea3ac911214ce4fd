package io.fabricwise.simulator.dataplane;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentStats;
import io.fabricwise.simulator.hosts.Hosts;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * The agents of a simulation. Each stands for a machine, with its own clock and connections. The
 * first serves the controllers, and the switches are dealt among them all.
 */
public record Agents(List<Agent> all) implements AutoCloseable {
  /** So many take their turns on the caller's thread. */
  private static final int FEW = 32;

  private static final int AT_ONCE = 64;

  public Agent controllers() {
    return all.getFirst();
  }

  Agent ofSwitch(int number) {
    return all.get(indexOfSwitch(number, all.size()));
  }

  /** Which of a share's agents serves a switch. */
  public static int indexOfSwitch(int number, int agents) {
    return number % agents;
  }

  /** Cluster time. */
  public long now() {
    return controllers().now();
  }

  /** Moves backdated or virtual time on. */
  public void advanceTo(long time) {
    all.forEach(agent -> agent.advanceTo(time));
  }

  /** Returns whether all that was recorded so far is acknowledged. */
  public boolean flush(Duration limit) {
    var flushed = new AtomicBoolean(true);
    each(
        agent -> {
          if (!agent.flush(limit)) {
            flushed.set(false);
          }
        });
    return flushed.get();
  }

  /** For work that waits for the cluster. Many agents do it side by side. */
  public void each(Consumer<Agent> work) {
    if (all.size() <= FEW) {
      all.forEach(work);
      return;
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE)) {
      all.stream()
          .map(agent -> CompletableFuture.runAsync(() -> work.accept(agent), threads))
          .toList()
          .forEach(Hosts::await);
    }
  }

  /** One of the agents' totals, over them all. */
  public long total(ToLongFunction<AgentStats> figure) {
    return all.stream().map(Agent::stats).mapToLong(figure).sum();
  }

  /** Stops at once, with whatever is still unacknowledged. */
  @Override
  public void close() {
    all.forEach(Agent::abort);
  }
}
