package io.fabricwise.recorder.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the sealer, the checkpoints and the indexer wait for, and what they do not. */
class BackgroundWorkTest {
  private static final StreamId ID = new StreamId("tor-1", 1, StreamKind.STATE);
  private static final int KEYS = 100;

  @TempDir Path folder;

  @Test
  void sealingGoesOnWhileACheckpointWaitsForTheDisk() throws Exception {
    try (StoreRig rig = new StoreRig(folder)) {
      int permits = rig.disk.syncs.drainPermits();
      StoredStream stream = (StoredStream) rig.store.create(ID, 1);
      FutureTask<Boolean> checkpoint =
          new FutureTask<>(
              () -> {
                rig.store.flush();
                return true;
              });
      Thread waiting = Thread.ofPlatform().start(checkpoint);
      try {
        await().until(() -> waiting.getState() == Thread.State.TIMED_WAITING);

        write(stream, 1024);

        await().until(() -> stream.catalog().length() == 1024);
      } finally {
        rig.disk.syncs.release(permits);
      }
      assertThat(checkpoint.get()).isTrue();
    }
  }

  @Test
  void aLiveSetWaitsUntilASelectMissesItOrItIsLongOverdue() throws IOException {
    try (StoreRig rig = new StoreRig(folder)) {
      StoredStream stream = (StoredStream) rig.store.create(ID, 1);
      write(stream, 9 * 1024);
      await().until(() -> stream.catalog().length() == stream.length());
      assertThat(stream.index().needsMaintenance(stream.length(), false)).isFalse();

      Read.Select all = Read.Select.at("tor-1", "entry", KeyFilter.ALL, stream.length());
      assertThat(rig.history().read(all).items()).hasSize(KEYS);
      await().until(() -> stream.index().latestLiveSet() == stream.length());

      write(stream, 24 * 1024);
      await().until(() -> stream.index().latestLiveSet() == stream.length());
    }
  }

  @Test
  void mergesThatFallDueTogetherAreSpreadUnlessSelectsMissThem() throws IOException {
    try (StoreRig rig = new StoreRig(folder)) {
      rig.restartWithRareCheckpoints();
      List<StoredStream> streams = new ArrayList<>();
      for (int tor = 0; tor < 8; tor++) {
        streams.add((StoredStream) rig.store.create(new StreamId("tor-" + tor, 1, ID.kind()), 1));
        write(streams.getLast(), 8 * 2048);
        await().until(() -> streams.getLast().catalog().length() == 8 * 2048);
      }
      // With no sealed rows no live set is due, so these tell of merges alone.
      await().until(() -> streams.stream().noneMatch(it -> it.index().needsMaintenance(0, false)));
      assertThat(streams)
          .filteredOn(it -> it.index().needsMaintenance(0, true))
          .hasSizeGreaterThan(4);

      for (int i = 0; i < 64 * streams.size(); i++) {
        KeyFilter key = KeyFilter.ALL.where("key", Value.of(7));
        var select = new Read.Select("tor-" + i % streams.size(), "entry", key, 1, 8 * 2048);
        assertThat(rig.history().read(select).items()).isNotEmpty();
      }

      await().until(() -> streams.stream().noneMatch(it -> it.index().needsMaintenance(0, true)));
    }
  }

  @Test
  void theSealerWaitsAWhileForATapThatFollowsTheTail() throws IOException {
    try (StoreRig rig = new StoreRig(folder)) {
      StoredStream stream = (StoredStream) rig.store.create(ID, 1);
      write(stream, 10);
      assertThat(stream.visitTail(1, 10, (_, _, _, _) -> {})).isTrue();

      // The sealer needs this lock to look.
      synchronized (stream) {
        write(stream, 1014);
        assertThat(stream.putsOffSealing(1)).isTrue();
      }

      await().until(() -> stream.catalog().length() == 1024);
    }
  }

  /** A record's time is its seq. */
  private static void write(StreamLog log, int count) {
    log.append(
        LongStream.rangeClosed(log.length() + 1, log.length() + count)
            .mapToObj(BackgroundWorkTest::record)
            .toList());
    StoreRig.markAndConfirm(log, log.length());
  }

  private static ByteString record(long seq) {
    Tuple tuple = Tuple.of("entry", Map.of("key", seq % KEYS), Map.of("value", seq));
    RecordId id = new RecordId("tor-1", 1, seq);
    return ByteString.copyFrom(
        RecordCodec.encode(new StateRecord(id, seq, Op.INSERT, tuple, "", List.of(), null)));
  }
}
