package io.fabricwise.recorder.streams;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.recorder.store.StreamStore.Lane;
import io.fabricwise.recorder.streams.catchup.Pace;
import org.junit.jupiter.api.Test;

class PaceTest {
  @Test
  void aNodeCopiesAtFullSpeedWhileChangesAreNotDelayedHoweverBusyItIs() {
    for (Lane lane : Lane.values()) {
      assertThat(megabytesFromFourPeers(lane, 0, 0)).isGreaterThan(100);
      assertThat(megabytesFromFourPeers(lane, 40, 20 * MILLISECOND)).isGreaterThan(100);
    }
  }

  @Test
  void withNothingToSpareItCopiesStateJustFasterThanDevicesWriteAndPacketsTrickle() {
    assertThat(megabytesFromFourPeers(Lane.STATE, 40, SECOND / 4)).isBetween(41L, 50L);
    assertThat(megabytesFromFourPeers(Lane.STATE, 5, SECOND / 4)).isBetween(6L, 7L);
    assertThat(megabytesFromFourPeers(Lane.PACKETS, 40, SECOND / 4)).isZero();
  }

  private static long megabytesFromFourPeers(Lane lane, int megabytesWritten, long delay) {
    Pace pace = new Pace(lane, 0);
    pace.onProposed(megabytesWritten * 1_000_000L);
    pace.tick(SECOND, false, delay);
    return 4 * pace.bytesASecond() / 1_000_000;
  }
}
