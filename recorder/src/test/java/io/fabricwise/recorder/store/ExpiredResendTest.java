package io.fabricwise.recorder.store;

import static io.fabricwise.model.Times.HOUR;
import static io.fabricwise.recorder.streams.simulation.Batches.packetBlock;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.streams.replica.Acceptor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpiredResendTest {
  @Test
  void aBlockFromAfterTheFloorIsNotOneOfThoseThatExpired(@TempDir Path folder) throws IOException {
    try (StoreRig rig = new StoreRig(folder)) {
      StreamLog log = rig.store.create(new StreamId("tor-1", 1, StreamKind.PACKETS), HOUR);
      log.skipTo(5, 1234, 0, 3 * HOUR);
      ByteString old = packetBlock(2 * HOUR, 1);

      assertThat(Acceptor.firstDifference(log, 1, List.of(old, old))).isZero();
      assertThat(Acceptor.firstDifference(log, 1, List.of(old, packetBlock(4 * HOUR, 1))))
          .isEqualTo(2);
    }
  }
}
