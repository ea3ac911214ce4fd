package io.fabricwise.recorder.streams.peers;

import static io.fabricwise.model.Times.MILLISECOND;

import io.fabricwise.recorder.streams.Host;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Whom to ping, so that a node's pings do not grow with the cluster.
 *
 * <p><em>Neighbours</em> share a shard with this node, and get every ping. The others are
 * <em>strangers</em>. One of those is called on in its turn, when this node has news, and when
 * another node finds it late. It is then pinged until it answers, and its silence counts only
 * meanwhile. A peer that is late is news, so all nodes find a dead one as soon as its neighbours.
 */
public final class Rota {
  private static final int TURNS_PER_BEAT = 2;
  private static final long LATE = 200 * MILLISECOND;

  /** Another node's word leaves a stranger time to answer this one. */
  private static final long MOST_SILENCE_BELIEVED = 300 * MILLISECOND;

  private final Host host;
  private final Peers peers;

  /** The strangers that owe an answer, to a ping that was sent at this time or later. */
  private final Map<String, Long> calledAt = new HashMap<>();

  /** Those that were called on another's word, which is not passed on. */
  private final Set<String> rumoured = new HashSet<>();

  private Set<String> neighbours = Set.of();
  private List<String> strangers = List.of();
  private Map<String, Long> late = Map.of();
  private long mapVersion = -1;
  private int turn;

  public Rota(Host host, Peers peers) {
    this.host = host;
    this.peers = peers;
    // Nodes begin at different strangers.
    turn = host.map().names().indexOf(host.name());
    followMap();
  }

  public void followMap() {
    if (mapVersion == host.map().version()) {
      return;
    }
    mapVersion = host.map().version();
    neighbours = host.map().neighboursOf(host.name());
    strangers = host.peers().stream().filter(peer -> !neighbours.contains(peer)).toList();
    calledAt.clear();
    rumoured.clear();
    neighbours.forEach(peers::await);
    strangers.forEach(this::call);
  }

  /** Whether the peer hears of this node's writes as soon as any does. */
  public boolean isClosest(String peer) {
    return neighbours.isEmpty() || neighbours.contains(peer);
  }

  /** Begins a beat, and returns those that get its ping. */
  public List<String> beat(boolean news) {
    Map<String, Long> before = late;
    List<String> all = host.peers();
    late = new LinkedHashMap<>();
    for (String peer : all) {
      if (peers.isUp(peer) && peers.silence(peer) > LATE && !rumoured.contains(peer)) {
        late.put(peer, peers.silence(peer));
      }
    }
    if (news || !before.keySet().containsAll(late.keySet())) {
      strangers.forEach(this::call);
    }
    for (int i = 0; i < Math.min(TURNS_PER_BEAT, strangers.size()); i++) {
      turn = (turn + 1) % strangers.size();
      if (!calledAt.containsKey(strangers.get(turn))) {
        call(strangers.get(turn));
      }
    }
    return all.stream().filter(peer -> !isAtRest(peer)).toList();
  }

  /** The peers that this node has itself found late, and for how long each has been silent. */
  public Map<String, Long> late() {
    return late;
  }

  /** Another node has found this one late. Returns whether that calls for a ping. */
  public boolean onRumour(String peer, long silence) {
    if (!strangers.contains(peer) || !peers.isUp(peer) || !rumoured.add(peer)) {
      return false;
    }
    call(peer);
    peers.assumeSilence(peer, Math.clamp(silence, 0, MOST_SILENCE_BELIEVED));
    return true;
  }

  public void answered(String peer, long pingSentAt) {
    rumoured.remove(peer);
    if (pingSentAt >= calledAt.getOrDefault(peer, Long.MAX_VALUE)) {
      calledAt.remove(peer);
      peers.excuse(peer);
    }
  }

  private boolean isAtRest(String peer) {
    return !neighbours.contains(peer) && !calledAt.containsKey(peer);
  }

  private void call(String stranger) {
    calledAt.put(stranger, host.now());
    peers.await(stranger);
  }
}
