package io.fabricwise.recorder.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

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

/** A sweep spares itself the mark only if the same records are old as last time. */
class SkippedMarksTest {
  @TempDir Path folder;
  private SweepRig rig;
  private SweepRig.Node node;

  @BeforeEach
  void start() throws IOException {
    rig = new SweepRig(folder, "a");
    node = rig.node("a");
  }

  @AfterEach
  void stop() throws IOException {
    rig.close();
  }

  @Test
  void asManyOtherRecordsAreSweptToo() throws Exception {
    recordVersionsOn("first");
    long last = node.leadSweepAfter(0);
    // As when its shard moves away, or its incarnation is freed.
    node.disk.store.streamsOf("first").getFirst().discard();
    node.disk.sync();
    recordVersionsOn("second");

    var _ = node.leadSweepAfter(last);

    RecordId replaced = new RecordId("second", 1, 3);
    assertThat(node.disk.store.history(() -> 0).records(List.of(replaced)).get(replaced))
        .isNotInstanceOf(Lookup.Found.class);
  }

  @Test
  void theSameOnesAreNotMarkedAgain() throws Exception {
    recordVersionsOn("first");
    long last = node.leadSweepAfter(0);
    List<Class<?>> calls = new ArrayList<>();
    node.onItsCalls = (_, call) -> calls.add(call.getClass());

    var _ = node.leadSweepAfter(last);

    assertThat(calls).contains(Call.Roots.class).doesNotContain(Call.Causes.class);
  }

  private void recordVersionsOn(String device) {
    for (int seq = 1; seq <= 10; seq++) {
      RecordId id = new RecordId(device, 1, seq);
      Tuple policy = Tuple.of("policy", Map.of(), Map.of("version", seq));
      rig.record(new StateRecord(id, seq * Times.DAY, Op.INSERT, policy, "", List.of(), null));
    }
    rig.mark(new RecordId(device, 1, 1).stream(), rig.now);
    rig.seal();
  }
}
