package io.fabricwise.recorder.api;

import static io.fabricwise.model.Times.HOUR;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class AskerClocksTest {
  private static final String ONE = "one";
  private static final String OTHER = "other";

  private long now = 100 * HOUR;
  private long stepped;
  private final AskerClocks clocks = new AskerClocks(() -> now - stepped);

  @Test
  void aClockThatIsRightOrSlowAndARequestThatWasDelayedCostNothing() {
    for (long lead : List.of(0L, -HOUR, 0L, -10 * SECOND, 2 * SECOND)) {
      assertThat(waitOf(ONE, lead)).isZero();
    }
  }

  @Test
  void aFastClockCostsItsOwnerOneWait() {
    assertThat(waitOf(ONE, HOUR)).isEqualTo(4 * SECOND);
    assertThat(waitOf(OTHER, 0)).isZero();
    now += SECOND;
    assertThat(waitOf(ONE, HOUR)).isEqualTo(3 * SECOND);
    now += 3 * SECOND;

    assertThat(waitOf(ONE, HOUR + SECOND)).isZero();
  }

  @Test
  void aFreezeShowsToAFastClockToo() {
    waitOf(ONE, HOUR);
    now += HOUR;
    assertThat(waitOf(ONE, HOUR)).isZero();

    assertThat(waitOf(ONE, HOUR + 20 * SECOND)).isEqualTo(4 * SECOND);
  }

  @Test
  void andToOneThatHasSinceBeenSetRight() {
    waitOf(ONE, HOUR);
    now += HOUR;
    assertThat(waitOf(ONE, 10 * SECOND)).isEqualTo(4 * SECOND);
    now += HOUR;
    assertThat(waitOf(ONE, 10 * SECOND)).isZero();
    assertThat(waitOf(ONE, 30 * SECOND)).isEqualTo(4 * SECOND);
    now += HOUR;
    assertThat(waitOf(ONE, 0)).isZero();

    assertThat(waitOf(ONE, 30 * SECOND)).isEqualTo(4 * SECOND);
  }

  /** W1545. */
  @Test
  void aSecondFreezeShowsOnceClusterTimeHasMadeUpForTheFirst() {
    waitOf(ONE, 10 * SECOND);
    stepped += 10 * SECOND;
    now += HOUR;

    assertThat(waitOf(ONE, 10 * SECOND)).isEqualTo(4 * SECOND);
  }

  @Test
  void requestsThatQueuedDuringAFreezeDoNotHideIt() {
    waitOf(ONE, HOUR);
    now += HOUR;
    waitOf(ONE, HOUR + 2 * SECOND);

    assertThat(waitOf(ONE, HOUR + 4 * SECOND)).isEqualTo(4 * SECOND);
  }

  /** K5. */
  @Test
  void aSlowClockHidesNoFreeze() {
    assertThat(waitOf(ONE, -4 * SECOND)).isZero();
    now += HOUR;

    assertThat(waitOf(ONE, 2 * SECOND)).isEqualTo(4 * SECOND);
    now += 4 * SECOND;
    assertThat(waitOf(ONE, 2 * SECOND)).isZero();
    now += 4 * SECOND;
    assertThat(waitOf(ONE, 2 * SECOND)).isZero();
  }

  @Test
  void norDoesOneThatHasBeenSetBack() {
    for (long lead : List.of(0L, -HOUR, -HOUR)) {
      assertThat(waitOf(ONE, lead)).isZero();
      now += 5 * SECOND;
    }

    assertThat(waitOf(ONE, 6 * SECOND - HOUR)).isEqualTo(4 * SECOND);
  }

  @Test
  void requestsThatQueuedAtAPausedNodeMakeNoClockSlow() {
    waitOf(ONE, 0);
    now += HOUR;
    for (long queued = 20 * SECOND; queued >= 0; queued -= SECOND / 2) {
      assertThat(waitOf(ONE, -queued)).isZero();
    }
    now += 5 * SECOND;

    assertThat(waitOf(ONE, 0)).isZero();
  }

  private long waitOf(String asker, long lead) {
    return Math.max(0, clocks.notBefore(asker, now + lead, now) - now);
  }
}
