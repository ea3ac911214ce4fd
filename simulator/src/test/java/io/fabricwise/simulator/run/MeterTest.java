package io.fabricwise.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MeterTest {
  @Test
  void progressNamesWhatHasFallenBehind() {
    assertThat(Meter.describeLag(0.9, 0.2, 0)).isEmpty();
    assertThat(Meter.describeLag(0.1, 0.2, 4))
        .isEqualTo("; furthest behind so far: traffic 0.1, changes 0.2, incidents 4.0 s");
  }
}
