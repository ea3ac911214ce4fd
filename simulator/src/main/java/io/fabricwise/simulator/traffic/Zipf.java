package io.fabricwise.simulator.traffic;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Ranks from 0, where rank r has the weight (r + 1) to the power of minus the exponent. */
final class Zipf {
  private final int size;

  /**
   * Walker's alias table: each slot holds its own rank's chance, and the rank that fills the rest.
   */
  private final long[] slots;

  /** Draws places in a descending list of weights. */
  Zipf(double[] weights) {
    this.size = weights.length;
    double[] scaled = weights.clone();
    double sum = Arrays.stream(weights).reduce(0, Double::sum);

    slots = new long[size];
    // Weights fall with the rank, so the donors are a prefix. A spent donor is the next to be
    // filled.
    int donor = 0;
    for (int rank = size - 1; rank >= 0; rank--) {
      scaled[rank] *= size / sum;
      slots[rank] = slot(1, rank);
    }
    for (int rank = size - 1; rank > donor; rank--) {
      for (int small = rank; small >= 0 && scaled[small] < 1; ) {
        slots[small] = slot(scaled[small], donor);
        scaled[donor] -= 1 - scaled[small];
        small = scaled[donor] < 1 && donor + 1 < rank ? donor++ : -1;
      }
    }
  }

  private static long slot(double chance, int alias) {
    return (long) (chance * Integer.MAX_VALUE) << 32 | alias;
  }

  int next(RandomGenerator random) {
    long bits = random.nextLong();
    int rank = (int) (((bits >>> 32) * size) >>> 32);
    long slot = slots[rank];
    return (bits & Integer.MAX_VALUE) < slot >>> 32 ? rank : (int) slot;
  }

  /** Each rank's share of the first {@code size}, without a table. */
  static IntToDoubleFunction shares(int size, double exponent) {
    double total =
        IntStream.range(0, size).mapToDouble(rank -> weight(rank, exponent)).reduce(0, Double::sum);
    return rank -> weight(rank, exponent) / total;
  }

  private static double weight(int rank, double exponent) {
    return Math.pow(rank + 1.0, -exponent);
  }
}
