package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.recorder.store.StreamStore.Lane;
import org.junit.jupiter.api.Test;

/** C6844. Devices write 40 MB a second, and some node's changes are a second late. */
class PaceOfDebtsTest {
  private final Pace lane = new Pace(Lane.PACKETS, 0);

  PaceOfDebtsTest() {
    lane.onProposed(40_000_000);
    lane.tick(SECOND, false, SECOND, 4);
  }

  private long movedFromFour(Pace ofTheLane, long delayOfTheTwo) {
    Pace move = ofTheLane.ofAMove();
    move.follow(ofTheLane, delayOfTheTwo, 4);
    return 4 * move.bytesASecond();
  }

  @Test
  void packetsThatAreOwedGainOnTheWrites() {
    lane.setOwing(true);

    assertThat(4 * lane.bytesASecond()).isEqualTo(80_000_000);
  }

  @Test
  void aMoveBetweenTwoQuickNodesGoesAtFullSpeed() {
    assertThat(movedFromFour(lane, 0)).isEqualTo(80 << 20);
  }

  @Test
  void aMoveBetweenSlowNodesNeverMerelyTrickles() {
    assertThat(movedFromFour(lane, SECOND)).isEqualTo(20_000_000);
    assertThat(movedFromFour(new Pace(Lane.PACKETS, 0), SECOND)).isEqualTo(4 << 20);
  }
}
