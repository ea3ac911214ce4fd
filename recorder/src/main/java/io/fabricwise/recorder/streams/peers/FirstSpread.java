package io.fabricwise.recorder.streams.peers;

import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.model.ClusterMap;
import io.fabricwise.recorder.streams.Host;

/** Waits until the planner has mended a first map whose zones are unequal. */
public final class FirstSpread {
  private final Host host;
  private final Peers peers;

  /** Shards with records, as after a restore, may take too long to move for writers to wait. */
  private final boolean beganEmpty;

  private volatile boolean awaited;
  private long allUpAt;

  public FirstSpread(Host host, Peers peers) {
    this.host = host;
    this.peers = peers;
    beganEmpty = host.store().recovered().isEmpty() && host.store().origin().isEmpty();
    awaited = host.map().version() == 1;
    followMap();
  }

  public void followMap() {
    if (awaited
        && host.map().shards().stream()
            .allMatch(shard -> shard.handover() == null && isSpread(shard))) {
      awaited = false;
    }
  }

  /** Nothing is spread while a node is away, so one that is lost ends the wait. */
  public void tick(boolean founded) {
    if (!founded || peers.upNow().size() == host.map().members().size()) {
      allUpAt = host.now();
    } else if (host.now() - allUpAt > host.map().replaceAfterSeconds() * SECOND) {
      awaited = false;
    }
  }

  /** Safe on any thread. */
  public boolean isAwaited() {
    return awaited;
  }

  public boolean holdsWritesBack() {
    return awaited && beganEmpty;
  }

  /** Whether two votes on the shard could be from one zone, which they soon cannot. */
  public boolean holdsBack(int shard) {
    return holdsWritesBack() && !isSpread(host.map().shards().get(shard));
  }

  private boolean isSpread(ClusterMap.Shard shard) {
    ClusterMap map = host.map();
    long zones =
        map.members().stream()
            .filter(member -> !member.draining())
            .map(ClusterMap.Member::failsWith)
            .distinct()
            .count();
    long used =
        shard.nodes().stream()
            .map(name -> map.member(name).orElseThrow().failsWith())
            .distinct()
            .count();
    return used >= Math.min(zones, shard.nodes().size());
  }
}
