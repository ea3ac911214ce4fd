package io.fabricwise.recorder.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Lookup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** C05. Sweeps of streams that are paged out, whose sets of records are packed. */
class ManyIncarnationsTest {
  private static final int VERSIONS = 8;

  private final List<RecordId> all = new ArrayList<>();
  private SweepRig rig;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    rig = new SweepRig(folder, "a", "b", "c");
  }

  @AfterEach
  void stop() throws IOException {
    rig.close();
  }

  private void record(RecordId id, long time, String key, List<Cause> causes) {
    Tuple tuple = Tuple.of("note", Map.of("key", key), Map.of("version", id.seq()));
    Op op = causes.isEmpty() ? Op.INSERT : Op.DERIVE;
    rig.record(new StateRecord(id, time, op, tuple, causes.isEmpty() ? "" : "copy", causes, null));
    all.add(id);
  }

  private void restart(String device, int times) {
    for (int incarnation = 1; incarnation <= times; incarnation++) {
      long began = rig.now - Times.DAY + incarnation * Times.MINUTE;
      for (int seq = 1; seq <= VERSIONS; seq++) {
        record(new RecordId(device, incarnation, seq), began + seq, "x", List.of());
      }
    }
    rig.mark(new RecordId(device, times, 1).stream(), rig.now);
  }

  private List<RecordId> keptOn(SweepRig.Node node) {
    var found = node.disk.store.history(() -> rig.now).records(all);
    return all.stream().filter(id -> found.get(id) instanceof Lookup.Found).toList();
  }

  @Test
  void whatIsCitedStaysAndTheRestGoes() throws Exception {
    restart("app", 2 * DeviceRecords.LEAST_PACKED);
    RecordId cause = new RecordId("app", 7, 3);
    RecordId citing = new RecordId("tor", 1, 1);
    record(citing, rig.now, "y", List.of(cause));
    rig.mark(citing.stream(), rig.now);
    for (SweepRig.Node node : rig.up()) {
      node.disk.store.flush();
      assertThat(node.disk.store.pagedOut()).isEqualTo(2 * DeviceRecords.LEAST_PACKED - 2);
    }

    rig.sweep();

    for (SweepRig.Node node : rig.up()) {
      node.disk.store.flush();
      node.disk.cutPowerAndRestart();
      assertThat(keptOn(node))
          .containsExactly(
              cause,
              new RecordId("app", 2 * DeviceRecords.LEAST_PACKED, VERSIONS - 1),
              new RecordId("app", 2 * DeviceRecords.LEAST_PACKED, VERSIONS),
              citing);
    }
  }

  @Test
  void devicesThatWaitForALaterSweepKeepTheirCausesUntilThen() throws Exception {
    int devices = 2 * Shares.DEVICES_PER_CALL;
    restart("app", 1);
    for (int number = 1; number < devices; number++) {
      RecordId first = new RecordId("tor-" + number, 1, 1);
      record(first, rig.now - 2 * SweepRig.AGE, "y", List.of(new RecordId("app", 1, 3)));
      for (int seq = 2; seq <= 3; seq++) {
        record(
            new RecordId(first.device(), 1, seq), rig.now - 2 * SweepRig.AGE + seq, "y", List.of());
      }
      rig.mark(first.stream(), rig.now);
    }
    rig.streamsInASweep = 1;
    RecordId cause = new RecordId("app", 1, 3);

    rig.sweep();

    assertThat(keptOn(rig.node("b")))
        .contains(cause)
        .hasSizeBetween(2 * devices + 10, all.size() - 10);
    rig.streamsInASweep = Long.MAX_VALUE;
    rig.sweep();
    assertThat(keptOn(rig.node("b"))).doesNotContain(cause).hasSize(2 * devices);
  }
}
