package io.fabricwise.simulator.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fabricwise.model.Times;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.model.packet.Train;
import io.fabricwise.simulator.scenario.Traffic;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficShapeTest {
  private final SplittableRandom random = new SplittableRandom(1);

  /** With the higher exponent, the busiest pair alone is more than a thread's part. */
  @ParameterizedTest
  @ValueSource(doubles = {0.9, 1.3})
  void theThreadsSharesAddUpToTheWholeAndKeepEachRanksWeight(double zipf) {
    var traffic = new Traffic(1, 1000, zipf, 0.1, 0, 0, 0, 60, Optional.empty());
    List<RankShare> shares =
        RankShare.deal(new ActivePairs(traffic, 200, List.of(), 1), 200, _ -> true, zipf, 4);
    var random = new SplittableRandom(1);
    double[] seen = new double[1000];
    for (RankShare share : shares) {
      assertThat(share.ofAllPackets()).isBetween(0.24, 0.26);
      for (int i = 0; i < 2_000_000; i++) {
        seen[share.nextRank(random)] += share.ofAllPackets() / 2_000_000;
      }
    }

    var shareOfRank = Zipf.shares(1000, zipf);
    for (int rank = 0; rank < 1000; rank++) {
      assertThat(seen[rank] / shareOfRank.applyAsDouble(rank)).isBetween(0.6, 1.4);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void packetsHaveTheStatedShape(boolean replayed) {
    var shape = new TrainShape(random);
    TrainTape tape = replayed ? new TrainTape(random) : null;
    var train = new Train();
    int flows = 100_000;
    double packets = 0;
    double full = 0;
    double bare = 0;
    double shortGaps = 0;
    double jumps = 0;
    for (int flow = 0; flow < flows; flow++) {
      int size = tape == null ? shape.packets() : train.copy(tape.at(flow), 0).size();
      if (tape == null) {
        shape.fill(train, 0, size, size);
      }
      assertThat(train.time(size - 1)).isLessThan(Times.SECOND);
      for (int i = 0; i < size; i++) {
        packets++;
        full += train.length(i) == 1500 ? 1 : 0;
        bare += train.length(i) == 66 ? 1 : 0;
        shortGaps += i > 0 && train.time(i) - train.time(i - 1) < 100 ? 1 : 0;
        jumps += i > 0 && ((train.ipId(i) - train.ipId(i - 1)) & 0xFFFF) > 1 ? 1 : 0;
      }
    }

    assertThat(packets / flows).isCloseTo(20, within(0.5));
    assertThat(full / packets).isCloseTo(0.45, within(0.005));
    assertThat(bare / packets).isCloseTo(0.35, within(0.005));
    assertThat(shortGaps / (packets - flows)).isCloseTo(0.8, within(0.005));
    assertThat(jumps / (packets - flows)).isCloseTo(0.02, within(0.002));
  }

  @Test
  void ranksFollowZipf() {
    var zipf = new Zipf(IntStream.range(0, 1000).mapToDouble(Zipf.shares(1000, 0.9)).toArray());
    int draws = 4_000_000;
    double[] seen = new double[1000];
    IntStream.range(0, draws).forEach(_ -> seen[zipf.next(random)]++);

    for (int rank : new int[] {0, 1, 10, 100, 150, 200, 999}) {
      assertThat(seen[rank] / draws / Zipf.shares(1000, 0.9).applyAsDouble(rank))
          .as("rank %s", rank)
          .isCloseTo(1, within(0.12));
    }
  }

  @Test
  void activePairsAreDistinctAndTurnOver() {
    var pairs =
        new ActivePairs(
            new Traffic(1, 2000, 0.9, 0.1, 0, 0, 0, 60, Optional.empty()), 100, List.of(), 7);
    List<RackPair> first = IntStream.range(0, 2000).mapToObj(rank -> pairs.at(rank, 0)).toList();

    assertThat(first).doesNotHaveDuplicates().noneMatch(pair -> pair.src() == pair.dst());
    assertThat(
            IntStream.range(0, 2000)
                .filter(rank -> !pairs.at(rank, 60).equals(first.get(rank)))
                .count())
        .isBetween(160L, 240L);
    assertThat(IntStream.range(0, 2000))
        .allMatch(rank -> pairs.at(rank, 6000).src() == first.get(rank).src());
  }
}
