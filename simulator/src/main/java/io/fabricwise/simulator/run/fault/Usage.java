package io.fabricwise.simulator.run.fault;

import io.fabricwise.client.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The CPU and memory of the recorders on this machine, as the operating system reports them. */
public final class Usage {
  private final LocalCluster cluster;
  private final Map<Long, Long> nanosByPid = new HashMap<>();
  private final Map<String, Long> nanosByNode = new TreeMap<>();
  private long peakBytes;

  public Usage(Recorders recorders) {
    this.cluster = recorders.processes();
  }

  /** Call often: what a process uses after its last sample dies with it. */
  public synchronized void sample() throws IOException {
    for (String node : cluster.folder().names()) {
      Optional<ProcessHandle> process = cluster.process(node);
      if (process.isPresent()) {
        long pid = process.get().pid();
        long before = nanosByPid.getOrDefault(pid, 0L);
        long nanos =
            process.get().info().totalCpuDuration().map(cpu -> cpu.toNanos()).orElse(before);
        nanosByPid.put(pid, nanos);
        nanosByNode.merge(node, nanos - before, Long::sum);
        peakBytes = Math.max(peakBytes, residentBytes(pid));
      }
    }
  }

  private static long residentBytes(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException ended) {
      return 0;
    }
  }

  /** Whether every recorder has been seen to run on this machine. */
  public synchronized boolean seesAll() {
    return nanosByNode.size() == cluster.folder().names().size();
  }

  /** NaN unless it {@link #seesAll}. */
  public synchronized double cpuSeconds() {
    return !seesAll()
        ? Double.NaN
        : nanosByNode.values().stream().mapToLong(Long::longValue).sum() / 1e9;
  }

  /** The most that any one node has held. */
  public synchronized long peakBytes() {
    return peakBytes;
  }

  /** The node that has used the most CPU, if any runs on this machine. */
  synchronized Optional<String> busiest() {
    return nanosByNode.isEmpty()
        ? Optional.empty()
        : Optional.of(
            Collections.max(nanosByNode.entrySet(), Map.Entry.comparingByValue()).getKey());
  }
}
