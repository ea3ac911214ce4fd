package io.fabricwise.recorder.streams;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.recorder.store.StreamStore.Lane;
import io.fabricwise.recorder.streams.catchup.Pace;
import io.fabricwise.wire.Batch;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class PaceTest {
  private static final Batch MEGABYTE =
      Batch.newBuilder().addEntries(ByteString.copyFrom(new byte[1_000_000])).build();

  private final Pace pace = new Pace(Lane.STATE, 0);
  private long now;

  @Test
  void aBusyNodeCopiesJustFasterThanDevicesWriteAndAQuietOneAtFullSpeed() {
    assertThat(megabytesCopiedFromFourPeersWhileWriting(40)).isBetween(41L, 50L);
    assertThat(megabytesCopiedFromFourPeersWhileWriting(5)).isBetween(25L, 30L);
    assertThat(megabytesCopiedFromFourPeersWhileWriting(0)).isGreaterThan(100);
  }

  private long megabytesCopiedFromFourPeersWhileWriting(int megabytes) {
    List<Batch> batches = Collections.nCopies(megabytes, MEGABYTE);
    pace.onProposed(batches);
    now += SECOND;
    pace.tick(now, false);
    return 4L * pace.bytes * SECOND / pace.interval() / 1_000_000;
  }
}
