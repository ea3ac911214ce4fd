package io.fabricwise.recorder.streams.peers;

import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.model.ClusterMap;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.recorder.streams.Timeouts;
import io.fabricwise.wire.peer.Pong;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Asks a peer whether a time that this node took for the present was that. A node whose machine was
 * frozen cannot tell by itself, and would answer a question about now as of the freeze.
 */
public final class ClockCheck {
  private static final long MOST_BEHIND = SECOND;

  /** {@code time} was cluster time by this node at the monotonic time {@code takenAt}. */
  private record Waiter(long time, long takenAt, Consumer<Boolean> done) {}

  private final Host host;
  private final Peers peers;
  private final Runnable ping;
  private final Queue<Waiter> waiting = new ArrayDeque<>();
  private final Map<String, Long> machines = new HashMap<>();
  private final AtomicLong waived = new AtomicLong();

  /** {@code ping} sends one at once. The regular ones make up for any that is lost. */
  public ClockCheck(Host host, Peers peers, Runnable ping) {
    this.host = host;
    this.peers = peers;
    this.ping = ping;
  }

  /** Tells {@code done} false if the time was behind, and true also if no peer is there to ask. */
  public void start(long time, long takenAt, Consumer<Boolean> done) {
    waiting.add(new Waiter(time, takenAt, done));
    tick();
    // Those that come meanwhile share the next ping.
    if (waiting.size() == 1) {
      ping.run();
    }
  }

  /** The peers whose word counts. A zone or machine may have been frozen as a whole. */
  public List<String> witnesses() {
    List<String> up = host.peers().stream().filter(this::mayAnswer).toList();
    Optional<String> own = zoneOf(host.name());
    long machine = host.clocks().machine();
    List<String> onOtherMachines =
        preferring(up, peer -> machine == 0 || machines.getOrDefault(peer, 0L) != machine);
    return preferring(onOtherMachines, peer -> !zoneOf(peer).equals(own));
  }

  /**
   * After a long freeze, the peers that ran on have closed their connections, and so seem down at
   * first. A dead one would also refuse the next.
   */
  private boolean mayAnswer(String peer) {
    return peers.isUp(peer)
        || (host.network().hasHungUp(peer) && peers.silence(peer) < Timeouts.MOST_PATIENCE);
  }

  private static List<String> preferring(List<String> peers, Predicate<String> isBetter) {
    List<String> better = peers.stream().filter(isBetter).toList();
    return better.isEmpty() ? peers : better;
  }

  private Optional<String> zoneOf(String node) {
    return host.map().member(node).map(ClusterMap.Member::failsWith);
  }

  public void onPong(String peer, Pong pong) {
    machines.put(peer, pong.getClocks().getMachine());
    if (waiting.isEmpty() || !witnesses().contains(peer)) {
      return;
    }
    long pingSentAt = pong.getPing().getSentAt();
    long peerTime = pong.getClusterTime();
    boolean answered = false;
    while (peerTime != 0 && !waiting.isEmpty() && waiting.element().takenAt() <= pingSentAt) {
      Waiter first = waiting.remove();
      first.done().accept(agrees(first.time(), host.now() - first.takenAt(), peerTime));
      answered = true;
    }
    if (answered && !waiting.isEmpty()) {
      ping.run();
    }
  }

  /** Whether a time that was taken so long ago was the present, given a peer's since then. */
  public static boolean agrees(long time, long ageMicros, long peerTime) {
    return peerTime - time <= ageMicros + MOST_BEHIND;
  }

  /** Whether a time has since been let pass while the node was cut off. Safe on any thread. */
  public BooleanSupplier watchForWaiver() {
    long before = waived.get();
    return () -> waived.get() != before;
  }

  public void tick() {
    while (!waiting.isEmpty() && host.peers().stream().noneMatch(this::mayAnswer)) {
      if (!host.peers().isEmpty() && !host.known().placement().isQuorum(host.name()::equals)) {
        waived.incrementAndGet();
      }
      waiting.remove().done().accept(true);
    }
  }
}
