package io.fabricwise.recorder.store;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.MINUTE;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeferralTest {
  private static final long LOOK_EVERY = 20 * MILLISECOND;

  private final Deferral deferral = new Deferral(0);
  private long now;

  @Test
  void workWaitsThroughABurstAndItsLulls() {
    assertThat(deferredOf(SECOND, false)).isZero();
    assertThat(deferredOf(2 * SECOND, true)).isEqualTo(2 * SECOND);
    assertThat(deferredOf(200 * MILLISECOND, false)).isEqualTo(200 * MILLISECOND);
    assertThat(deferredOf(2 * SECOND, true)).isEqualTo(2 * SECOND);
    assertThat(deferredOf(SECOND, false)).isLessThanOrEqualTo(Deferral.LINGERS);
  }

  @Test
  void questionsThatNeverEndLeaveItFourFifthsOfTheTime() {
    assertThat(deferredOf(Deferral.LONGEST, true)).isEqualTo(Deferral.LONGEST);
    assertThat(deferredOf(MINUTE, true)).isLessThanOrEqualTo(MINUTE / 5 + Deferral.LINGERS);
  }

  @Test
  void aRestMakesRoomForTheNextBurst() {
    var _ = deferredOf(MINUTE, true);
    var _ = deferredOf(25 * SECOND, false);

    assertThat(deferredOf(5 * SECOND, true)).isEqualTo(5 * SECOND);
  }

  private long deferredOf(long micros, boolean burst) {
    long deferred = 0;
    for (long end = now + micros; now < end; ) {
      now += LOOK_EVERY;
      deferral.onLook(burst, now);
      deferred += deferral.isOn() ? LOOK_EVERY : 0;
    }
    return deferred;
  }
}
