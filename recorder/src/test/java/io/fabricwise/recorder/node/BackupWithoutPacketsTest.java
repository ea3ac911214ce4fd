package io.fabricwise.recorder.node;

import static io.fabricwise.recorder.node.SupervisedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.recorder.backup.Backup;
import io.fabricwise.recorder.backup.Restore;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.streams.simulation.Batches;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.Kind;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 10, unit = TimeUnit.MINUTES)
class BackupWithoutPacketsTest {
  private static final String A = "recorder-0";

  @TempDir Path directory;
  private final long began = (Times.of(Instant.now()) / Times.SECOND - 2_000) * Times.SECOND;

  @Test
  void itKeepsThoseOfTheSecondsWithDropsAndCallsTheRestExpired() throws Exception {
    assertThat(secondsKept(10, List.of(2, 3, 7))).containsExactly(2, 3, 7);
  }

  @Test
  void evenIfThereAreMoreOfThemThanAStreamMayHaveHoles() throws Exception {
    List<Integer> dropping = IntStream.range(0, 300).mapToObj(n -> 2 * n).toList();

    assertThat(secondsKept(610, dropping)).containsAll(dropping).doesNotContain(605);
  }

  private List<Integer> secondsKept(int seconds, List<Integer> dropping) throws Exception {
    Batch.Builder counts = Batches.batch("tor", 1).setKind(Kind.KIND_COUNTS).setBegan(began);
    Batch.Builder packets = Batches.batch("tor", 1).setKind(Kind.KIND_PACKETS).setBegan(began);
    for (int second = 0; second < seconds; second++) {
      Outcome outcome = dropping.contains(second) ? Outcome.ACL_DENY : Outcome.DELIVERED;
      var row =
          new Counts.PairRow(at(second), at(second + 1), new RackPair(17, 903), outcome, 5, null);
      counts.addEntries(ByteString.copyFrom(new CountsBlock(List.of(row), List.of()).encode()));
      packets.addEntries(Batches.packetBlock(at(second), 5));
    }
    packets.setCompleteThrough(at(seconds));
    Path backup = directory.resolve("backup");
    try (SupervisedCluster source =
        new SupervisedCluster(LocalCluster.create(directory.resolve("source"), 1))) {
      Frame frame = Batches.frame(List.of(counts.build(), packets.build()));
      eventually().until(() -> source.streams(A).append(frame).join().getRefusalsCount() == 0);
      new Backup(source.folder, backup, Set.of(StreamKind.STATE, StreamKind.COUNTS), (_, _) -> {})
          .take();
    }
    ClusterFolder target = LocalCluster.create(directory.resolve("target"), 1);
    assertThat(new Restore(backup, (_, _) -> {}).into(target, target.names())).isEmpty();

    List<Integer> kept = new ArrayList<>();
    try (Store store = Store.open(target.dataDir(A), StoreOptions.DEFAULTS, _ -> {})) {
      for (int second = 0; second < seconds; second++) {
        var read =
            new Read.Packets("tor", new RackPair(17, 903), at(second), at(second + 1) - 1, 100);
        Result<Packet> found = store.history(() -> 0).read(read);
        if (found.coverage().unknownDuring(read.since(), read.until()).isEmpty()) {
          assertThat(found.items()).as("in second %s", second).hasSize(5);
          kept.add(second);
        }
      }
    }
    return kept;
  }

  private long at(int second) {
    return began + second * Times.SECOND;
  }
}
