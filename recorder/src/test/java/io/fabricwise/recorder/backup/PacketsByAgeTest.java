package io.fabricwise.recorder.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.streams.simulation.Batches;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PacketsByAgeTest {
  @Test
  void devicesTakeTurnsSoThatTheOldestAreWrittenFirst(@TempDir Path directory) throws IOException {
    List<ByteString> blocks =
        IntStream.rangeClosed(1, 10)
            .mapToObj(minute -> Batches.packetBlock(minute * Times.MINUTE, 50))
            .toList();
    Page page = new Page(1, StreamKind.PACKETS, 1, 0, blocks);
    Path file = Files.write(directory.resolve("0.pages"), page.encode());
    List<Long> seqs = new ArrayList<>();
    try (Store store = Store.open(directory.resolve("data"), StoreOptions.DEFAULTS, _ -> {})) {
      PacketsByAge packets = new PacketsByAge();
      for (String device : List.of("tor-1", "tor-2")) {
        packets.note(
            store.create(new StreamId(device, 1, StreamKind.PACKETS), 1),
            page,
            file,
            0,
            page.encode().length);
      }

      packets.forEach(
          Long.MAX_VALUE,
          (_, part) -> LongStream.range(part.firstSeq(), part.nextSeq()).forEach(seqs::add));
    }

    assertThat(seqs).hasSize(20).isSorted();
  }
}
