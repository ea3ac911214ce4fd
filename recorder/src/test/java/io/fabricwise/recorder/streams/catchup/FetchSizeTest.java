package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.recorder.store.StreamStore.Lane;
import org.junit.jupiter.api.Test;

class FetchSizeTest {
  private static final long WRITTEN_A_SECOND = 40_000_000;
  private static final int PEERS = 4;

  @Test
  void slowFetchesStillGainOnTheWrites() {
    long fetchMicros = 300 * MILLISECOND;

    long bytes = paceAt(SECOND).fetchBytes(false, false, 4 << 20, fetchMicros);

    assertThat(PEERS * bytes * SECOND / fetchMicros).isGreaterThan(WRITTEN_A_SECOND);
  }

  @Test
  void quickRoundsAreNotHeldUpByLargeOnes() {
    assertThat(paceAt(0).fetchBytes(false, false, 4 << 20, 50 * MILLISECOND)).isEqualTo(1 << 20);
  }

  private static Pace paceAt(long delay) {
    Pace pace = new Pace(Lane.STATE, 0);
    pace.onProposed(WRITTEN_A_SECOND);
    pace.tick(SECOND, false, delay, PEERS);
    return pace;
  }
}
