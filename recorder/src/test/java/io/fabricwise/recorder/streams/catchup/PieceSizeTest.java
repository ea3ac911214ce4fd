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
        piece.onMoved(piece.bytes(), roundTrip + piece.bytes() / 100);
      }
      assertThat(piece.bytes()).isEqualTo(4 << 20);
    }
  }
}
