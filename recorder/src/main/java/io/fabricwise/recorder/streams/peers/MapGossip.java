package io.fabricwise.recorder.streams.peers;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.MINUTE;
import static io.fabricwise.model.Times.SECOND;

import com.google.protobuf.ByteString;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.codec.Json;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.recorder.streams.Network.Link;
import io.fabricwise.wire.peer.PeerMessage;
import io.fabricwise.wire.peer.Ping;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the newest map between nodes, so that none depends on the map's keepers. A map is synced
 * before it is acted on: having shown that it has a map, a node never again votes under an older.
 */
public final class MapGossip {
  private static final Logger LOG = LoggerFactory.getLogger(MapGossip.class);

  private static final long OFFER_INTERVAL = 2 * SECOND;

  /** A peer that is behind is most often saving the new map, and all the others see it too. */
  private static final long GRACE = 250 * MILLISECOND;

  /** The old map that a peer was last seen with, and when it is to be sent the new one. */
  private record Behind(long version, long offerAt) {}

  private final Map<String, Behind> behind = new HashMap<>();
  private final Set<String> empty = new HashSet<>();
  private final Host host;
  private final Consumer<ClusterMap> adopt;
  private ClusterMap newest;
  private boolean saving;
  private long complainAt;
  private volatile long contested = -1;
  private volatile boolean stuck;
  private long nextOfferAt = Long.MIN_VALUE;

  public MapGossip(Host host, Consumer<ClusterMap> adopt) {
    this.host = host;
    this.adopt = adopt;
    newest = host.map();
    complainAt = host.now() + 5 * OFFER_INTERVAL;
  }

  /** A map has just been agreed. */
  public void spread(ClusterMap map) {
    if (map.version() > newest.version()) {
      PeerMessage message = message(ByteString.copyFromUtf8(Json.write(map)));
      host.peers().forEach(peer -> host.network().send(peer, Link.STATE, message));
      learn(map);
    }
  }

  /** A peer may be silent only because it knows none of the present members. */
  public void tick(Peers peers) {
    if (host.now() >= nextOfferAt) {
      nextOfferAt = host.now() + OFFER_INTERVAL;
      if (host.map().version() > 1) {
        host.peers().stream().filter(peer -> !peers.isUp(peer)).forEach(this::offer);
      } else if (host.known().isAwaited() && host.now() >= complainAt) {
        complainAt = host.now() + MINUTE;
        LOG.warn("The data folder is empty. Waiting for the map from one of {}", host.peers());
      }
      behind.keySet().retainAll(host.peers());
    }
  }

  public void onMap(ByteString json) {
    learn(Json.read(json.toByteArray(), ClusterMap.class));
  }

  /** Whether a peer acts on another map of this version. Safe on any thread. */
  public boolean isContested(long version) {
    return contested == version;
  }

  /** Whether the node has heard of a map that it could not save. Safe on any thread. */
  public boolean isStuck() {
    return stuck;
  }

  /** A peer has said which map it acts on. {@code mayFound} is {@link Founding#isGranted}. */
  public void onPing(String peer, Ping ping, boolean mayFound) {
    long version = ping.getMapVersion();
    if (host.known().isAwaited()) {
      foundAnewIfAllAreEmpty(peer, version, mayFound);
    } else if (version == host.map().version()
        && ping.getMapDigest() != 0
        && ping.getMapDigest() != host.known().digest()
        && contested != version) {
      LOG.error("{} has another map {}. The keepers' next one will replace both", peer, version);
      contested = version;
    }
    Behind known = behind.get(peer);
    if (version >= host.map().version()) {
      behind.remove(peer);
    } else if (known == null || known.version() != version) {
      behind.put(peer, new Behind(version, host.now() + GRACE));
    } else if (host.now() >= known.offerAt()) {
      behind.put(peer, new Behind(version, host.now() + OFFER_INTERVAL));
      offer(peer);
    }
  }

  private void foundAnewIfAllAreEmpty(String peer, long version, boolean mayFound) {
    if (version > 0) {
      empty.remove(peer);
    } else if (mayFound && empty.add(peer) && empty.containsAll(host.peers())) {
      LOG.warn("Every node has an empty data folder; starting from the cluster folder's map");
      learn(host.known().first());
    }
  }

  private void offer(String peer) {
    host.network().send(peer, Link.STATE, message(host.known().json()));
  }

  private static PeerMessage message(ByteString json) {
    return PeerMessage.newBuilder().setMap(json).build();
  }

  // A removed node keeps the last map that had it, in which it holds nothing.
  private void learn(ClusterMap map) {
    if (map.version() > newest.version() && map.member(host.name()).isPresent()) {
      newest = map;
      save();
    }
  }

  private void save() {
    if (saving || newest.version() == host.map().version()) {
      return;
    }
    saving = true;
    ClusterMap map = newest;
    host.reader()
        .execute(
            () -> {
              boolean saved = write(map);
              host.loop().execute(() -> onSaved(map, saved));
            });
  }

  private boolean write(ClusterMap map) {
    try {
      host.known().disk().write(map);
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot save map {}: {}", map.version(), e.getMessage());
      return false;
    }
  }

  private void onSaved(ClusterMap map, boolean saved) {
    saving = false;
    stuck = !saved;
    if (saved) {
      adopt.accept(map);
      save();
    } else {
      // The peers will offer it again.
      newest = host.map();
    }
  }
}
