package io.fabricwise.recorder.node;

import static io.fabricwise.recorder.node.SupervisedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.backup.Backup;
import io.fabricwise.recorder.backup.Progress;
import io.fabricwise.recorder.backup.Restore;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** A switch's entry is on the first page of its copy, and the entry's removal is on the last. */
class BackupDuringSweepsTest {
  private static final String A = "recorder-0";
  private static final Tuple ROUTE =
      Tuple.of("route", Map.of("dst", Prefix.parse("192.0.2.0/24")), Map.of());
  private static final int FILLERS = 12;

  @TempDir Path directory;
  private final Lines lines = new Lines(Times.of(Instant.now()) - Times.HOUR);

  @Test
  void aSweepBetweenTwoPagesDoesNotBringTheEntryBack() throws Exception {
    try (SupervisedCluster cluster =
        new SupervisedCluster(LocalCluster.create(directory.resolve("source"), 1))) {
      record(cluster, List.of("tor"));
      FutureTask<Long> sweep = new FutureTask<>(() -> sweep(cluster.store(A), "tor"));
      Thread sweeper = new Thread(sweep);

      take(
          cluster,
          (_, _) -> {
            if (sweeper.getState() == Thread.State.NEW) {
              sweeper.start();
              eventually()
                  .until(() -> sweep.isDone() || sweeper.getState() == Thread.State.TIMED_WAITING);
            }
          });

      assertThat(sweep.get(20, TimeUnit.SECONDS)).as("it goes on after the copy").isEqualTo(2);
    }
    assertRemovedInTheBackup(List.of("tor"));
  }

  @Test
  void norDoReplicasOfWhichOneMissedTheSweeps() throws Exception {
    List<String> devices = List.of("tor-0", "tor-1", "tor-2", "tor-3");
    try (SupervisedCluster cluster = new SupervisedCluster(directory.resolve("source"), "")) {
      record(cluster, devices);
      for (String device : devices) {
        sweep(cluster.store("recorder-1"), device);
        sweep(cluster.store("recorder-2"), device);
      }
      take(cluster, (_, _) -> {});
    }
    assertRemovedInTheBackup(devices);
  }

  @Test
  void norDoesANodeThatIsSweptAsItRestarts() throws Exception {
    try (SupervisedCluster cluster =
        new SupervisedCluster(LocalCluster.create(directory.resolve("source"), 1))) {
      record(cluster, List.of("tor"));
      FutureTask<Long> restart =
          new FutureTask<>(
              () -> {
                cluster.stopAll();
                cluster.startAll();
                return sweep(cluster.store(A), "tor");
              });

      take(cluster, (_, _) -> restart.run());

      assertThat(restart.get()).isEqualTo(2);
    }
    assertRemovedInTheBackup(List.of("tor"));
  }

  @Test
  void anIncarnationThatIsFreedMeanwhileIsLeftOut() throws Exception {
    try (SupervisedCluster cluster =
        new SupervisedCluster(LocalCluster.create(directory.resolve("source"), 1))) {
      for (int incarnation = 1; incarnation <= 3; incarnation++) {
        StateRecord only =
            new StateRecord(
                new RecordId("tor", incarnation, 1),
                ++lines.time,
                Op.INSERT,
                ROUTE,
                "",
                List.of(),
                null);
        cluster.record(A, Json.write(RecordJson.toJson(only)));
      }

      take(
          cluster,
          (_, _) -> {
            cluster.streams(A).free(Map.of(new StreamId("tor", 2, StreamKind.STATE), 1L));
            eventually().until(() -> cluster.store(A).streamsOf("tor").size() == 2);
          });
    }

    try (Store store = restored()) {
      assertThat(store.streamsOf("tor"))
          .extracting(log -> log.id().incarnation())
          .containsExactly(1L, 3L);
    }
  }

