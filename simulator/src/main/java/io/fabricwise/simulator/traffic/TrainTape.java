package io.fabricwise.simulator.traffic;

import io.fabricwise.model.codec.CodedTrains;
import io.fabricwise.model.packet.Train;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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

  /** The place of a train that is not on the tape. */
  static final int NOWHERE = -1;

  private static final int SIZES_DRAWN_FOR_EACH = 32;

  /** Each lies in the second from time 0. */
  private final CodedTrains trains;

  private final double meanPackets;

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
    List<Train> drawnTrains = new ArrayList<>();
    for (int size : sizes) {
      var train = new Train();
      shape.fill(train, 0, size, size);
      drawnTrains.add(train);
    }
    trains = new CodedTrains(drawnTrains);
    meanPackets = Arrays.stream(sizes).average().orElseThrow();
  }

  CodedTrains trains() {
    return trains;
  }

  double meanPackets() {
    return meanPackets;
  }
}
