package io.fabricwise.simulator.run.fault;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.client.local.RehearsedFault;
import io.fabricwise.simulator.scenario.Clocks;
import io.fabricwise.simulator.scenario.RecorderFault;
import io.fabricwise.simulator.scenario.RecorderFault.Kind;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** Makes the faults that hit recorder processes, their disks and their links. */
public final class NodeFaults {
  /** Waits for a moment of the run, or for the run's end if that comes first. */
  public interface Waiter {
    /** Returns false if the run ended first. */
    boolean until(double seconds) throws InterruptedException;
  }

  private final Recorders recorders;
  private final LocalCluster cluster;
  private final Usage usage;
  private final Recovery recovery;
  private final AtomicInteger ids = new AtomicInteger();

  /**
   * Each node once for every fault that keeps it dead or frozen. The last of them brings it back.
   */
  private final Multiset<String> dead = ConcurrentHashMultiset.create();

  private final Multiset<String> frozen = ConcurrentHashMultiset.create();
  private final List<String> failures = new CopyOnWriteArrayList<>();

  public NodeFaults(Recorders recorders, Usage usage, Recovery recovery) {
    this.recorders = recorders;
    this.cluster = recorders.processes();
    this.usage = usage;
    this.recovery = recovery;
  }

  /** Each fault that could not be made or healed, and why. */
  public List<String> failures() {
    return List.copyOf(failures);
  }

  /**
   * Plays one fault from start to end. One that would outlast the run is healed as the run ends.
   */
  public void play(RecorderFault fault, Waiter waiter, Runnable onServing)
      throws InterruptedException {
    try {
      if (fault.kind().isRehearsed() && !recorders.own()) {
        throw new IOException("it takes recorders that the run has started itself");
      }
      List<String> chosen = List.of();
      if (fault.kind() == Kind.OLD_DISK && waiter.until(fault.copiedAt())) {
        chosen = targets(fault);
        for (String node : chosen) {
          copyDisk(fault, node);
        }
      }
      if (!waiter.until(fault.at())) {
        throw new IOException("the run ends before it");
      }
      List<String> nodes = chosen.isEmpty() ? targets(fault) : chosen;
      long hitNanos = System.nanoTime();
      int id = ids.incrementAndGet();
      try {
        hit(fault, id, nodes);
        waiter.until(fault.until());
      } finally {
        try {
          heal(fault, id, nodes, hitNanos, onServing);
        } catch (IOException e) {
          failures.add("after the " + fault.describe() + ": " + e.getMessage());
        }
      }
    } catch (IOException e) {
      failures.add(fault.describe() + " could not be made: " + e.getMessage());
    }
  }

  /** Plays a wrong clock, if it is a recorder's. An offset is there from the node's start. */
  public void play(Clocks.Outlier outlier, Waiter waiter) throws InterruptedException {
    for (String node : outlier.devices().among(cluster.folder().names())) {
      try {
        if (!recorders.own()) {
          throw new IOException("the run did not start that recorder");
        }
        if (outlier.stepSeconds() != 0 && waiter.until(outlier.at())) {
          recorders.stepClock(node);
        }
      } catch (FileAlreadyExistsException e) {
        failures.add("a second step of " + node + "'s clock could not be made");
      } catch (IOException e) {
        failures.add("the wrong clock of " + node + " could not be made: " + e.getMessage());
      }
    }
  }

  private List<String> targets(RecorderFault fault) throws IOException {
    usage.sample();
    String busiest =
        fault.target().patterns().contains(RecorderFault.BUSIEST) ? usage.busiest().orElse("") : "";
    List<String> nodes =
        cluster.folder().names().stream()
            .filter(node -> node.equals(busiest) || fault.target().matches(node))
            .toList();
    if (nodes.isEmpty()) {
      throw new IOException("no recorder on this machine has that name");
    }
    for (String node : nodes) {
      if (!recorders.own() && cluster.process(node).isEmpty() && !dead.contains(node)) {
        throw new IOException(node + " is not running on this machine");
      }
    }
    return nodes;
  }

  /**
   * A frozen process leaves its files as a crash would, so the copy is one that could be restored.
   */
  private void copyDisk(RecorderFault fault, String node) throws IOException, InterruptedException {
    freeze(node);
    try {
      Folders.copy(cluster.folder().dataDir(node), copyOf(fault, node));
    } finally {
      thaw(node);
    }
  }

  private Path copyOf(RecorderFault fault, String node) {
    return cluster
        .folder()
        .dataDir(node)
        .resolveSibling("copy-" + ProcessHandle.current().pid() + "-for-" + fault.at());
  }

  private void hit(RecorderFault fault, int id, List<String> nodes)
      throws IOException, InterruptedException {
    if (fault.kind().endsProcess()) {
      dead.addAll(nodes);
      // All at the same moment, or the last to die could save what the first had lost.
      for (String node : nodes) {
        cluster.process(node).ifPresent(ProcessHandle::destroyForcibly);
      }
    }
    for (String node : nodes) {
      Path data = cluster.folder().dataDir(node);
      if (fault.kind().endsProcess()) {
        cluster.kill(node);
      }
      if (fault.kind().isRehearsed()) {
        rehearsed(fault, id, node).begin(recorders.rehearsal());
      }
      switch (fault.kind()) {
        case PAUSE -> freeze(node);
        case COLD_RESTART -> PageCache.evict(data);
        case WIPE_DISK -> setAside(data);
        case OLD_DISK -> {
          setAside(data);
          Files.move(copyOf(fault, node), data);
        }
        default -> {}
      }
    }
  }

  /** Not deleted: the cluster may be one that the user cares about. */
  private static void setAside(Path data) throws IOException {
    Files.move(data, Files.createTempDirectory(data.resolveSibling(""), "lost-").resolve("data"));
  }

  private static RehearsedFault rehearsed(RecorderFault fault, int id, String node) {
    RehearsedFault.Kind kind =
        switch (fault.kind()) {
          case FULL_DISK -> RehearsedFault.Kind.FULL_DISK;
          case SLOW_DISK -> RehearsedFault.Kind.SLOW_DISK;
          case PARTITION -> RehearsedFault.Kind.valueOf("CUT_FROM_" + fault.fromSide());
          default -> RehearsedFault.Kind.POWER_LOSS;
        };
    return new RehearsedFault(id, node, kind, fault.mibPerSecond(), fault.oneWay());
  }

  private void freeze(String node) throws IOException, InterruptedException {
    frozen.add(node);
    if (!dead.contains(node)) {
      recorders.pause(node);
    }
  }

  private void thaw(String node) throws IOException, InterruptedException {
    if (frozen.remove(node, 1) == 1) {
      recorders.resume(node);
    }
  }

  private void heal(
      RecorderFault fault, int id, List<String> nodes, long hitNanos, Runnable onServing)
      throws IOException, InterruptedException {
    long started = System.nanoTime();
    for (String node : nodes) {
      if (fault.kind() == Kind.PAUSE) {
        thaw(node);
      } else if (!fault.kind().endsProcess()) {
        rehearsed(fault, id, node).end(recorders.rehearsal());
      } else if (dead.remove(node, 1) == 1) {
        recorders.start(node);
      }
    }
    for (String node : nodes) {
      try {
        cluster.awaitServing(node);
        recovery.serving(started);
      } catch (IOException e) {
        // Another fault has the node now, and will see to its return.
        if (!dead.contains(node)) {
          throw e;
        }
      }
    }
    onServing.run();
    for (String node : nodes) {
      recovery.await(fault, node, hitNanos, started, () -> dead.contains(node));
    }
  }
}
