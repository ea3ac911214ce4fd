package io.fabricwise.simulator.traffic;

import static io.fabricwise.model.Checks.check;

import io.fabricwise.model.packet.RackPair;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntToDoubleFunction;

/** Some ranks of the {@link ActivePairs}, listed by their present destinations. Thread-safe. */
final class PairsByDestination {
  private final ActivePairs pairs;
  private final IntToDoubleFunction weightOfRank;

  /** Each source is its rack above its weight. A list is in order, and is replaced whole. */
  private final AtomicReferenceArray<long[]> sources;

  private final ReentrantLock replacing = new ReentrantLock();

  /** The ranks, in the order in which their pairs are replaced, over and over. */
  private final int[] byPhase;

  private long replaced;
  private volatile double nextSeconds;

  PairsByDestination(ActivePairs pairs, int[] ranks, IntToDoubleFunction weightOfRank, int racks) {
    this.pairs = pairs;
    this.weightOfRank = weightOfRank;
    var lists = new LongArrayList[racks];
    Arrays.setAll(lists, _ -> new LongArrayList());
    for (int rank : ranks) {
      RackPair pair = pairs.inTurn(rank, 0);
      lists[pair.dst()].add(source(pair, rank));
    }
    sources =
        new AtomicReferenceArray<>(
            Arrays.stream(lists)
                .map(list -> list.longStream().sorted().toArray())
                .toArray(long[][]::new));
    byPhase =
        Arrays.stream(ranks)
            .mapToLong(rank -> (long) ((1 - pairs.phase(rank)) * Integer.MAX_VALUE) << 32 | rank)
            .sorted()
            .mapToInt(each -> (int) each)
            .toArray();
    nextSeconds = ranks.length == 0 ? Double.POSITIVE_INFINITY : pairs.turnBegins(byPhase[0], 1);
  }

  private long source(RackPair pair, int rank) {
    return (long) pair.src() << 32 | Float.floatToIntBits((float) weightOfRank.applyAsDouble(rank));
  }

  static int rack(long source) {
    return (int) (source >>> 32);
  }

  static float weight(long source) {
    return Float.intBitsToFloat((int) source);
  }

  long[] sourcesOf(int dst) {
    return sources.get(dst);
  }

  /** Replaces the pairs whose time is up, unless another thread is at it. */
  void replaceThrough(double seconds) {
    if (nextSeconds <= seconds && replacing.tryLock()) {
      try {
        while (nextSeconds <= seconds) {
          int rank = nextRank();
          remove(pairs.inTurn(rank, nextTurn() - 1), rank);
          add(pairs.inTurn(rank, nextTurn()), rank);
          replaced++;
          nextSeconds = pairs.turnBegins(nextRank(), nextTurn());
        }
      } finally {
        replacing.unlock();
      }
    }
  }

  private int nextRank() {
    return byPhase[(int) (replaced % byPhase.length)];
  }

  private long nextTurn() {
    return 1 + replaced / byPhase.length;
  }

  private void remove(RackPair pair, int rank) {
    var list = new LongArrayList(sourcesOf(pair.dst()));
    check(list.rem(source(pair, rank)), "rank %s is not at %s", rank, pair);
    sources.set(pair.dst(), list.toLongArray());
  }

  private void add(RackPair pair, int rank) {
    long[] before = sourcesOf(pair.dst());
    int at = Arrays.binarySearch(before, source(pair, rank));
    var list = new LongArrayList(before);
    list.add(at < 0 ? -at - 1 : at, source(pair, rank));
    sources.set(pair.dst(), list.toLongArray());
  }
}
