package io.fabricwise.recorder.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapShareTest {
  @ParameterizedTest
  @ValueSource(longs = {8L << 30, 12L << 30, 64L << 30})
  void theyLeaveHalfOfAFullSizeHeap(long heap) {
    assertThat(Arrays.stream(HeapShare.values()).mapToLong(share -> share.bytesOf(heap)).sum())
        .isLessThanOrEqualTo(heap / 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {6L << 30, 7L << 30, 8L << 30})
  void theyStayUnderTheThresholdForMarking(long heap) {
    assertThat(Arrays.stream(HeapShare.values()).mapToLong(share -> share.bytesOf(heap)).sum())
        .isLessThan(heap * 55 / 100);
  }
}
