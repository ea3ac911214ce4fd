package io.fabricwise.recorder.store;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.recorder.store.StreamStore.Lane;
import io.fabricwise.recorder.store.blockstore.BlockStore;
import io.fabricwise.recorder.store.blockstore.BlockStoreException;
import io.fabricwise.recorder.store.blockstore.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The ways in which replicated logs have lost data to their disks. */
class DiskFaultTest {
  private static final StreamId ID = new StreamId("config", 1, StreamKind.STATE);

  private final List<ByteString> written = new ArrayList<>();
  private StoreRig rig;

  @BeforeEach
  void open(@TempDir Path directory) throws IOException {
    rig = new StoreRig(directory);
    rig.store.create(ID, 1);
    rig.sync();
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  private void write(int count) {
    StreamLog log = rig.log(ID);
    for (int i = 0; i < count; i++) {
      long seq = written.size() + 1L;
      Tuple line = Tuple.of("line", Map.of("n", seq % 100), Map.of("v", seq * 0x9E3779B97F4A7C15L));
      StateRecord record =
          new StateRecord(id(seq), seq, Op.INSERT, line, "", List.of(), Source.INVENTORY);
      written.add(ByteString.copyFrom(RecordCodec.encode(record)));
      log.append(List.of(written.getLast()));
    }
  }

  @Test
  void aStreamsNoteAndItsConfirmedPositionSurviveAPowerCutAndACheckpoint() throws IOException {
    ByteString note = ByteString.copyFromUtf8("perhaps acknowledged");
    write(3);
    rig.log(ID).confirm(new StreamLog.Confirmed(2, Mark.NONE));
    rig.log(ID).writeNote(note);
    rig.sync();

    rig.cutPowerAndRestart();
    assertThat(rig.log(ID).note()).isEqualTo(note);
    assertThat(rig.log(ID).confirmed().length()).isEqualTo(2);

    rig.store.flush();
    rig.cutPowerAndRestart();
    assertThat(rig.log(ID).note()).isEqualTo(note);
    assertThat(held()).isEqualTo(written);
  }

  private static RecordId id(long seq) {
    return new RecordId(ID.device(), 1, seq);
  }

  private List<ByteString> held() {
    return StoreRig.readAll(rig.log(ID));
  }

  private Path largestFile(String folder, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(rig.directory.resolve(folder))) {
      return files
          .filter(file -> file.toString().endsWith(suffix))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }

  @Test
  void aSyncVouchesOnlyForWhatWasWrittenBeforeItBegan() throws IOException {
    rig.disk.syncs.drainPermits();
    write(1);
    CompletableFuture<Void> first = rig.whenSynced(Lane.STATE);
    await().until(rig.disk.syncs::hasQueuedThreads);
    write(1);
    CompletableFuture<Void> second = rig.whenSynced(Lane.STATE);
    assertThat(first).isNotDone();

    rig.disk.syncs.release();
    assertThat(first).succeedsWithin(30, SECONDS);
    await().until(rig.disk.syncs::hasQueuedThreads);
    assertThat(second).isNotDone();

    rig.disk.syncs.release(1000);
    assertThat(second).succeedsWithin(30, SECONDS);
    rig.cutPowerAndRestart();
    assertThat(held()).isEqualTo(written);
  }

  @Test
  void aFailedSyncRetiresTheDiskAndARestartDoesNotTrustItsPages() throws IOException {
    rig.disk.nextSyncFails = true;
    write(3);
    CompletableFuture<Void> synced = rig.whenSynced(Lane.STATE);
    await().until(() -> !rig.failures.isEmpty());

    assertThat(rig.failures.poll()).hasMessage("Input/output error");
    assertThat(rig.store.hasRoom(Lane.STATE)).isFalse();
    assertThat(rig.whenSynced(Lane.STATE)).isNotDone();
    assertThat(synced).isNotDone();

    // The entries are readable, so the restarted store vouches for them, and must make that true.
    rig.killAndRestart();
    assertThat(held()).isEqualTo(written);
    rig.cutPowerAndRestart();
    assertThat(held()).isEqualTo(written);
  }

  @Test
  void anUnsyncedNewFileThatRecoveryShowsIsDurableEvenAfterACrashInRecovery() throws IOException {
    write(2);
    rig.sync();
    rig.killAndRestart();
    rig.disk.nextSyncFails = true;
    write(3);
    var _ = rig.whenSynced(Lane.STATE);
    await().until(() -> rig.failures.poll() != null);
    rig.store.abandon();

    rig.disk.nextSyncFails = true;
    assertThatIOException().isThrownBy(rig::open);
    rig.open();

    // A resend would now be told that it is saved already.
    assertThat(held()).isEqualTo(written);
    rig.cutPowerAndRestart();
    assertThat(held()).isEqualTo(written);
  }

  @Test
  void syncedEntriesSurviveShortWritesNewFilesAndCheckpoints() throws IOException {
    rig.disk.bytesForEachWrite = 999;
    rig.store.writeNote(new byte[] {4, 2});
    for (int round = 0; round < 6; round++) {
      for (int batch = 0; batch < 20; batch++) {
        write(150);
        StoreRig.markAndConfirm(rig.log(ID), written.size());
        rig.sync();
      }
      // Whatever the sealer and the indexer were doing, the index must agree with the rows.
      rig.cutPowerAndRestart();
      assertThat(held()).isEqualTo(written);
      StoreRig.markAndConfirm(rig.log(ID), written.size());
      assertThat(
              rig.history().read(Read.Select.at("config", "line", KeyFilter.ALL, 1L << 40)).items())
          .hasSize(100)
          .allMatch(record -> record.id().seq() > written.size() - 100);
    }
    await().until(() -> rig.store.usage().journal() < 400_000);
    assertThat(rig.store.note()).containsExactly(4, 2);
  }

  @Test
  void aFullDiskRefusesAndThenRecovers() throws IOException {
    rig.disk.freeBytes = StoreRig.RESERVE_BYTES * 3 / 2;
    await().until(() -> !rig.store.hasRoom(Lane.PACKETS));
    assertThat(rig.store.hasRoom(Lane.STATE)).isTrue();
    rig.disk.freeBytes = 0;
    await().until(() -> !rig.store.hasRoom(Lane.STATE));
    rig.disk.freeBytes = 1L << 40;
    await().until(() -> rig.store.hasRoom(Lane.STATE));

    rig.disk.writesFail = true;
    write(5);
    CompletableFuture<Void> synced = rig.whenSynced(Lane.STATE);
    await().until(() -> !rig.store.hasRoom(Lane.STATE));
    assertThat(synced).isNotDone();

    rig.disk.writesFail = false;
    assertThat(synced).succeedsWithin(30, SECONDS);
    rig.cutPowerAndRestart();
    assertThat(held()).isEqualTo(written);
  }

  @Test
  void entriesThatAreNeverConfirmedPushBackInsteadOfFillingTheHeap() {
    while (rig.store.hasRoom(Lane.STATE)) {
      write(10_000);
      assertThat(rig.store.usage().tails()).isLessThan(2 * rig.options.tailBytes());
    }
    StoreRig.markAndConfirm(rig.log(ID), written.size());
    await().atMost(60, SECONDS).until(() -> rig.store.hasRoom(Lane.STATE));
  }

  @Test
  void aDeletedJournalFileIsDamageAndTheDiskNoLongerPassesForWhole() throws IOException {
    for (int run = 0; run < 3; run++) {
      write(10);
      rig.store.writeNote(new byte[] {4, 2});
      rig.sync();
      rig.killAndRestart();
    }
    assertThat(rig.store.note()).containsExactly(4, 2);
    rig.store.abandon();
    Files.delete(
        MoreFiles.listFiles(rig.directory.resolve("journal")).stream().sorted().toList().get(1));

    rig.open();

    assertThat(rig.store.usage().damaged()).isPositive();
    assertThat(held()).isEqualTo(written.subList(0, 10));
    assertThat(rig.store.note()).isEmpty();
  }

  @Test
  void damageInTheJournalIsReportedAndLeavesAPrefix() throws IOException {
    for (int batch = 0; batch < 9; batch++) {
      write(10);
      StoreRig.markAndConfirm(rig.log(ID), written.size());
      rig.sync();
    }
    rig.store.abandon();
    Path journal = largestFile("journal", ".log");
    byte[] bytes = Files.readAllBytes(journal);
    bytes[bytes.length / 2] ^= 1;
    Files.write(journal, bytes);
    rig.open();

    assertThat(rig.store.usage().damaged()).isPositive();
    assertThat(held()).hasSizeBetween(30, 60).isEqualTo(written.subList(0, held().size()));
    assertThat(rig.log(ID).mark().time()).isLessThanOrEqualTo(held().size());
  }

  @Test
  void aDamagedBlockIsUnreachableAndIsNeverCopiedOn() throws IOException {
    write(200);
    StoreRig.markAndConfirm(rig.log(ID), 200);
    rig.store.close();
    Path blocks = largestFile("state", ".blob");
    byte[] bytes = Files.readAllBytes(blocks);
    bytes[bytes.length / 2] ^= 1;
    Files.write(blocks, bytes);
    rig.open();

    assertThat(rig.history().records(List.of(id(7))))
        .containsEntry(id(7), new Lookup.Missing<>(Reason.UNREACHABLE));
    assertThat(
            rig.history()
                .read(Read.Select.at("config", "line", KeyFilter.ALL, 200))
                .coverage()
                .reachable())
        .isFalse();
    assertThatThrownBy(this::held).isInstanceOf(BlockStoreException.class);

    write(9000);
    StoreRig.markAndConfirm(rig.log(ID), written.size());
    rig.store.flush();
    assertThat(rig.log(ID).read(201, written.size(), Integer.MAX_VALUE).entries())
        .isEqualTo(written.subList(200, written.size()));
  }

  @Test
  void readersBesideIngestAlwaysSeeAWholeState() throws IOException {
    write(100);
    StoreRig.markAndConfirm(rig.log(ID), 100);
    AtomicBoolean done = new AtomicBoolean();
    Runnable reader =
        () -> {
          do {
            long through = rig.history().coverage("config", StreamKind.STATE).completeThrough();
            long time = Math.max(100, through - ThreadLocalRandom.current().nextLong(20_000));
            KeyFilter filter = KeyFilter.ALL.where("n", Value.of(7));
            assertThat(rig.history().read(Read.Select.at("config", "line", filter, time)).items())
                .extracting(StateRecord::id)
                .containsExactly(id(time - (time - 7) % 100));
          } while (!done.get());
        };
    List<CompletableFuture<Void>> readers =
        Stream.generate(() -> CompletableFuture.runAsync(reader, task -> new Thread(task).start()))
            .limit(2)
            .toList();

    // Enough for runs to be merged twice over.
    while (written.size() < 140_000) {
      write(700);
      StoreRig.markAndConfirm(rig.log(ID), written.size());
      rig.sync();
    }
    rig.store.flush();
    done.set(true);

    assertThat(readers).allSatisfy(each -> assertThat(each).succeedsWithin(30, SECONDS));
  }

  @Test
  void anInterruptedReaderDisturbsNobody() throws IOException {
    write(600);
    StoreRig.markAndConfirm(rig.log(ID), 600);
    rig.store.flush();

    Thread.currentThread().interrupt();
    assertThat(rig.history().records(List.of(id(7))).get(id(7))).isInstanceOf(Lookup.Found.class);
    assertThat(Thread.interrupted()).isTrue();

    write(1);
    rig.sync();
    assertThat(held()).isEqualTo(written);
  }

  @Test
  void aDiscardedStreamStaysGoneAndCanBeginAgain() throws IOException {
    write(20_000);
    StoreRig.markAndConfirm(rig.log(ID), 20_000);
    rig.store.flush();
    write(1000);
    StoreRig.markAndConfirm(rig.log(ID), 21_000);
    rig.log(ID).discard();
    assertThat(rig.history().coverage("config", StreamKind.STATE).lives()).isEmpty();
    rig.sync();
    rig.cutPowerAndRestart();
    assertThat(rig.find(ID)).isEmpty();

    rig.store.create(ID, 99);
    rig.sync();
    rig.cutPowerAndRestart();
    rig.restart();
    assertThat(rig.store.recovered()).hasSize(1);
    assertThat(rig.log(ID).began()).isEqualTo(99);
    assertThat(held()).isEmpty();

    rig.store.close();
    try (BlockStore blockStore =
        new BlockStore(
            rig.directory.resolve("state"),
            rig.directory.resolve("counts"),
            1 << 20,
            BlockStore.Mode.OPEN)) {
      for (Key.Type type : List.of(Key.Type.STATE_BLOCK, Key.Type.RUN, Key.Type.LIVE_SET)) {
        assertThat(blockStore.all(type)).as("values of type %s", type).isEmpty();
      }
    }
  }

  @Test
  void refusesAFolderThatIsInUseOrOfAnotherFormat() throws IOException {
    assertThatThrownBy(() -> Store.open(rig.directory, rig.options, rig.failures::add))
        .hasMessageContaining("lock");
    rig.store.close();
    Files.writeString(rig.directory.resolve("FORMAT"), "fabricwise store 99\n");
    MoreFiles.deleteRecursively(rig.directory.resolve("state"));
    assertThatThrownBy(rig::open)
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("has format 'fabricwise store 99'");
  }
}
