package io.fabricwise.recorder.node;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WarmUpTest {
  private static final int CORES = 4;

  private long now;
  private long cpu;
  private final WarmUp warmUp = new WarmUp(() -> now, () -> cpu, CORES);

  @Test
  void itLastsUntilTheNodeHasCoresToSpare() {
    assertThat(warmUp.isOver(true)).as("nothing is known yet").isFalse();
    assertThat(isOverAfter(16, 95)).isFalse();
    assertThat(isOverAfter(2, 82)).isFalse();
    assertThat(isOverAfter(2, 68)).isTrue();
  }

  @Test
  void coresThatWereIdleBeforeItServedDoNotCount() {
    now += 6 * SECOND;
    assertThat(warmUp.isOver(false)).isFalse();
    now += 6 * SECOND;
    assertThat(warmUp.isOver(true)).isFalse();
    assertThat(isOverAfter(1, 95)).isFalse();
  }

  @Test
  void aNodeThatStaysBusyDoesNotHoldUpARollingRestartForGood() {
    assertThat(isOverAfter(39, 100)).isFalse();
    assertThat(isOverAfter(1, 100)).isTrue();
  }

  private boolean isOverAfter(int seconds, int percentBusy) {
    now += seconds * SECOND;
    cpu += seconds * SECOND * CORES * percentBusy / 100;
    return warmUp.isOver(true);
  }
}
