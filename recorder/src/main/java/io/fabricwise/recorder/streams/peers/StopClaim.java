package io.fabricwise.recorder.streams.peers;

import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.recorder.streams.Host;
import io.fabricwise.wire.peer.Pong;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two nodes that share a shard from both finding it safe to stop. A node first says in its
 * pings that it is stopping, and then needs each neighbour's answer that it is not. Of two that try
 * at once, at least one hears of the other.
 */
public final class StopClaim {
  private static final long TIMEOUT = 2 * SECOND;

  private final Host host;
  private final Set<String> unheard = new TreeSet<>();
  private boolean stopping;
  private long since;
  private @Nullable Consumer<Optional<String>> waiter;

  public StopClaim(Host host) {
    this.host = host;
  }

  public boolean isStopping() {
    return stopping;
  }

  /** Tells {@code done} why the node must not stop. If there is no reason, the claim stands. */
  public void start(Set<String> neighbours, Consumer<Optional<String>> done) {
    if (stopping) {
      done.accept(Optional.of("it has been asked to stop already"));
      return;
    }
    stopping = true;
    since = host.now();
    waiter = done;
    unheard.clear();
    unheard.addAll(neighbours);
    tick();
  }

  public void onPong(String peer, Pong pong) {
    if (waiter == null || !pong.getPing().getStopping() || pong.getPing().getSentAt() < since) {
      return;
    } else if (unheard.remove(peer) && pong.getObjectsToStop()) {
      end(Optional.of(peer + " is stopping or catching up"));
    }
    tick();
  }

  public void tick() {
    if (unheard.isEmpty()) {
      end(Optional.empty());
    } else if (host.now() - since > TIMEOUT) {
      end(Optional.of(String.join(", ", unheard) + " did not answer"));
    }
  }

  private void end(Optional<String> refusal) {
    Consumer<Optional<String>> done = waiter;
    if (done != null) {
      waiter = null;
      stopping = refusal.isEmpty();
      done.accept(refusal);
    }
  }
}
