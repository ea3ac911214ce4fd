package io.fabricwise.recorder.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.Proviso;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrameLimitsTest {
  private static final int MANY = FrameLimits.MOST_FIELDS + 1;

  private final SlicingParser<Frame> parser = new SlicingParser<>(Frame.parser());

  @Test
  void aFrameOfTooManyPartsIsRefusedHoweverSmallTheyAre() {
    for (Frame.Builder frame :
        List.of(
            batches(FrameLimits.MOST_BATCHES + 1),
            Frame.newBuilder()
                .addBatches(
                    Batch.newBuilder().addAllEntries(Collections.nCopies(MANY, ByteString.EMPTY))),
            Frame.newBuilder()
                .setProviso(Proviso.newBuilder().addAllBatches(Collections.nCopies(MANY, 0))))) {
      assertThatThrownBy(() -> parser.parse(parser.stream(frame.build())))
          .hasMessageContaining("a frame may have");
    }
  }

  @Test
  void oneAtTheLimitIsParsed() {
    Frame frame = batches(FrameLimits.MOST_BATCHES).build();

    assertThat(parser.parse(parser.stream(frame))).isEqualTo(frame);
  }

  private static Frame.Builder batches(int count) {
    return Frame.newBuilder().addAllBatches(Collections.nCopies(count, Batch.getDefaultInstance()));
  }
}
