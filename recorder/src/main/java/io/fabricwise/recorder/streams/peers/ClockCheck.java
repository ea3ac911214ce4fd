package io.fabricwise.recorder.streams.peers;

import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.recorder.streams.Host;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Asks a peer whether a time that this node took for the present was that. A node whose machine was
 * frozen cannot tell by itself. It would answer a question about now as of the freeze, and take the
 * stamps of an agent that was frozen with it for right.
 */
public final class ClockCheck {
  /** How far behind a question's "now" may be. */
  public static final long MOST_BEHIND = SECOND;

  private record Waiter(long latest, long takenAt, Consumer<Boolean> done) {}

  private final Host host;
  private final Peers peers;
  private final Runnable ping;
  private final Queue<Waiter> waiting = new ArrayDeque<>();

  /** {@code ping} sends one at once. The regular ones make up for any that is lost. */
  public ClockCheck(Host host, Peers peers, Runnable ping) {
    this.host = host;
    this.peers = peers;
    this.ping = ping;
  }

  /**
   * Tells {@code done} false if cluster time was past {@code latest} at the monotonic time {@code
   * takenAt}, and true also if no peer is there to ask.
   */
  public void start(long latest, long takenAt, Consumer<Boolean> done) {
    waiting.add(new Waiter(latest, takenAt, done));
    tick();
    // Those that come meanwhile share the next ping.
    if (waiting.size() == 1) {
      ping.run();
    }
  }

  public void onPong(long pingSentAt, long peerTime) {
    boolean answered = false;
    while (peerTime != 0 && !waiting.isEmpty() && waiting.element().takenAt() <= pingSentAt) {
      Waiter first = waiting.remove();
      first.done().accept(peerTime - first.latest() <= host.now() - first.takenAt());
      answered = true;
    }
    if (answered && !waiting.isEmpty()) {
      ping.run();
    }
  }

  public void tick() {
    while (!waiting.isEmpty() && host.peers().stream().noneMatch(peers::isUp)) {
      waiting.remove().done().accept(true);
    }
  }
}
