package io.fabricwise.simulator.traffic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The ranks of the background traffic that one thread sends. Ranks are dealt by the destination
 * that they start with, so a thread keeps its switches' decisions and packet buffers in its own
 * cache. That only saves time: any thread may send to any rack.
 */
final class RankShare {
  /** Their classes share a cache line at each switch. */
  private static final int NEIGHBOURING_RACKS = 8;

  private final int[] ranks;
  private final Zipf draws;
  private final double ofAllPackets;

  private RankShare(int[] ranks, IntToDoubleFunction part) {
    IntArrays.stableSort(
        ranks, (one, other) -> Double.compare(part.applyAsDouble(other), part.applyAsDouble(one)));
    double[] weights = Arrays.stream(ranks).mapToDouble(part).toArray();
    this.ranks = ranks;
    this.draws = new Zipf(ranks.length == 0 ? new double[] {1} : weights);
    this.ofAllPackets = Arrays.stream(weights).sum();
  }

  /**
   * One share for each thread, of about equal weight. Together they have every rank of these
   * sources. A rank that would take over half a thread is sent by all of them, a part each.
   */
  static List<RankShare> deal(
      ActivePairs pairs, int racks, IntPredicate sources, double exponent, int threads) {
    IntToDoubleFunction all = Zipf.shares(Math.max(1, pairs.size()), exponent);
    int width = Math.clamp(racks / (8L * threads), 1, NEIGHBOURING_RACKS);
    int[] own =
        IntStream.range(0, pairs.size())
            .filter(rank -> sources.test(pairs.at(rank, 0).src()))
            .toArray();
    double most = Arrays.stream(own).mapToDouble(all).sum() / threads / 2;
    int[] common = Arrays.stream(own).takeWhile(rank -> all.applyAsDouble(rank) > most).toArray();
    int lastCommon = Arrays.stream(common).max().orElse(-1);
    int[] lots = Arrays.stream(own).map(rank -> pairs.at(rank, 0).dst() / width).toArray();
    double[] weights = new double[racks / width + 1];
    for (int i = common.length; i < own.length; i++) {
      weights[lots[i]] += all.applyAsDouble(own[i]);
    }
    int[] threadOfLot = balance(weights, threads);
    List<IntArrayList> dealt =
        Stream.generate(() -> new IntArrayList(common)).limit(threads).toList();
    for (int i = common.length; i < own.length; i++) {
      dealt.get(threadOfLot[lots[i]]).add(own[i]);
    }
    IntToDoubleFunction part = rank -> all.applyAsDouble(rank) / (rank <= lastCommon ? threads : 1);
    return dealt.stream().map(ranks -> new RankShare(ranks.toIntArray(), part)).toList();
  }

  /** Gives each lot, heaviest first, to the thread that has least so far. */
  private static int[] balance(double[] weights, int threads) {
    int[] lots = IntStream.range(0, weights.length).toArray();
    IntArrays.stableSort(lots, (one, other) -> Double.compare(weights[other], weights[one]));
    int[] threadOfLot = new int[weights.length];
    double[] loads = new double[threads];
    for (int lot : lots) {
      int least = 0;
      for (int thread = 1; thread < threads; thread++) {
        least = loads[thread] < loads[least] ? thread : least;
      }
      threadOfLot[lot] = least;
      loads[least] += weights[lot];
    }
    return threadOfLot;
  }

  double ofAllPackets() {
    return ofAllPackets;
  }

  int size() {
    return ranks.length;
  }

  int rank(int index) {
    return ranks[index];
  }

  /** Only for a share that has some packets. */
  int nextRank(RandomGenerator random) {
    return ranks[draws.next(random)];
  }
}
