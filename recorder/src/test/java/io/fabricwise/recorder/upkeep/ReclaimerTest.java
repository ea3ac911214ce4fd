package io.fabricwise.recorder.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StreamStore;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is over its budget gets back the space of what was swept. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ReclaimerTest {
  private static final int BUDGET_BYTES = 200_000;

  @TempDir Path folder;
  private SweepRig rig;
  private SweepRig.Node node;

  @BeforeEach
  void fillAndSweep() throws Exception {
    rig = new SweepRig(folder, "a");
    node = rig.node("a");
    node.disk.restartWithRareCheckpoints();
    node.start();
    Random random = new Random(1);
    for (int seq = 1; seq <= 1_024; seq++) {
      Tuple tuple =
          Tuple.of("table", Map.of(), Map.of("digest", new BigInteger(8_000, random).toString(36)));
      rig.record(
          new StateRecord(
              new RecordId("app", 1, seq), Times.DAY + seq, Op.INSERT, tuple, "", List.of(), null));
    }
    // It stays, so RocksDB cannot drop their file by itself.
    Tuple live =
        Tuple.of("table", Map.of(), Map.of("digest", new BigInteger(200_000, random).toString(16)));
    rig.record(
        new StateRecord(
            new RecordId("other", 1, 1), rig.now, Op.INSERT, live, "", List.of(), null));
    rig.mark(new StreamId("app", 1, StreamKind.STATE), rig.now);
    node.disk.store.flush();
    useUpTheBudget();
    rig.sweep();
  }

  @AfterEach
  void stop() throws IOException {
    rig.close();
  }

  @Test
  void itMayUseItsReserveForThat() throws Exception {
    node.disk.leaveFree(2.5);

    node.ageing.step();

    assertThat(node.disk.store.usage().stateBlocks()).isLessThan(BUDGET_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withoutAnyRoomItStaysOwed(boolean restarts) throws Exception {
    node.disk.leaveFree(0.1);
    node.ageing.step();
    assertThat(node.disk.store.usage().stateBlocks()).isGreaterThan(BUDGET_BYTES);
    if (restarts) {
      node.disk.killAndRestart();
      node.start();
    }

    node.disk.leaveFree(1_000);
    useUpTheBudget();
    node.ageing.step();

    assertThat(node.disk.store.usage().stateBlocks()).isLessThan(BUDGET_BYTES);
  }

  private void useUpTheBudget() {
    Store store = node.disk.store;
    store.setBudgets(store.options().withBudgets(1 << 30, 1 << 30, BUDGET_BYTES));
    Awaitility.await()
        .atMost(5, TimeUnit.MINUTES)
        .until(() -> !store.hasRoom(StreamStore.Lane.STATE));
  }
}
