package io.fabricwise.recorder.streams.peers;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.MINUTE;
import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.model.Placement;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.wire.peer.Ping;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when empty disks with the first map may take themselves for a new cluster. Any node that
 * they have not heard may know better: a founder that was restored from a backup, or a member that
 * joined after their folders were written. Until then they count no peer as up.
 *
 * <p>Such a member may also be out of reach. Only the folder of {@code init} knows of all that were
 * ever added, so founding takes its grant. A cluster that is too small to grow needs none.
 */
public final class Founding {
  private static final Logger LOG = LoggerFactory.getLogger(Founding.class);

  /** Several of a running member's attempts to connect, and its pings. */
  private static final long LISTEN_FOR = 500 * MILLISECOND;

  private final Host host;
  private final Set<String> heard = new HashSet<>();
  private boolean over;
  private boolean granted;
  private boolean hasHeardOfALaterMap;
  private long listenUntil = Long.MAX_VALUE;
  private long complainAt;

  public Founding(Host host, DiskWitness witness) {
    this.host = host;
    over = witness.generation() > 0;
    granted = host.map().members().size() < Placement.COPIES;
    complainAt = host.now() + 10 * SECOND;
  }

  /**
   * Takes the members that the folder of {@code init} knows. False if this node's map lacks one.
   */
  public boolean grant(Collection<String> members) {
    boolean knowsAll = host.map().names().containsAll(members);
    granted |= knowsAll;
    return knowsAll;
  }

  public boolean isGranted() {
    return granted;
  }

  /** Whether the node belongs to a cluster, old or new. */
  public boolean isOver() {
    over |=
        host.map().version() > 1 || (granted && !hasHeardOfALaterMap && host.now() >= listenUntil);
    return over;
  }

  /** From any node of the cluster, even one that this node's map lacks. */
  public void onPing(String from, Ping ping) {
    if (over) {
      return;
    }
    heard.add(from);
    // Version 0 is from an empty node whose folder has a later one.
    hasHeardOfALaterMap |= ping.getMapVersion() != 1;
    over = ping.getMapVersion() == 1 && ping.getGeneration() > 0;
    // A node that holds every shard is waited for by each of them.
    List<String> awaited =
        host.peers().stream()
            .filter(peer -> !heard.contains(peer))
            .filter(peer -> !host.map().shards().stream().allMatch(shard -> shard.involves(peer)))
            .toList();
    if (awaited.isEmpty()) {
      listenUntil = Math.min(listenUntil, host.now() + LISTEN_FOR);
    }
    if (host.now() >= complainAt && !isOver()) {
      complainAt = host.now() + MINUTE;
      complain(awaited);
    }
  }

  private void complain(List<String> awaited) {
    if (host.map().version() == 1 && hasHeardOfALaterMap) {
      LOG.warn(
          "Another node knows a later map. If every disk is empty, copy its cluster folder's map.json into this one's, and restart");
    } else if (!granted) {
      LOG.warn(
          "No node that is up has data. If the cluster is new, or has lost every disk, run `fabricwise cluster found` with the folder of `init`");
    } else if (host.map().version() == 1) {
      LOG.warn("A new cluster serves once all its nodes have started. Waiting for {}", awaited);
    }
  }
}
