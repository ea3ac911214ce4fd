package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.Refusal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Writers that crash, come back, linger as zombies and fork, and questions that ask for them. */
final class Workload {
  private final SimulatedCluster cluster;
  private final Timeline time;
  private final List<Writer> writers = new ArrayList<>();
  private final List<String> devices = new ArrayList<>();
  private final Set<String> cloned = new HashSet<>();
  private final boolean clones;
  private boolean writing = true;

  /**
   * @param rivalry without it, no two writers ever contradict each other
   * @param clones whether all writers claim, and rivals share their claims
   */
  Workload(SimulatedCluster cluster, boolean rivalry, boolean clones) {
    this.clones = clones;
    this.cluster = cluster;
    this.time = cluster.time;
    for (long i = time.between(1, 6); i > 0; i--) {
      devices.add("tor-" + i + "-" + time.between(0, 1_000_000));
      writers.add(new Writer(time, devices.getLast(), 1));
      writers.getLast().claims = time.chance(0.5) || clones;
    }
    time.every(60 * MILLISECOND, this::write);
    time.every(60 * MILLISECOND, this::send);
    time.every(200 * MILLISECOND, this::ask);
    time.every(3 * SECOND, () -> replaceWriter(rivalry));
  }

  void stopWriting() {
    writing = false;
  }

  boolean isDone() {
    return isDoneExcept(Set.of());
  }

  boolean isDoneExcept(Set<String> names) {
    return writers.stream().allMatch(writer -> writer.isDone() || names.contains(writer.device));
  }

  /** Whether two of the device's writers have shared a claim. */
  boolean isCloned(String device) {
    return cloned.contains(device);
  }

  /** The streams of the writers that are not done. */
  @Override
  public String toString() {
    return writers.stream()
        .filter(writer -> !writer.isDone())
        .map(writer -> writer.device)
        .distinct()
        .map(cluster::describe)
        .collect(Collectors.joining());
  }

  private void write() {
    for (Writer writer : writers) {
      for (long i = time.between(-2, 3); writing && !writer.stopped && i > 0; i--) {
        writer.write();
      }
    }
  }

  /** Several frames at once, to any nodes, so that they race. */
  private void send() {
    Map<String, List<Writer>> frames = new TreeMap<>();
    for (Writer writer : writers) {
      if (!writer.stopped && (writing || !writer.isDone()) && time.chance(0.7)) {
        frames
            .computeIfAbsent(time.anyOf(cluster.machines).name, _ -> new ArrayList<>())
            .add(writer);
      }
    }
    frames.forEach(
        (node, senders) -> {
          Frame frame = Batches.frame(senders.stream().map(Writer::nextBatch).toList());
          cluster.send(node, this, frame, reply -> tell(senders, frame, reply));
        });
  }

  private static void tell(List<Writer> senders, Frame frame, FrameReply reply) {
    Refusal[] refusals = new Refusal[senders.size()];
    reply.getRefusalsList().forEach(refusal -> refusals[refusal.getBatch()] = refusal);
    for (int i = 0; i < refusals.length; i++) {
      senders.get(i).onReply(frame.getBatches(i), refusals[i]);
    }
  }

  private void ask() {
    String device = time.anyOf(devices);
    var _ =
        cluster.isCertain(
            time.anyOf(time.chance(0.7) ? cluster.replicasOf(device) : cluster.machines), device);
  }

  private void replaceWriter(boolean rivalry) {
    String device = time.anyOf(devices);
    List<Writer> earlier = writers.stream().filter(each -> each.device.equals(device)).toList();
    Writer latest = earlier.getLast();
    if (!writing) {
      return;
    } else if (rivalry && time.chance(0.5) && !latest.stopped) {
      if (clones) {
        cloned.add(device);
      }
      writers.add(latest.fork(clones));
      writers.add(latest.fork(clones));
      return;
    }
    Writer next = new Writer(time, device, latest.incarnation + 1);
    next.contested = rivalry;
    next.claims = time.chance(0.5) || clones;
    for (Writer old : earlier) {
      old.contested |= rivalry;
      old.stopped |= !rivalry || time.chance(0.3);
    }

    writers.add(next);
  }
}
