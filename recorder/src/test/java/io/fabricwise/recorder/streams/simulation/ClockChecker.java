package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.recorder.streams.member.StreamNode;
import io.fabricwise.recorder.streams.simulation.Violation.Promise;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds each node's cluster time within half a second of the sound wall clocks. A fault excuses its
 * own size, for the nodes that it touches, and the excuse shrinks as fast as they recover.
 */
final class ClockChecker {
  private static final long TOLERANCE = SECOND / 2;

  /** An error that sound clocks can have, and that needs no excuse. */
  private static final long USUAL = 200 * MILLISECOND;

  private final SimulatedCluster cluster;
  private final Timeline time;
  private final Map<Machine, Long> behind = new HashMap<>();
  private final Map<Machine, StreamNode> timed = new HashMap<>();

  /** For all nodes, since one that is behind steps to the others. */
  private long ahead;

  /** A node may still step to what the clocks showed before they were set back. */
  private long stepsEndAt;

  ClockChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.time = cluster.time;
  }

  void onFreeze(Machine machine, long micros) {
    noteStarts();
    behind.merge(machine, micros, Long::sum);
  }

  void onStepOfAll(long micros) {
    ahead += Math.max(0, -micros);
    stepsEndAt = micros < 0 ? time.now() + 5 * SECOND : stepsEndAt;
    cluster.machines.forEach(machine -> behind.merge(machine, Math.max(0, micros), Long::sum));
  }

  /** A node that starts may take its time from any other. */
  private void noteStarts() {
    long anyones = behind.values().stream().reduce(0L, Math::max);
    behind.keySet().removeIf(machine -> !machine.isRunning());
    for (Machine machine : cluster.machines) {
      if (machine.isRunning() && !machine.node().equals(timed.get(machine))) {
        behind.put(machine, anyones);
      }
    }
  }

  void check() {
    noteStarts();
    for (Machine machine : cluster.members()) {
      if (tellsTime(machine)) {
        timed.put(machine, machine.node());
        check(machine, error(machine));
      }
    }
    if (time.now() > stepsEndAt && cluster.members().stream().allMatch(ClockChecker::tellsTime)) {
      ahead = Math.clamp(mostAhead() - USUAL, 0, ahead);
    }
  }

  private void check(Machine machine, long error) {
    long excused = behind.getOrDefault(machine, 0L);
    if (error > ahead + TOLERANCE || -error > excused + TOLERANCE) {
      throw new Violation(
          Promise.DETERMINISTIC, machine.name + "'s cluster time is off by " + error);
    }
    behind.put(machine, Math.clamp(-error - USUAL, 0, excused));
  }

  /** Once all are well. Time that is ahead only slews, so it is enough to see it on its way. */
  void checkRecovery(long limit) {
    if (!time.runUntil(
        () -> cluster.members().stream().allMatch(machine -> -error(machine) <= TOLERANCE),
        limit,
        SECOND / 10)) {
      throw new Violation(Promise.DETERMINISTIC, "a node's cluster time stays behind");
    }
    long before = mostAhead();
    if (!time.runUntil(
        () -> mostAhead() <= Math.max(TOLERANCE, before - 50 * MILLISECOND), limit, SECOND / 10)) {
      throw new Violation(Promise.DETERMINISTIC, "a node's cluster time stays ahead");
    }
  }

  private long mostAhead() {
    return cluster.members().stream().mapToLong(this::error).max().orElseThrow();
  }

  private static boolean tellsTime(Machine machine) {
    return machine.isAwake() && machine.node().now() != 0;
  }

  private long error(Machine machine) {
    return machine.node().now() - time.now() - time.wallStep;
  }
}
