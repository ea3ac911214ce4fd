package io.fabricwise.recorder.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.wire.PackedReads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerReadServiceTest {
  @Test
  void aCheapQuestionsReadsDoNotQueueBehindBulkOnes(@TempDir Path folder) throws IOException {
    try (Store store = Store.open(folder, StoreOptions.DEFAULTS, _ -> {})) {
      var streams = new FakeStreams(List.of("a"), () -> 1000, Set.of());
      var local = new LocalReplica(store.history(streams::now), streams, Runnable::run);
      List<Runnable> bulkQueue = new ArrayList<>();
      var service =
          new PeerReadService(local, Runnable::run, bulkQueue::add, store.sweepNews(), () -> 0);
      List<PackedReads> replies = new ArrayList<>();

      service.serve(wholeTable(1, true), true, replies::add);
      service.serve(wholeTable(2, false), true, replies::add);
      bulkQueue.forEach(Runnable::run);

      assertThat(replies).map(PackedReads::getId).containsExactly(2L, 1L);
      assertThat(replies).allMatch(reply -> reply.getError().isEmpty());
    }
  }

  private static PackedReads wholeTable(long id, boolean bulk) {
    var request =
        new Replica.Request(
            List.of(ClusterHistory.coverageOf("tor-17", 0)),
            List.of(),
            List.of(),
            Replica.Refresh.NONE);
    return PackedReads.newBuilder()
        .setVersion(ReadCodec.VERSION)
        .setId(id)
        .setBulk(bulk)
        .setBody(ByteString.copyFrom(ReadCodec.encode(request)))
        .build();
  }
}
