package io.fabricwise.recorder.upkeep;

import static java.util.Objects.requireNonNull;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.fabricwise.client.Config;
import io.fabricwise.client.Retention;
import io.fabricwise.model.Placement;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.query.FakeStreams;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.StoreRig;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.streams.Streams;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/** Nodes with real stores and sweeps, whose calls, clock and faults are the test's. */
final class SweepRig implements AutoCloseable {
  static final long AGE = Times.HOUR;

  /** Runs before a call is delivered. */
  interface Interceptor {
    void before(String to, Call<?> call) throws IOException, InterruptedException;
  }

  final SequencedMap<String, Node> nodes = new LinkedHashMap<>();
  volatile long now = 100 * Times.DAY;
  long streamsInASweep = Long.MAX_VALUE;

  final class Node {
    final String name;
    final Path data;
    final StoreRig disk;
    volatile boolean up = true;
    volatile Set<String> cannotReach = Set.of();
    volatile Interceptor onItsCalls = (_, _) -> {};
    ClusterHistory history;
    SweepMember member;
    Ageing ageing;
    private Nodes peers;
    private String settings = "";
    private final ReentrantLock calling = new ReentrantLock();

    Node(String name, Path data) throws IOException {
      this.name = name;
      this.data = data;
      disk = new StoreRig(data);
    }

    void startWith(String lines) throws IOException {
      settings = lines;
      start();
    }

    /** With nothing but what is on its disk. */
    void start() throws IOException {
      Retention retention =
          Config.DEFAULTS
              .overlaid("min_stay = 0s\npackets.age = 1s\ncounts.age = 1s\nchanges.age = 1h")
              .overlaid(settings)
              .retention();
      history = FakeStreams.historyOf(disk.store, streamsOf(List.of(name)));
      Streams all = streamsOf(List.copyOf(nodes.keySet()));
      Streams streams =
          Reflection.newProxy(
              Streams.class,
              (_, method, arguments) ->
                  switch (method.getName()) {
                    case "self" -> name;
                    case "nodes" ->
                        nodes.values().stream()
                            .map(node -> new Streams.NodeStatus(node.name, sees(node), sees(node)))
                            .toList();
                    default -> method.invoke(all, arguments);
                  });
      peers = new Nodes(this::ask, streams);
      ageing = new Ageing(disk.store, retention, streams, _ -> {});
      member = new SweepMember(data, disk.store, streams, peers, history, ageing);
    }

    private boolean sees(Node other) {
      return other.up && !cannotReach.contains(other.name);
    }

    private <T> T ask(String to, Call<T> call, BooleanSupplier isUp)
        throws IOException, InterruptedException {
      calling.lockInterruptibly();
      try {
        onItsCalls.before(to, call);
        if (!up || !isUp.getAsBoolean()) {
          throw new IOException("cannot reach " + to);
        }
        var sent =
            (Call.OfSweep<?>) Nodes.JSON.readValue(Nodes.JSON.writeValueAsBytes(call), Call.class);
        Object reply = node(to).member.answer(sent);
        return Nodes.JSON.readValue(Nodes.JSON.writeValueAsBytes(reply), call.replyType());
      } finally {
        calling.unlock();
      }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the test's thread sets the time.
    void waitOutAbsences() {
      peers.absences.note();
      now += Times.MINUTE;
    }

    void leadSweep() throws IOException, InterruptedException {
      var _ = leadSweepAfter(0);
    }

    long leadSweepAfter(long last) throws IOException, InterruptedException {
      Placement placement = streamsOf(List.copyOf(nodes.keySet())).placement();
      try {
        ChangeSweep sweep = new ChangeSweep(peers, peers.sound(), history, placement);
        sweep.streamsLeft = streamsInASweep;
        return sweep.run(last);
      } finally {
        // A sweep that fails does not wait for its last call.
        calling.lock();
        try {
          onItsCalls = (_, _) -> {};
        } finally {
          calling.unlock();
        }
      }
    }
  }

  SweepRig(Path folder, String... names) throws IOException {
    for (String name : names) {
      nodes.put(name, new Node(name, folder.resolve(name)));
    }
    for (Node node : nodes.values()) {
      node.start();
    }
  }

  Streams streamsOf(List<String> names) {
    return new FakeStreams(names, () -> now, EnumSet.allOf(StreamKind.class));
  }

  Node node(String name) {
    return requireNonNull(nodes.get(name));
  }

  List<Node> up() {
    return nodes.values().stream().filter(node -> node.up).toList();
  }

  /** On every node, as replication would see to. */
  void record(StateRecord record) {
    for (Node node : nodes.values()) {
      StreamLog log = logOf(node, record.id().stream(), record.time());
      log.append(List.of(ByteString.copyFrom(RecordCodec.encode(record))));
      log.confirm(new StreamLog.Confirmed(log.length(), log.mark()));
    }
  }

  void mark(StreamId stream, long time) {
    for (Node node : nodes.values()) {
      StreamLog log = logOf(node, stream, time);
      log.mark(new Mark(log.length(), time));
      log.confirm(new StreamLog.Confirmed(log.length(), log.mark()));
    }
  }

  private static StreamLog logOf(Node node, StreamId stream, long began) {
    return node.disk.store.streamsOf(stream.device()).stream()
        .filter(log -> log.id().equals(stream))
        .findFirst()
        .orElseGet(() -> node.disk.store.create(stream, began));
  }

  void seal() {
    nodes.values().forEach(node -> node.disk.store.expiry().sealTails(StreamKind.STATE, now));
  }

  void sweep() throws IOException, InterruptedException {
    seal();
    up().getFirst().leadSweep();
  }

  void hearPeers() throws IOException, InterruptedException {
    for (Node node : up()) {
      var _ = node.member.hearPeers();
    }
  }

  @Override
  public void close() throws IOException {
    for (Node node : nodes.values()) {
      node.disk.close();
    }
  }
}
