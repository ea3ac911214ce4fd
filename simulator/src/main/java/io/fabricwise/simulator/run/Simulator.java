package io.fabricwise.simulator.run;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.simulator.hosts.Hosts;
import io.fabricwise.simulator.run.fault.Recorders;
import io.fabricwise.simulator.run.plan.Plan;
import io.fabricwise.simulator.scenario.Scenario;
import java.io.IOException;
import java.util.function.Consumer;

/** Runs scenarios in real time. {@code progress} is told what is going on, a line at a time. */
public final class Simulator {
  private Simulator() {}

  /** Runs on recorders of its own, which are gone afterwards, also if this JVM is told to stop. */
  public static Report run(Scenario scenario, Consumer<String> progress)
      throws IOException, InterruptedException {
    Plan plan = Plan.of(scenario);
    Recorders nodes = Recorders.create(scenario);
    progress.accept(
        "starting " + scenario.recorders().count() + " recorders in " + nodes.folder().path());
    return run(plan, nodes, Hosts.alone(), _ -> {}, progress);
  }

  /**
   * Runs on a cluster that is up. Faults can be made only on its nodes that are on this machine.
   */
  public static Report run(Scenario scenario, ClusterFolder cluster, Consumer<String> progress)
      throws IOException, InterruptedException {
    return run(
        Plan.of(scenario), Recorders.given(scenario, cluster), Hosts.alone(), _ -> {}, progress);
  }

  /** {@code begin} has the other shares set themselves up. */
  static Report run(
      Plan plan, Recorders nodes, Hosts hosts, Consumer<RunClock> begin, Consumer<String> progress)
      throws IOException, InterruptedException {
    long began = System.nanoTime();
    var cleanUp = new Thread(() -> release(nodes, progress));
    Runtime.getRuntime().addShutdownHook(cleanUp);
    try {
      nodes.up();
      RunClock clock = RunClock.on(nodes.folder(), plan);
      try (var playback = new Playback(plan, clock, nodes.folder(), hosts)) {
        begin.accept(clock);
        return new LiveRun(playback, nodes).run(began, progress);
      }
    } finally {
      release(nodes, progress);
      Runtime.getRuntime().removeShutdownHook(cleanUp);
    }
  }

  private static void release(Recorders nodes, Consumer<String> progress) {
    try {
      nodes.release();
    } catch (IOException | InterruptedException e) {
      progress.accept("could not clean up " + nodes.folder().path() + ": " + e.getMessage());
    }
  }
}
