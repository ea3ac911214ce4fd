package io.fabricwise.recorder.streams.catchup;

import io.fabricwise.recorder.streams.Host;
import io.fabricwise.recorder.streams.ShardSet;
import io.fabricwise.recorder.streams.Timeouts;

/**
 * The shards that this node may tell of in the feed: its own, from when it is a witness of all
 * their changes. Packets play no part, and a shard that is moving here silences no other.
 */
public final class ToldShards {
  private final Host host;
  private final CatchUpState standing;
  private long lookAt = Long.MIN_VALUE;
  private long epoch;
  private volatile ShardSet shards = ShardSet.NONE;
  private volatile boolean returning = true;

  public ToldShards(Host host, CatchUpState standing) {
    this.host = host;
    this.standing = standing;
  }

  /** Safe on any thread. */
  public ShardSet now() {
    return shards;
  }

  /** Whether it is still making up for its own absence on some shard. Safe on any thread. */
  public boolean isReturning() {
    return returning;
  }

  /** Looks only now and then, since that goes through the debts. */
  public void tick(boolean ready) {
    if (!ready || !standing.maySurvey()) {
      shards = ShardSet.NONE;
      returning = true;
      lookAt = Long.MIN_VALUE;
    } else if (host.now() >= lookAt || epoch != standing.epoch()) {
      lookAt = host.now() + Timeouts.PING_EVERY;
      epoch = standing.epoch();
      ShardSet told = ShardSet.of(standing.shards(), standing::isWitnessOfItsOwn);
      returning =
          standing
              .unpaidShardsOfItsOwn()
              .anyMatch(shard -> !told.contains(shard) && !standing.awaitsAnAbsentNode(shard));
      shards = told;
    }
  }
}
