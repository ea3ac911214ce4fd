package io.fabricwise.simulator.run.fault;

import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.model.api.NodeList;
import io.fabricwise.model.codec.Json;
import io.fabricwise.simulator.scenario.RecorderFault;
import io.fabricwise.simulator.scenario.RecorderFault.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Times the recorders' returns from faults, and keeps the slowest. NaN until there is one. */
public final class Recovery {
  private static final Duration LIMIT = Duration.ofMinutes(5);
  private static final Duration POLL = Duration.ofMillis(250);

  private final ClusterFolder cluster;
  private double restartSeconds = Double.NaN;
  private double catchUpSeconds = Double.NaN;
  private double copiesRestoredSeconds = Double.NaN;

  public Recovery(ClusterFolder cluster) {
    this.cluster = cluster;
  }

  synchronized void serving(long startedNanos) {
    restartSeconds = slower(restartSeconds, since(startedNanos));
  }

  /** Waits until a node that has begun to serve says that it has caught up, or is killed again. */
  void await(
      RecorderFault fault, String node, long hitNanos, long startedNanos, BooleanSupplier killed)
      throws InterruptedException {
    ClusterApi itself = ClusterApi.to(cluster).only(cluster.node(node));
    boolean up = isUp(itself, node);
    for (; !up && since(startedNanos) < LIMIT.toSeconds(); up = isUp(itself, node)) {
      if (killed.getAsBoolean()) {
        return;
      }
      Thread.sleep(POLL);
    }
    double never = up ? 0 : Double.POSITIVE_INFINITY;
    synchronized (this) {
      catchUpSeconds = slower(catchUpSeconds, since(startedNanos) + never);
      if (fault.kind() == Kind.WIPE_DISK || fault.kind() == Kind.OLD_DISK) {
        copiesRestoredSeconds = slower(copiesRestoredSeconds, since(hitNanos) + never);
      }
    }
  }

  private static boolean isUp(ClusterApi itself, String node) throws InterruptedException {
    try {
      // Not status, which would read every device four times a second.
      byte[] reply = ClusterApi.await(itself.get("nodes", Map.of()));
      return Json.readReply(reply, NodeList.class).nodes().stream()
          .anyMatch(one -> one.name().equals(node) && one.state().equals("up"));
    } catch (IOException notYet) {
      return false;
    }
  }

  private static double since(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }

  private static double slower(double known, double seconds) {
    return Double.isNaN(known) ? seconds : Math.max(known, seconds);
  }

  public synchronized double restartSeconds() {
    return restartSeconds;
  }

  public synchronized double catchUpSeconds() {
    return catchUpSeconds;
  }

  public synchronized double copiesRestoredSeconds() {
    return copiesRestoredSeconds;
  }
}
