package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.agent.Transport;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.StreamLog.Confirmed;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Real {@link StreamNode}s on fake machines, with the checkers watching. */
final class SimulatedCluster {
  final Timeline time;

  final ClusterMap firstMap;

  /** The newest that has been agreed. */
  ClusterMap map;

  /** Whether the folder of {@code init}, which knows that map, gives each node its grant. */
  boolean grantsFounding = true;

  /** Whether any disk has been emptied, put back or destroyed. */
  boolean lostADisk;

  /** The shards that those disks held. */
  final Set<Integer> shardsThatLostADisk = new HashSet<>();

  /** Sees each reply to a frame. */
  Consumer<FrameReply> onReply = _ -> {};

  final MapChanges changes;
  final Checkers checkers = new Checkers(this);
  final FakeNetwork network;
  final List<Machine> machines = new ArrayList<>();

  /** The machines are not started. */
  SimulatedCluster(Timeline time, ClusterMap map) {
    this.time = time;
    this.map = map;
    firstMap = map;
    network = new FakeNetwork(this);
    map.names().forEach(name -> machines.add(new Machine(name, this)));
    changes = new MapChanges(this);
    time.every(
        200 * MILLISECOND,
        () -> {
          checkers.countCopies();
          checkers.checkNoFalseSplit();
        });
  }

  static ClusterMap mapOf(int nodes) {
    return ClusterMap.first(
        IntStream.range(0, nodes).mapToObj(SimulatedCluster::member).toList(),
        ClusterMap.DEFAULT_REPLACE_AFTER_SECONDS);
  }

  static ClusterMap.Member member(int number) {
    return new ClusterMap.Member("recorder-" + number, "simulated", 1 + number);
  }

  Machine machine(String name) {
    return machines.get(Integer.parseInt(name.substring("recorder-".length())));
  }

  /** Without those that have been removed. */
  List<Machine> members() {
    return map.names().stream().map(this::machine).toList();
  }

  List<Machine> replicasOf(String device) {
    return map.shardOf(device).nodes().stream().map(this::machine).toList();
  }

  void noteLossOf(Machine machine) {
    for (int number = 0; number < map.shards().size(); number++) {
      if (map.shards().get(number).involves(machine.name)) {
        shardsThatLostADisk.add(number);
      }
    }
  }

  /** Sends a frame, and shows the checkers its reply. */
  void send(String node, Object connection, Frame frame, Consumer<FrameReply> onReply) {
    network.request(
        node,
        connection,
        frame,
        reply -> {
          checkers.replied(frame, reply);
          this.onReply.accept(reply);
          onReply.accept(reply);
        });
  }

  /** The network as a real agent sees it. */
  Transport transport() {
    return (node, _, listener) ->
        new Transport.Connection() {
          @Override
          public void send(Frame frame) {
            SimulatedCluster.this.send(node, this, frame, listener::onReply);
          }

          @Override
          public void close() {}
        };
  }

  /** Refreshes a device as a question would, and shows the checkers what the node then claims. */
  CompletableFuture<Boolean> isCertain(Machine machine, String device) {
    CompletableFuture<Boolean> certain = new CompletableFuture<>();
    machine.inProcess(
        node -> {
          Map<StreamId, Confirmed> due = checkers.acknowledgedOrShown(device);
          CompletableFuture<Set<String>> uncertain =
              node.refresh(List.of(device), EnumSet.allOf(StreamKind.class), SECOND);
          DiskImage memory = machine.memory();
          var _ =
              uncertain.thenAccept(
                  devices -> {
                    if (devices.isEmpty()) {
                      // Thrown from the timeline: a future would swallow it.
                      Optional<Violation> broken = checkers.staleness(machine.name, memory, due);
                      broken.ifPresent(
                          violation ->
                              time.after(
                                  0,
                                  () -> {
                                    throw violation;
                                  }));
                    }
                    certain.complete(devices.isEmpty());
                  });
        });
    return certain;
  }

  /** Cuts a machine off from the other recorders, until the returned task is run. */
  Runnable isolate(Machine machine) {
    List<Runnable> heals = new ArrayList<>();
    for (Machine other : machines) {
      heals.add(network.cut(machine.name, other.name));
      heals.add(network.cut(other.name, machine.name));
    }
    return () -> heals.forEach(Runnable::run);
  }

  boolean allCaughtUp() {
    return members().stream()
        .allMatch(
            machine ->
                machine.isAwake()
                    && machine.node().map().version() == map.version()
                    && machine.node().isReady()
                    && machine.node().nodes().stream().allMatch(n -> n.up() && n.caughtUp()));
  }

  /** Whether every stream is the same on all its replicas, and wholly confirmed. */
  boolean isSettled() {
    return allCaughtUp() && unsettled().isEmpty();
  }

  String describe(String device) {
    StringBuilder text = new StringBuilder();
    for (Machine replica : map.shardOf(device).holders().stream().map(this::machine).toList()) {
      replica
          .contents()
          .logs
          .forEach(
              (id, log) -> {
                if (id.device().equals(device)) {
                  text.append("\n  %s on %s: %s".formatted(id, replica.name, log));
                }
              });
    }
    return text.toString();
  }

  Optional<String> unsettled() {
    return unsettled(Set.of());
  }

  /** Of the streams in other shards than these. */
  Optional<String> unsettled(Set<Integer> shards) {
    for (Machine machine : members().stream().filter(Machine::isRunning).toList()) {
      for (var held : machine.memory().logs.entrySet()) {
        DiskImage.Log log = held.getValue();
        if (shards.contains(map.numberOf(held.getKey().device()))) {
          continue;
        } else if (!replicasOf(held.getKey().device()).contains(machine)) {
          return Optional.of(
              held.getKey()
                  + " is still on "
                  + machine.name
                  + ": "
                  + map.shardOf(held.getKey().device()));
        }
        for (Machine replica : replicasOf(held.getKey().device())) {
          DiskImage.Log other = replica.contents().logs.get(held.getKey());
          if (other == null
              || other.confirmed.length() != log.entries.size()
              || other.confirmed.mark().time() != log.mark.time()
              || !other.hashes.getLast().equals(log.hashes.getLast())) {
            return Optional.of(held.getKey() + " differs" + describe(held.getKey().device()));
          }
        }
      }
    }
    return Optional.empty();
  }
}
