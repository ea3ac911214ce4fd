package io.fabricwise.simulator.traffic;

import io.fabricwise.model.codec.BlockHeader;
import io.fabricwise.model.packet.RackPair;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * The pairs of one thread's next background flows. A tenth of a second's are drawn together, and
 * leave in the order of their destinations: a switch then ends dozens of flows in a row, and finds
 * its tables and its agent's buffers in the cache.
 */
final class Lineup {
  private static final double SECONDS = 0.1;
  private static final int MOST_FLOWS = 1 << 17;

  private final ActivePairs pairs;
  private final RankShare share;
  private final int[] starts;
  private final long[] drawn;
  private final long[] sorted;
  private int next;

  Lineup(ActivePairs pairs, RankShare share, int racks, double packetsPerSecond) {
    this.pairs = pairs;
    this.share = share;
    int flows =
        Math.clamp((long) (packetsPerSecond * SECONDS / TrainShape.MEAN_PACKETS), 1, MOST_FLOWS);
    this.starts = new int[racks + 1];
    this.drawn = new long[flows];
    this.sorted = new long[flows];
    this.next = flows;
  }

  RackPair next(double seconds, RandomGenerator random) {
    if (next == sorted.length) {
      draw(seconds, random);
    }
    return BlockHeader.pairOf(sorted[next++]);
  }

  private void draw(double seconds, RandomGenerator random) {
    // In a loop of their own, the draws' cache misses overlap.
    for (int i = 0; i < drawn.length; i++) {
      drawn[i] = share.nextRank(random);
    }
    Arrays.fill(starts, 0);
    for (int i = 0; i < drawn.length; i++) {
      RackPair pair = pairs.at((int) drawn[i], seconds);
      drawn[i] = BlockHeader.key(pair);
      starts[pair.dst() + 1]++;
    }
    for (int rack = 1; rack < starts.length; rack++) {
      starts[rack] += starts[rack - 1];
    }
    for (long pair : drawn) {
      sorted[starts[(int) pair]++] = pair;
    }
    next = 0;
  }
}
