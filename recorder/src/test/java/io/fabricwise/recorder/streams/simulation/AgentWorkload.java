package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.HOUR;
import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.agent.Device;
import io.fabricwise.agent.Transport;
import io.fabricwise.agent.WhenFull;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Train;
import io.fabricwise.recorder.streams.simulation.Violation.Promise;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The real agent, with little memory, recording changes, counts and packets, and crashing. */
final class AgentWorkload {
  /** The chance that the network drops a frame and claims that it was saved: a planted bug. */
  double falseAcknowledgements;

  private final SimulatedCluster cluster;
  private final Timeline time;
  private final List<String> names = List.of("agg-1", "agg-2");
  private final Map<String, CompletableFuture<Device>> devices = new TreeMap<>();

  /** The id given out for each change that no crash has lost: its own, or a gap's. */
  private final Map<Tuple, RecordId> changes = new LinkedHashMap<>();

  private Agent agent;
  private int serial;
  private boolean writing = true;

  /** How long the agent's machine has stood still, and since when it does now. */
  private long frozenFor;

  private long frozenAt;

  AgentWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.time = cluster.time;
    restart();
    time.every(15 * MILLISECOND, this::poll);
    time.every(60 * MILLISECOND, this::write);
    time.every(10 * SECOND, this::restart);
    time.every(SECOND, this::ask);
  }

  /** The changes that are made and not yet acknowledged. */
  Set<RecordId> unacknowledged() {
    return changes.values().stream().filter(this::isUnacknowledged).collect(Collectors.toSet());
  }

  /** Stops the agent's process and its monotonic clock. */
  void freeze() {
    frozenAt = frozenAt == 0 ? time.now() : frozenAt;
  }

  void thaw() {
    frozenFor += frozenAt == 0 ? 0 : time.now() - frozenAt;
    frozenAt = 0;
  }

  private void poll() {
    if (frozenAt == 0) {
      agent.poll();
    }
  }

  void burst(int changes) {
    for (int i = 0; i < changes; i++) {
      write();
    }
  }

  /** The longest that a change which has been acknowledged since the last call had waited. */
  long takeLongestWait() {
    return agent.takeAckMicros().getMaxValue();
  }

  void stopWriting() {
    writing = false;
  }

  /** Also stops the agent, whose marks would otherwise never let the streams settle. */
  boolean finishIfDone() {
    boolean done =
        devices.values().stream()
            .allMatch(
                each -> each.isDone() && each.join().acknowledgedSeq() == each.join().lastSeq());
    if (done) {
      agent.abort();
    }
    return done;
  }

  void checkEveryChangeIsRecordedOrInAGap() {
    changes.forEach(
        (tuple, id) -> {
          DiskImage.Log log = cluster.replicasOf(id.device()).getFirst().log(id.stream());
          StateRecord found =
              log == null || log.entries.size() < id.seq()
                  ? null
                  : RecordCodec.decode(id, log.entries.get((int) id.seq() - 1).toByteArray());
          if (found == null || !(found.op() == Op.GAP || found.tuple().equals(tuple))) {
            throw new Violation(Promise.NO_SILENT_LOSS, id + " is neither recorded nor in a gap");
          }
        });
  }

  private void restart() {
    if (!writing) {
      return;
    } else if (agent != null) {
      changes.values().removeIf(this::isUnacknowledged);
      agent.abort();
    }
    long origin = time.between(0, HOUR);
    AgentOptions options =
        new AgentOptions()
            .ticker(() -> (frozenAt == 0 ? time.now() : frozenAt) - frozenFor - origin)
            .seed(time.random.nextLong())
            .whenFull(WhenFull.DROP)
            .memoryBytes(time.chance(0.5) ? 16 << 10 : 1 << 20);

    agent =
        Agent.polled(
            (node, _, listener) -> connect(node, listener), cluster.map.placement(), options);
    names.forEach(name -> devices.put(name, agent.open(name)));
  }

  private boolean isUnacknowledged(RecordId id) {
    Device device = devices.get(id.device()).getNow(null);
    return device != null
        && device.incarnation() == id.incarnation()
        && id.seq() > device.acknowledgedSeq();
  }

  private void write() {
    CompletableFuture<Device> opening = devices.get(time.anyOf(names));
    if (!writing || frozenAt != 0 || !opening.isDone()) {
      return;
    }
    Device device = opening.join();
    if (device.isStopped()) {
      throw new Violation(Promise.NO_SILENT_LOSS, device + " is refused, though it has no rival");
    }
    device.onRestart(_ -> time.after(0, () -> restartedNeedlessly(device)));
    device.restated();
    Tuple tuple = Tuple.of("change", Map.of("number", Value.of(++serial)), Map.of());
    RecordId id = device.insert(tuple, null);
    changes.put(tuple, id);
    if (time.chance(0.3)) {
      long now = agent.now();
      Flow flow = Batches.flowThrough(id);
      device.sent(now, flow.pair(), 1);
      device.ended(now, flow, new Train().add(now, 1500, serial & 0xFFFF));
    }
  }

  private static void restartedNeedlessly(Device device) {
    throw new Violation(Promise.NO_SILENT_LOSS, device + " has given its records up for lost");
  }

  private void ask() {
    String device = time.anyOf(names);
    var _ = cluster.isCertain(time.anyOf(cluster.replicasOf(device)), device);
  }

  private Transport.Connection connect(String node, Transport.Listener listener) {
    return new Transport.Connection() {
      @Override
      public void send(Frame frame) {
        if (time.chance(falseAcknowledgements)) {
          listener.onReply(FrameReply.newBuilder().setId(frame.getId()).build());
        } else {
          cluster.send(node, this, frame, listener::onReply);
        }
      }

      @Override
      public void close() {}
    };
  }
}
