package io.fabricwise.recorder.streams.peers;

import com.google.common.collect.Sets;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.wire.peer.Ping;
import io.fabricwise.wire.peer.Pong;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds out whether the cluster was restored from a backup. A node that was left out of the
 * restore, added or emptied does not know, and would let ids be used again that the backup lacks.
 */
public final class OriginWatch {
  private final Host host;
  private final Set<String> heard = new HashSet<>();
  private final Set<String> restored = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Void> settled = new CompletableFuture<>();
  private boolean clusterHasRun;

  public OriginWatch(Host host, DiskWitness witness) {
    this.host = host;
    clusterHasRun = witness.generation() > 0;
  }

  /**
   * Whether this node was restored, and has yet to see that the others were too. It is silent
   * meanwhile: once it had been up, they would go on without it.
   */
  public boolean isInDoubt() {
    return host.store().origin().filter(origin -> !origin.agreed()).isPresent();
  }

  /** The peers that can tell this node of a backup that it does not know. Safe on any thread. */
  public Set<String> peersToAsk() {
    return restored.isEmpty() || host.store().origin().isPresent()
        ? Set.of()
        : Set.copyOf(Sets.intersection(restored, Set.copyOf(host.peers())));
  }

  /** Done once the store has the cluster's origin, if there is one. Safe on any thread. */
  public CompletableFuture<Void> settled() {
    return settled.copy();
  }

  public void onPing(String from, Ping ping) {
    heard.add(from);
    clusterHasRun |= ping.getGeneration() > 0;
    if (ping.getRestored()) {
      restored.add(from);
    }
  }

  /** Until it knows the backup, the node counts no peer as up, and so neither votes nor serves. */
  public boolean admits(String from, Pong pong) {
    if (pong.getRestored()) {
      restored.add(from);
    }
    return peersToAsk().isEmpty();
  }

  public void tick() {
    if (!settled.isDone()
        && (host.store().origin().isPresent()
            || (restored.isEmpty() && (clusterHasRun || heard.containsAll(host.peers()))))) {
      settled.complete(null);
    }
  }
}
