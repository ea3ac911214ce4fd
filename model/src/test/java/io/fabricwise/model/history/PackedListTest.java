package io.fabricwise.model.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.history.Coverage.Hole;
import io.fabricwise.model.history.Coverage.Life;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackedListTest {
  private final Random random = new Random(1);

  @Test
  void aLongCoverageHoldsWhatItWasGivenWhateverTheNumbersWidth() {
    for (int unused = 0; unused < Long.SIZE; unused++) {
      int shift = unused;
      List<Life> lives =
          Stream.generate(
                  () -> new Life(random.nextLong() >> shift, 7, random.nextLong() >>> shift, 0))
              .limit(PackedList.LEAST_ITEMS + shift)
              .toList();
      List<Hole> holes =
          lives.stream()
              .map(
                  life ->
                      new Hole(
                          life.incarnation(),
                          life.completeThrough() % 2 == 0 ? 0 : Long.MAX_VALUE,
                          anyReason()))
              .toList();

      Coverage coverage = new Coverage(lives, holes, true);

      assertThat(coverage.lives())
          .isInstanceOf(PackedList.class)
          .isEqualTo(lives)
          .hasSameHashCodeAs(lives);
      assertThat(coverage.holes()).isInstanceOf(PackedList.class).isEqualTo(holes);
    }
  }

  private Reason anyReason() {
    return Reason.values()[random.nextInt(Reason.values().length)];
  }
}
