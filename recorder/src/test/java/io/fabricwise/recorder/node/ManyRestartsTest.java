package io.fabricwise.recorder.node;

import static io.fabricwise.model.Times.MINUTE;
import static io.fabricwise.recorder.node.SupervisedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.recorder.backup.Backup;
import io.fabricwise.recorder.backup.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** C05. A device in a crash loop, whose past is paged out on every node. */
class ManyRestartsTest {
  private static final String A = "recorder-0";
  private static final String B = "recorder-1";
  private static final String C = "recorder-2";
  private static final int RESTARTS = 150;
  private static final RecordId LATE = new RecordId("app", 7, 2);

  @TempDir Path directory;
  private final long start = Times.of(Instant.now()) - Times.DAY;

  private String line(RecordId id) {
    Tuple note = Tuple.of("note", Map.of("name", id.toString()), Map.of());
    long time = start + id.incarnation() * MINUTE + id.seq();
    return RecordJson.toJson(new StateRecord(id, time, Op.INSERT, note, "", List.of(), null))
        + "\n";
  }

  private static List<String> exported(SupervisedCluster cluster, String node) {
    return Json.tree(cluster.ask(node).get("export", Map.of("device", "app")).join())
        .get("lines")
        .valueStream()
        .filter(line -> line.has("seq"))
        .map(line -> line.at("/key/name").asText())
        .toList();
  }

  private static void awaitPagedOut(SupervisedCluster cluster, String node) {
    eventually()
        .until(
            () -> {
              cluster.store(node).flush();
              return cluster.store(node).pagedOut() == RESTARTS - 2;
            });
  }

  @Test
  void aLateRecordReachesANodeThatWasAwayAnEmptiedOneAndABackup() throws Exception {
    List<String> before;
    try (SupervisedCluster cluster = new SupervisedCluster(directory.resolve("source"), "")) {
      cluster.record(
          A,
          IntStream.rangeClosed(1, RESTARTS)
              .mapToObj(incarnation -> line(new RecordId("app", incarnation, 1)))
              .collect(Collectors.joining()));
      List.of(A, B, C).forEach(node -> awaitPagedOut(cluster, node));
      cluster.stop(C);
      cluster.record(A, line(LATE));
      List.of(A, B).forEach(node -> awaitPagedOut(cluster, node));
      before = exported(cluster, A);
      assertThat(before).hasSize(RESTARTS + 1).contains(LATE.toString());

      cluster.startAll();
      eventually().until(() -> holds(cluster, C));
      cluster.stop(B);
      cluster.wipe(B);
      cluster.startAll();
      awaitPagedOut(cluster, B);

      assertThat(holds(cluster, B)).isTrue();
      assertThat(exported(cluster, B)).isEqualTo(before);
      Path backup = directory.resolve("backup");
      new Backup(cluster.folder, backup, EnumSet.allOf(StreamKind.class), (_, _) -> {}).take();
    }

    try (SupervisedCluster cluster = new SupervisedCluster(restored())) {
      assertThat(exported(cluster, A)).isEqualTo(before);
      assertThat(cluster.explain(A, LATE).complete()).isTrue();
    }
  }

  private static boolean holds(SupervisedCluster cluster, String node) {
    return cluster.store(node).streamsOf("app").get(6).confirmed().length() == LATE.seq();
  }

  private ClusterFolder restored() throws IOException {
    ClusterFolder target = LocalCluster.create(directory.resolve("restored"), 1);
    new Restore(directory.resolve("backup"), (_, _) -> {}).into(target, target.names());
    return target;
  }
}
