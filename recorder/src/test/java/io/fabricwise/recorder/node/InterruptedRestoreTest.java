package io.fabricwise.recorder.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Reason;
import io.fabricwise.recorder.backup.Backup;
import io.fabricwise.recorder.backup.Restore;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Wherever a restore stops, no node serves a part of it, and the next one gives them all. */
@Timeout(600)
class InterruptedRestoreTest {
  private static final String A = "recorder-0";
  private static final RecordId EXPIRED = new RecordId("app", 1, 1);
  private static final RecordId KEPT = new RecordId("app", 1, 2);

  @TempDir Path folder;

  @Test
  void whatWasShownStaysAndWhatHadExpiredNeverReturns() throws Exception {
    Path backup = backupOfASweptDevice();
    AtomicInteger steps = new AtomicInteger();
    ClusterFolder whole = LocalCluster.create(folder.resolve("whole"), 3);
    new Restore(backup, (_, _) -> steps.incrementAndGet()).into(whole, whole.names());
    assertThat(steps).hasValueGreaterThanOrEqualTo(3);

    for (int step = 1; step <= steps.get(); step++) {
      ClusterFolder target = LocalCluster.create(folder.resolve("step-" + step), 3);
      AtomicInteger left = new AtomicInteger(step);
      Restore stopping =
          new Restore(
              backup,
              (_, _) -> {
                if (left.decrementAndGet() == 0) {
                  throw new CancellationException();
                }
              });
      assertThatThrownBy(() -> stopping.into(target, target.names()))
          .isInstanceOf(CancellationException.class);
      for (String node : target.names()) {
        emptyEveryFile(target.dataDir(node));
        assertThatThrownBy(() -> Restore.checkNotInterrupted(target, node))
            .hasMessageContaining("has not finished");
      }

      new Restore(backup, (_, _) -> {}).into(target, target.names());

      for (String node : target.names()) {
        try (Store store = Store.open(target.dataDir(node), StoreOptions.DEFAULTS, _ -> {})) {
          var found = store.history(() -> 0).records(List.of(EXPIRED, KEPT));
          assertThat(found.get(EXPIRED)).isEqualTo(new Lookup.Missing<>(Reason.EXPIRED));
          assertThat(found.get(KEPT)).isInstanceOf(Lookup.Found.class);
        }
      }
    }
  }

  /** The worst that a power cut can do to their contents. */
  private static void emptyEveryFile(Path data) throws Exception {
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.write(file, new byte[0]);
      }
    }
  }

  private Path backupOfASweptDevice() throws Exception {
    Path backup = folder.resolve("backup");
    try (var source = new SupervisedCluster(LocalCluster.create(folder.resolve("source"), 1))) {
      Lines lines = new Lines(Times.of(Instant.now()) - Times.HOUR);
      for (int version = 1; version <= 2; version++) {
        lines.derive("app", Tuple.of("policy", Map.of(), Map.of("version", version)));
      }
      source.record(A, lines.take());
      Store store = source.store(A);
      SupervisedCluster.eventually()
          .until(() -> store.streamsOf("app").getFirst().confirmed().length() == 2);
      store.expiry().sealThrough(EXPIRED.stream(), KEPT.seq());
      store
          .expiry()
          .sweep(
              EXPIRED.stream(), Roaring64NavigableMap.bitmapOf(1), lines.time, Forgotten.NOTHING);
      new Backup(source.folder, backup, Set.of(StreamKind.STATE), (_, _) -> {}).take();
    }
    return backup;
  }
}
