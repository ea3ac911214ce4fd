package io.fabricwise.simulator.control;

import java.util.concurrent.CompletableFuture;

/**
 * When one step of a change really happened. For scoring only.
 *
 * @param plannedSeconds when the scenario has it
 * @param began the cluster time before which nothing of it was recorded
 * @param applied gives the cluster time by which every switch had its part
 */
public record Arrival(
    Part part, double plannedSeconds, long began, CompletableFuture<Long> applied) {
  public enum Part {
    MAKING,
    /** Routing's reaction to a failure. */
    CONVERGENCE,
    /** The start or the end of a bug's {@code during}. */
    BUG_EDGE,
    UNDOING
  }
}
