package io.fabricwise.recorder.streams.peers;

import static io.fabricwise.model.Times.MILLISECOND;

import io.fabricwise.recorder.streams.Host;

/**
 * Whether any replica may be taken to hold every change that was acknowledged a few seconds ago.
 *
 * <p>A coordinator's pings say when a replica has owed it a vote for a second. A replica's say when
 * it misses a neighbour, or has yet to make up for that. So all are level if all answer promptly,
 * and none says otherwise. That is a lease: it ends by itself in a pause, and begins again only
 * when every node has had time to speak. See journal/bugs/W3701-cut-off-node-hid-a-late-gap.md.
 */
public final class LevelWatch {
  private static final long LEASE = 500 * MILLISECOND;
  private static final long SLOWEST_REPLY = 1000 * MILLISECOND;
  private static final long QUIET_FOR = SLOWEST_REPLY + LEASE;

  private final Host host;
  private final Peers peers;
  private long tickedAt;
  private long doubtedAt;
  private volatile long levelUntil = Long.MIN_VALUE;

  public LevelWatch(Host host, Peers peers) {
    this.host = host;
    this.peers = peers;
    tickedAt = host.now();
    doubtedAt = tickedAt;
  }

  public void tick() {
    long now = host.now();
    if (now - tickedAt > LEASE || !peers.allSayTheyAreLevel(SLOWEST_REPLY)) {
      doubtedAt = now;
    }
    tickedAt = now;
    levelUntil = now - doubtedAt >= QUIET_FOR ? now + LEASE : Long.MIN_VALUE;
  }

  /** Safe on any thread. */
  public boolean isEveryNodeLevel() {
    return host.now() < levelUntil;
  }
}
