package io.fabricwise.model.packet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.Times;
import org.junit.jupiter.api.Test;

class TrainTest {
  @Test
  void aCopyIsLaterAndLeavesItsOriginalAlone() {
    Train original = new Train().add(10, 1500, 7).add(25, Train.MAX_LENGTH, 0xFFFF);

    Train copy = new Train().add(1, 1, 1).copy(original, 1000).add(1025, 66, 0);

    assertThat(copy.size()).isEqualTo(3);
    assertThat(new long[] {copy.time(0), copy.time(1), copy.time(2)})
        .containsExactly(1010, 1025, 1025);
    assertThat(copy.length(1)).isEqualTo(Train.MAX_LENGTH);
    assertThat(copy.ipId(1)).isEqualTo(0xFFFF);
    assertThat(original.size()).isEqualTo(2);
    assertThat(original.time(1)).isEqualTo(25);
    assertThatThrownBy(() -> copy.add(1024, 66, 1)).hasMessageContaining("in order");
  }

  @Test
  void timesCanBeReadInAnyOrder() {
    Train train = new Train();
    for (int i = 0; i < 6; i++) {
      train.add(i * 30L * Times.MINUTE + 1, 66, i);
    }

    for (int i : new int[] {3, 5, 1, 4, 0, 2, 2}) {
      assertThat(train.time(i)).isEqualTo(i * 30L * Times.MINUTE + 1);
    }
    assertThat(train.clear().add(1, 66, 0).add(3, 66, 1).add(7, 66, 2).time(1)).isEqualTo(3);
  }
}
