package io.fabricwise.recorder.api;

import static io.fabricwise.model.Times.HOUR;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class AskerClocksTest {
  private static final InetAddress ONE = InetAddress.ofLiteral("192.0.2.1");
  private static final InetAddress OTHER = InetAddress.ofLiteral("192.0.2.2");

  private final AskerClocks clocks = new AskerClocks();
  private long now = 100 * HOUR;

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
    assertThat(waitOf(ONE, 10 * SECOND)).isZero();

    assertThat(waitOf(ONE, 30 * SECOND)).isEqualTo(4 * SECOND);
  }

  @Test
  void requestsThatQueuedDuringAFreezeDoNotHideIt() {
    waitOf(ONE, HOUR);
    now += HOUR;
    waitOf(ONE, HOUR + 2 * SECOND);

    assertThat(waitOf(ONE, HOUR + 4 * SECOND)).isEqualTo(4 * SECOND);
  }

  private long waitOf(InetAddress asker, long lead) {
    return Math.max(0, clocks.notBefore(asker, now + lead, now) - now);
  }
}
