package io.fabricwise.simulator.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrivalQueuesTest {
  private final ArrivalQueues queues = new ArrivalQueues();

  private static byte[] bundleFor(int rack) {
    return new byte[] {(byte) ArrivalQueues.queueOf(rack)};
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 8, 32})
  void someThreadTakesEachRacksTrains(int threads) {
    for (int rack = 0; rack < 500; rack++) {
      queues.add(bundleFor(rack));
      int taken = 0;
      for (int thread = 0; thread < threads; thread++) {
        taken += queues.new Taker(thread, threads).poll() == null ? 0 : 1;
      }

      assertThat(taken).isOne();
    }
  }

  @Test
  void anotherThreadHelpsOnlyOnceAQueueIsLong() {
    ArrivalQueues.Taker other = queues.new Taker(1, 2);
    for (int i = 1; i < ArrivalQueues.LONG_QUEUE; i++) {
      queues.add(bundleFor(0));
    }
    assertThat(other.poll()).isNull();

    queues.add(bundleFor(0));

    assertThat(other.poll()).isNotNull();
  }
}
