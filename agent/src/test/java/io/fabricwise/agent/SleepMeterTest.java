package io.fabricwise.agent;

import static io.fabricwise.model.Times.HOUR;
import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class SleepMeterTest {
  private long wallLead;
  private long bootLead;
  private final SleepMeter meter = new SleepMeter(() -> wallLead, () -> OptionalLong.of(bootLead));

  @Test
  void sleepsAddUp() {
    for (long i = 1; i <= 2; i++) {
      wallLead += 5 * SECOND;
      bootLead += 5 * SECOND - 4 * MILLISECOND;

      assertThat(meter.getAsLong()).isEqualTo(i * 5 * SECOND);
    }
  }

  @Test
  void aStepOfTheWallClockIsNone() {
    for (long step : List.of(3 * SECOND, -HOUR, HOUR)) {
      wallLead += step;
      bootLead += 9 * MILLISECOND;

      assertThat(meter.getAsLong()).isZero();
    }
  }

  @Test
  void norIsAnythingOnAMachineWithoutABootTimeClock() {
    SleepMeter without = new SleepMeter(() -> wallLead, OptionalLong::empty);
    wallLead += HOUR;

    assertThat(without.getAsLong()).isZero();
  }
}
