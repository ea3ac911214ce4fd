package io.fabricwise.recorder.node;

import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.node.SupervisedCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.api.Status;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.recorder.store.Scrub;
import io.fabricwise.recorder.store.StoreFolder;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.streams.simulation.Batches;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Kind;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes whose files have rotted. Nobody helps them. */
class RepairTest {
  private static final long T = Times.parse("2020-01-01T00:00:00Z");
  private static final String A = "recorder-0";
  private static final String B = "recorder-1";
  private static final String C = "recorder-2";
  private static final int RECORDS = 30_000;

  private SupervisedCluster cluster;
  private List<ByteString> recorded;

  @BeforeEach
  void recordAndStop(@TempDir Path directory) throws Exception {
    cluster = new SupervisedCluster(directory, "");
    Random random = new Random(1);
    Lines lines = new Lines(T);
    for (int i = 0; i < RECORDS; i++) {
      lines.derive(
          "tor-1",
          Tuple.of("route", Map.of("dst", random.nextInt()), Map.of("via", random.nextInt())));
    }
    assertThat(SupervisedCluster.insist(cluster.ask(A), lines.take().getBytes(UTF_8)).refusal())
        .isNull();
    Batch.Builder counts = Batches.batch("tor-1", 1).setKind(Kind.KIND_COUNTS).setBegan(T);
    Batch.Builder packets = Batches.batch("tor-1", 1).setKind(Kind.KIND_PACKETS).setBegan(T);
    for (long time = T; time < T + 200 * SECOND; time += SECOND) {
      Counts.TransitRow row =
          new Counts.TransitRow(time, time + SECOND, 0, random.nextInt(5, 999), 5);
      counts.addEntries(ByteString.copyFrom(new CountsBlock(List.of(), List.of(row)).encode()));
      packets.addEntries(Batches.packetBlock(time, 200));
    }
    assertThat(
            cluster
                .streams(A)
                .append(Batches.frame(List.of(counts.build(), packets.build())))
                .join()
                .getRefusalsList())
        .isEmpty();
    for (String node : List.of(A, B, C)) {
      eventually().until(() -> entries(node).size() == RECORDS + 400);
    }
    recorded = entries(A);
    cluster.stopAll();
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void blocksAreMendedInPlaceEvenWhenEveryNodeHasLostSome() throws Exception {
    for (String node : List.of(A, B, C)) {
      double place = 0.2 + 0.25 * cluster.folder.names().indexOf(node);
      rot(largest(node, "state", ".blob"), place);
      rot(largest(node, "counts", ".blob"), place);
      rot(largest(node, "packets", ".log"), place);
    }
    cluster.startAll();

    for (String node : List.of(A, B, C)) {
      eventually().until(() -> entries(node).equals(recorded));
    }
    cluster.stop(A);
    cluster.start(A);
    assertThat(entries(A)).isEqualTo(recorded);
    assertThat(aside(A)).doesNotExist();
  }

  @Test
  void aDamagedNodeAsksItsPeersAndKeepsItsStoreWhileOneIsAway() throws Exception {
    rot(largest(A, "state", ".blob"), 0.5);
    rot(largest(A, "state", ".sst"), 0.5);
    cluster.start(A);
    cluster.start(B);
    eventually().until(() -> cluster.status(A) != null);

    for (int seq = 1; seq <= RECORDS; seq += 250) {
      assertThat(cluster.explain(A, new RecordId("tor-1", 1, seq)).complete()).isTrue();
    }
    var damagedStore = cluster.store(A);
    eventually().during(Duration.ofSeconds(3)).until(() -> cluster.store(A).equals(damagedStore));

    cluster.start(C);
    eventually().until(() -> !cluster.store(A).equals(damagedStore));
    awaitRefilled(A);
  }

  @Test
  void aStoreThatCannotBeOpenedIsSetAsideUntilItHasBeenRefilled() throws Exception {
    Files.delete(largest(A, "state", ".sst"));
    cluster.start(A);
    cluster.start(B);
    eventually().until(() -> entries(A).equals(recorded));
    assertThat(aside(A).resolve("state")).isNotEmptyDirectory();

    cluster.start(C);
    awaitRefilled(A);
  }

  @Test
  void noClusterIsFoundedBesideTheLastStoreUntilThatHasBeenMovedAway(@TempDir Path safe)
      throws Exception {
    Files.delete(largest(A, "state", ".sst"));
    cluster.wipe(B);
    cluster.wipe(C);
    for (String node : List.of(A, B, C)) {
      cluster.start(node);
    }

    eventually().during(Duration.ofSeconds(5)).until(() -> !saysThatItKnowsEveryDevice(B));
    Files.move(aside(A), safe.resolve("kept"));

    eventually().until(() -> saysThatItKnowsEveryDevice(B));
  }

  private boolean saysThatItKnowsEveryDevice(String node) {
    return cluster.ask(node).status().thenApply(Status::complete).exceptionally(_ -> false).join();
  }

  private void awaitRefilled(String node) throws IOException {
    eventually().until(() -> entries(node).equals(recorded) && !Files.exists(aside(node)));
    Scrub scrub = cluster.store(node).scrub();
    assertThat(scrub.check("tor-1", _ -> {})).isEmpty();
  }

  private Path aside(String node) {
    return StoreFolder.aside(cluster.folder.dataDir(node));
  }

  /** Straight from one node's store. */
  private List<ByteString> entries(String node) {
    List<ByteString> entries = new ArrayList<>();
    for (StreamLog log : cluster.store(node).streamsOf("tor-1")) {
      entries.addAll(log.read(1, log.confirmed().length(), Integer.MAX_VALUE).entries());
    }
    return entries;
  }

  private Path largest(String node, String folder, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(cluster.folder.dataDir(node))) {
      return files
          .filter(file -> file.getParent().endsWith(folder) && file.toString().endsWith(suffix))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }

  private static void rot(Path path, double place) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek((long) (place * file.length()));
      file.writeLong(0x0BAD_0BAD_0BAD_0BADL);
    }
  }
}
