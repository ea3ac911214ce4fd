package io.fabricwise.recorder.streams;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.recorder.streams.LoopQueue.Precedence;
import org.junit.jupiter.api.Test;

class LoopQueueTest {
  private final StringBuilder order = new StringBuilder();
  private final LoopQueue queue = new LoopQueue(order::length);

  private void add(int count, Precedence precedence, char name) {
    for (int i = 0; i < count; i++) {
      queue.add(precedence, () -> order.append(name));
    }
  }

  @Test
  void packetsGetAQuarterOfABusyLoopAndAllOfAnIdleOne() {
    add(6, Precedence.PACKETS, 'p');
    add(7, Precedence.ORDINARY, 'c');
    add(1, Precedence.FIRST, '!');

    while (queue.runNext()) {
      // Each task takes one unit of time.
    }

    assertThat(order).hasToString("!pcccpcccpcppp");
  }

  @Test
  void votesWaitOnlyForPings() {
    add(1, Precedence.ORDINARY, 'c');
    add(1, Precedence.COPIES, 'r');
    add(2, Precedence.PROMPT, 'v');
    add(1, Precedence.FIRST, '!');

    while (queue.runNext()) {
      // As above.
    }

    assertThat(order).hasToString("!vvrc");
  }

  @Test
  void copiesGoAheadForHalfOfIt() {
    add(3, Precedence.ORDINARY, 'c');
    add(5, Precedence.COPIES, 'r');

    while (queue.runNext()) {
      // As above.
    }

    assertThat(order).hasToString("rcrcrcrr");
  }
}
