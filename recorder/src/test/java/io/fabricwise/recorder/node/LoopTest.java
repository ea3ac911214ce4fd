package io.fabricwise.recorder.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fabricwise.recorder.streams.LoopQueue.Precedence;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class LoopTest {
  @Test
  void aPingGoesAheadOfAllThatIsQueued() {
    List<String> order = new CopyOnWriteArrayList<>();
    try (Loop loop = new Loop()) {
      for (int i = 0; i < 100; i++) {
        loop.execute(() -> order.add("proposal"));
      }
      loop.execute(Precedence.FIRST, () -> order.add("ping"));

      loop.start(() -> {}, () -> Long.MAX_VALUE, _ -> {});

      await().atMost(Duration.ofMinutes(1)).until(() -> order.size() == 101);
    }
    assertThat(order.getFirst()).isEqualTo("ping");
  }
}
