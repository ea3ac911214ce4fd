package io.fabricwise.recorder.streams.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Times;
import java.util.List;
import org.junit.jupiter.api.Test;

class PieceSizeTest {
  @Test
  void piecesGrowAgainOnALongerWay() {
    PieceSize piece = new PieceSize();

    for (long roundTrip : List.of(Times.MILLISECOND, 300 * Times.MILLISECOND)) {
      for (int i = 0; i < 50; i++) {
        piece.onMoved(piece.bytes(), roundTrip + piece.bytes() / 100, 2 * roundTrip);
      }
      assertThat(piece.bytes()).isEqualTo(4 << 20);
    }
  }

  @Test
  void theTimeOfASlowNodesQuickestPieceIsNotTakenForTheWay() {
    PieceSize piece = new PieceSize();
    long queue = 400 * Times.MILLISECOND;

    for (int i = 0; i < 50; i++) {
      // A microsecond for each byte, behind whatever is left of a queue.
      piece.onMoved(piece.bytes(), Math.max(queue, piece.bytes()), 5 * Times.MILLISECOND);
      assertThat(piece.bytes()).isLessThan(200_000);
    }
  }
}
