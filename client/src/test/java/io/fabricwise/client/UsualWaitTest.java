package io.fabricwise.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UsualWaitTest {
  private final UsualWait usual = new UsualWait(Duration.ofMillis(300));

  @Test
  void fewQuestionsAreAskedTwiceHoweverQuickTheClusterIs() {
    for (long slowest : new long[] {10_000_000, 200_000_000}) {
      int late = 0;
      for (long took : new Random(1).longs(4000, 0, slowest).toArray()) {
        late += took > usual.get().toNanos() ? 1 : 0;
        usual.onAnswer(took);
      }
      assertThat(late).isBetween(120, 280);
      assertThat(usual.get().toNanos()).isBetween(slowest / 2, 2 * slowest);
    }
  }
}
