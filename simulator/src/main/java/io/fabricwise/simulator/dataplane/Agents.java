package io.fabricwise.simulator.dataplane;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentStats;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The agents of a simulation. Each stands for a machine, with its own clock and connections. The
 * first serves the controllers, and the switches are dealt among them all.
 */
public record Agents(List<Agent> all) implements AutoCloseable {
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
    boolean flushed = true;
    for (Agent agent : all) {
      flushed &= agent.flush(limit);
    }
    return flushed;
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