  @Test
  void anIncarnationThatOnlySomeReplicasHaveFreedIsEitherSavedOrExpired() throws Exception {
    List<String> devices = IntStream.range(0, 24).mapToObj(n -> "tor-" + n).toList();
    try (SupervisedCluster cluster = new SupervisedCluster(directory.resolve("source"), "")) {
      for (int incarnation = 1; incarnation <= 3; incarnation++) {
        StringBuilder text = new StringBuilder();
        for (String device : devices) {
          for (int seq = 1; seq <= 2; seq++) {
            RecordId id = new RecordId(device, incarnation, seq);
            StateRecord record =
                new StateRecord(id, ++lines.time, Op.INSERT, ROUTE, "", List.of(), null);
            text.append(Json.write(RecordJson.toJson(record))).append('\n');
          }
        }
        cluster.record(A, text.toString());
      }
      sealEverywhere(cluster, devices);
      for (String node : List.of("recorder-1", "recorder-2")) {
        for (String device : devices) {
          cluster
              .store(node)
              .expiry()
              .sweep(
                  new StreamId(device, 3, StreamKind.STATE),
                  Roaring64NavigableMap.bitmapOf(1),
                  lines.time,
                  Forgotten.spent(Map.of(2L, 2L)));
          cluster.streams(node).free(Map.of(new StreamId(device, 2, StreamKind.STATE), 2L));
        }
      }
      eventually()
          .until(() -> cluster.store("recorder-2").streamsOf(devices.getLast()).size() == 2);
      take(cluster, (_, _) -> {});
    }

    try (Store store = restored()) {
      assertThat(devices)
          .allMatch(
              device ->
                  store.streamsOf(device).size() == 3
                      || store.history(() -> 0).hasExpired(device, 2));
    }
  }

  private void record(SupervisedCluster cluster, List<String> devices) throws IOException {
    for (String device : devices) {
      lines.derive(device, ROUTE);
      for (int n = 0; n < FILLERS; n++) {
        lines.derive(device, Tuple.of("note", Map.of("n", n), Map.of("text", "x".repeat(200_000))));
      }
      lines.add(device, Op.UNDERIVE, ROUTE, null);
      cluster.record(A, lines.take());
    }
    sealEverywhere(cluster, devices);
  }

  static void sealEverywhere(SupervisedCluster cluster, List<String> devices) throws IOException {
    for (String node : cluster.folder.names()) {
      Set<StreamKind> state = Set.of(StreamKind.STATE);
      assertThat(cluster.streams(node).refresh(devices, state, 30 * Times.SECOND).join()).isEmpty();
      cluster.store(node).flush();
    }
  }

  private long sweep(Store store, String device) throws IOException {
    return store
        .expiry()
        .sweep(
            new StreamId(device, 1, StreamKind.STATE),
            Roaring64NavigableMap.bitmapOf(1, FILLERS + 2),
            lines.time,
            Forgotten.parse("route=192.0.0.0/8"));
  }

  private void take(SupervisedCluster cluster, Progress progress) throws Exception {
    new Backup(cluster.folder, directory.resolve("backup"), Set.of(StreamKind.STATE), progress)
        .take();
  }

  private Store restored() throws IOException {
    ClusterFolder target = LocalCluster.create(directory.resolve("target"), 1);
    new Restore(directory.resolve("backup"), (_, _) -> {}).into(target, target.names());
    return Store.open(target.dataDir(A), StoreOptions.DEFAULTS, _ -> {});
  }

  private void assertRemovedInTheBackup(List<String> devices) throws IOException {
    try (Store store = restored()) {
      for (String device : devices) {
        Result<StateRecord> routes =
            store.history(() -> 0).read(Read.Select.at(device, "route", KeyFilter.ALL, lines.time));
        assertThat(routes.coverage().unknownDuring(lines.time, lines.time)).isEmpty();
        assertThat(routes.items()).as(device).isEmpty();
        assertThat(store.streamsOf(device).getFirst().length()).isEqualTo(FILLERS + 2);
      }
    }
  }
}
