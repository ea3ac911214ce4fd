package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;

import io.fabricwise.recorder.streams.Network.Link;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.peer.PeerMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;

/** Links that keep their order, and delay, stall or lose what they carry. */
final class FakeNetwork {
  static final String AGENTS = "agents";

  /** Returns the message to deliver, perhaps altered, or null to lose it. */
  interface Filter {
    PeerMessage pass(String from, String to, PeerMessage message);
  }

  private record Route(String from, String to) {}

  private record Connection(Route route, Object which) {}

  long latency = MILLISECOND;

  /** What a route takes on top of that, every time. */
  ToLongBiFunction<String, String> distance = (_, _) -> 0;

  double loss;

  /** How often a link stands still for up to a second or so, and then delivers everything. */
  double stalls;

  Filter filter = (_, _, message) -> message;

  private final SimulatedCluster cluster;
  private final Timeline time;
  private final Map<Route, Integer> cuts = new HashMap<>();
  private final Map<Connection, Long> busyUntil = new HashMap<>();

  FakeNetwork(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.time = cluster.time;
  }

  /** Loses everything in one direction until the returned task is run. */
  Runnable cut(String from, String to) {
    Route route = new Route(from, to);
    cuts.merge(route, 1, Integer::sum);
    return () -> cuts.merge(route, -1, Integer::sum);
  }

  boolean send(String from, String to, Link link, PeerMessage message) {
    PeerMessage passed = filter.pass(from, to, message);
    if (passed != null) {
      carry(from, to, link, () -> cluster.machine(to).receive(from, link, passed));
    }
    return true;
  }

  /** Sends a frame as an agent does. The reply may never come. */
  void request(String to, Object connection, Frame frame, Consumer<FrameReply> onReply) {
    Consumer<FrameReply> back = reply -> carry(to, AGENTS, connection, () -> onReply.accept(reply));
    carry(AGENTS, to, connection, () -> cluster.machine(to).inProcess(n -> n.take(frame, back)));
  }

  private void carry(String from, String to, Object which, Runnable arrive) {
    Route route = new Route(from, to);
    if (cuts.getOrDefault(route, 0) > 0 || time.chance(loss)) {
      return;
    }
    long delay = time.between(latency / 10, time.chance(stalls) ? 1_500 * MILLISECOND : latency);
    delay += distance.applyAsLong(from, to);
    time.at(busyUntil.merge(new Connection(route, which), time.now() + delay, Math::max), arrive);
  }
}
