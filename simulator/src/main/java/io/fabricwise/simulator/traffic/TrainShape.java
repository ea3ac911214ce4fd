package io.fabricwise.simulator.traffic;

import io.fabricwise.model.Times;
import io.fabricwise.model.packet.Train;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws a flow's packets: how many, when, how long, and their IP ids. One thread's. */
final class TrainShape {
  static final int MEAN_PACKETS = 20;
  private static final double SIGMA = 1.5;
  private static final double MU = Math.log(MEAN_PACKETS) - SIGMA * SIGMA / 2;
  private static final int MAX_PACKETS = 20_000;
  private static final long SHORT_GAP_MICROS = 12;

  /** A packet's draws are fields of one random long; these are their chances in 65,536. */
  private static final int SHORT_GAP = 65_536 * 80 / 100;

  private static final int FULL_LENGTH = 65_536 * 45 / 100;
  private static final int FULL_OR_BARE_LENGTH = 65_536 * 80 / 100;
  private static final int ID_JUMP = 65_536 * 2 / 100;

  private static final int ONE_BITS = 20;
  private static final int ONE = 1 << ONE_BITS;

  /**
   * The exponential distribution at even quantiles, in parts of {@link #ONE}, which spares a
   * logarithm for each packet.
   */
  private static final int[] EXPONENTIAL =
      IntStream.range(0, 4096).map(i -> (int) (-Math.log((i + 0.5) / 4096) * ONE)).toArray();

  private final SplittableRandom random;
  private long[] draws = new long[256];

  TrainShape(SplittableRandom random) {
    this.random = random;
  }

  int packets() {
    return Math.clamp(Math.round(Math.exp(MU + SIGMA * random.nextGaussian())), 1, MAX_PACKETS);
  }

  /**
   * Fills the train with the {@code arrived} of {@code sent} packets, in the second from {@code
   * start}.
   */
  void fill(Train train, long start, int sent, int arrived) {
    if (draws.length < sent) {
      draws = Arrays.copyOf(draws, 2 * sent);
    }
    // The long gaps, with one before the first packet and one after the last, share out the second.
    // The draws are random, so these loops do arithmetic where a branch would be mispredicted.
    long allWeights = 0;
    long longWeights = 0;
    for (int i = 0; i < sent; i++) {
      // The first gap is a long one.
      long draw = random.nextLong() | (i == 0 ? 0xFFFF : 0);
      draws[i] = draw;
      allWeights += weight(draw);
      longWeights += weight(draw) & ~shortMask(draw);
    }
    double shortMicros = (double) SHORT_GAP_MICROS * (allWeights - longWeights) / ONE;
    longWeights += EXPONENTIAL[random.nextInt(4096)];
    long longMicros = (long) (Math.max(0, Times.SECOND - 1 - shortMicros) * ONE / longWeights);
    long offset = 0;
    int ipId = random.nextInt();
    train.clear();
    for (int i = 0, wanted = arrived; i < sent; i++) {
      long draw = draws[i];
      offset += weight(draw) * (longMicros + (shortMask(draw) & (SHORT_GAP_MICROS - longMicros)));
      int idDraw = (int) (draw >> 16) & 0xFFFF;
      ipId += idDraw < ID_JUMP ? 2 + idDraw % 7 : 1;
      if (wanted == sent - i || random.nextInt(sent - i) < wanted) {
        wanted--;
        train.add(start + (offset >> ONE_BITS), length((int) (draw >> 32) & 0xFFFF), ipId & 0xFFFF);
      }
    }
  }

  /** All ones for a short gap, and 0 for a long one. */
  private static long shortMask(long draw) {
    return ((draw & 0xFFFF) - SHORT_GAP) >> 63;
  }

  private static long weight(long draw) {
    return EXPONENTIAL[(int) (draw >>> 52)];
  }

  private static int length(int draw) {
    int between = 67 + (draw - FULL_OR_BARE_LENGTH) * (1500 - 67) / (65_536 - FULL_OR_BARE_LENGTH);
    int full = (draw - FULL_LENGTH) >> 31;
    int usual = (draw - FULL_OR_BARE_LENGTH) >> 31;
    return (usual & (66 + (full & (1500 - 66)))) | (~usual & between);
  }

  /** How many of the packets are lost, each with this chance. */
  static long lost(long packets, double chance, RandomGenerator random) {
    if (chance <= 0 || chance >= 1) {
      return chance <= 0 ? 0 : packets;
    }
    double mean = packets * chance;
    if (mean > 100) {
      return Math.clamp(
          Math.round(mean + Math.sqrt(mean * (1 - chance)) * random.nextGaussian()), 0, packets);
    }
    double perPacket = -Math.log1p(-chance);
    long lost = 0;
    for (double next = 0;
        (next += Math.floor(random.nextExponential() / perPacket) + 1) <= packets; ) {
      lost++;
    }
    return lost;
  }
}
