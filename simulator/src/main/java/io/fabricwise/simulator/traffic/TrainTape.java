package io.fabricwise.simulator.traffic;

import io.fabricwise.model.packet.Train;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Trains that {@link TrainShape} has drawn once, for background flows to replay. Drawing a packet
 * costs more than the agent's coding it. Only sizes, gaps, lengths and IP ids are replayed: each
 * flow has its own pair, header and path. Immutable.
 */
final class TrainTape {
  /** They hold over twice a full block's packets, so a compressor gains nothing by the repeats. */
  static final int TRAINS = 1 << 14;

  /** Up to this many packets a second, drawing each afresh costs a hundredth of a core. */
  static final double WORTHWHILE_PER_SECOND = 1e6;

  /** The place of a train that is not on the tape. */
  static final int NOWHERE = -1;

  private static final int SIZES_DRAWN_FOR_EACH = 32;

  /** Each lies in the second from time 0. */
  private final Train[] trains = new Train[TRAINS];

  TrainTape(SplittableRandom random) {
    var shape = new TrainShape(random);
    // One size from each quantile: the sizes have a long tail, which a plain sample would misjudge.
    int[] drawn =
        IntStream.generate(shape::packets).limit(TRAINS * SIZES_DRAWN_FOR_EACH).sorted().toArray();
    int[] sizes =
        IntStream.range(0, TRAINS)
            .map(i -> drawn[i * SIZES_DRAWN_FOR_EACH + random.nextInt(SIZES_DRAWN_FOR_EACH)])
            .toArray();
    IntArrays.shuffle(sizes, Random.from(random));
    var train = new Train();
    for (int i = 0; i < TRAINS; i++) {
      shape.fill(train, 0, sizes[i], sizes[i]);
      trains[i] = new Train().copy(train, 0);
    }
  }

  /** The tape is a loop, so any place will do that is not negative. */
  Train at(int place) {
    return trains[place % TRAINS];
  }
}
