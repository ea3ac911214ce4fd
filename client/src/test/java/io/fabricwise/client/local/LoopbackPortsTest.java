package io.fabricwise.client.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopbackPortsTest {
  /** Among this many random ones, two would be the same 99 times in 100. */
  @Test
  void aPortThatNobodyListensOnYetIsNotHandedOutAgain() {
    assertThat(IntStream.generate(LoopbackPorts::next).limit(450).boxed()).doesNotHaveDuplicates();
  }
}
