package io.fabricwise.model.packet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.Times;
import org.junit.jupiter.api.Test;

class TrainTest {
  @Test
  void packetsKeepTheirWidestFieldsAndTheirOrder() {
    Train train =
        new Train().add(1010, 1500, 7).add(1025, Train.MAX_LENGTH, 0xFFFF).add(1025, 66, 0);

    assertThat(train.size()).isEqualTo(3);
    assertThat(new long[] {train.firstTime(), train.time(1), train.lastTime()})
        .containsExactly(1010, 1025, 1025);
    assertThat(train.length(1)).isEqualTo(Train.MAX_LENGTH);
    assertThat(train.ipId(1)).isEqualTo(0xFFFF);
    assertThatThrownBy(() -> train.add(1024, 66, 1)).hasMessageContaining("in order");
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
