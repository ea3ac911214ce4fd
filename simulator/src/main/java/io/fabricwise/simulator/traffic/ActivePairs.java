package io.fabricwise.simulator.traffic;

import io.fabricwise.model.packet.RackPair;
import io.fabricwise.simulator.scenario.Traffic;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigInteger;
import java.util.Collection;
import java.util.random.RandomGenerator;

/**
 * The background's rack pairs, by rank. Which pair holds a rank is a function of the seed and the
 * time, so a million pairs need no table and no upkeep. A rank keeps its source, and so its share.
 */
public final class ActivePairs {
  private final int racks;
  private final long possible;
  private final int size;
  private final long turnStep;
  private final double turnsPerSecond;
  private final long offset;
  private final long stride;
  private final LongSet reserved = new LongOpenHashSet();

  /** The {@code scripted} pairs have rates of their own, and are left out. */
  public ActivePairs(Traffic traffic, int racks, Collection<RackPair> scripted, long seed) {
    this.racks = racks;
    this.possible = Math.max(1, (long) racks * (racks - 1));
    this.size = (int) Math.min(traffic.activePairs(), possible);
    this.turnStep = Math.ceilDiv((long) size, racks) * racks;
    this.turnsPerSecond = traffic.pairsReplacedPerMinute() / 60;
    this.offset = Math.floorMod(seed, possible);
    // Stepping by a coprime stride visits every pair once; near the golden ratio, it spreads them.
    long step = Math.max(1, Math.min((long) (possible * 0.6180339887), 1_327_217_885));
    while (!BigInteger.valueOf(step).gcd(BigInteger.valueOf(possible)).equals(BigInteger.ONE)) {
      step++;
    }
    this.stride = step;
    scripted.forEach(pair -> reserved.add((long) pair.src() << 32 | pair.dst()));
  }

  public int size() {
    return size;
  }

  /** One of the pairs that are active then, all equally likely; any pair if none is. */
  public RackPair any(double seconds, RandomGenerator random) {
    return at(random.nextInt(size > 0 ? size : (int) Math.min(possible, 1 << 30)), seconds);
  }

  RackPair at(int rank, double seconds) {
    return inTurn(rank, (long) Math.floor(seconds * turnsPerSecond + phase(rank)));
  }

  /** How much of its turn a rank's pair has had at second 0. */
  double phase(int rank) {
    return (HashCommon.murmurHash3(rank + offset) >>> 11) * 0x1p-53;
  }

  /** The second at which a later turn than 0 begins. Infinite if pairs are never replaced. */
  double turnBegins(int rank, long turn) {
    return (turn - phase(rank)) / turnsPerSecond;
  }

  RackPair inTurn(int rank, long turn) {
    long index = Math.floorMod(rank + turn * turnStep, possible);
    for (int tried = 0; ; tried++) {
      long number = ((index + tried) * stride + offset) % possible;
      int src = (int) (number % racks);
      int dst = (int) ((src + 1 + number / racks) % racks);
      if (!reserved.contains((long) src << 32 | dst) || tried > reserved.size()) {
        return new RackPair(src, dst);
      }
    }
  }
}
