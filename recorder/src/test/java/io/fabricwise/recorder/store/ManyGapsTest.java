package io.fabricwise.recorder.store;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.Coverage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** However many gaps a device records, they take little memory, and none is ever forgotten. */
class ManyGapsTest {
  private static final StreamId ID = new StreamId("tor-1", 1, StreamKind.STATE);

  private StoreRig rig;

  @BeforeEach
  void open(@TempDir Path directory) throws IOException {
    rig = new StoreRig(directory);
    rig.store.create(ID, 1);
    rig.store.create(new StreamId("tor-1", 1, StreamKind.COUNTS), 1);
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @Test
  void gapsThatOverlapAreOneHole() throws IOException {
    for (long fifth = 10; fifth < 20_000; fifth++) {
      long time = fifth * SECOND / 5;
      add(time, Op.GAP, Gaps.gap(StreamKind.COUNTS, time - SECOND, time, "late"));
    }
    rig.restart();

    Coverage counts = rig.history().coverage("tor-1", StreamKind.COUNTS);
    assertThat(counts.holes()).hasSizeLessThan(100);
    assertThat(counts.holes().getFirst().from()).isEqualTo(SECOND);
    assertThat(counts.holes().getLast().to()).isEqualTo(19_999 * SECOND / 5 + 1);
  }

  @Test
  void pastTheLimitTheClosestAreMerged() throws IOException {
    List<Long> unknown = new ArrayList<>();
    long time = SECOND;
    for (int i = 0; i < 3 * GapSummary.MOST_HOLES; i++) {
      time += i == 1_000 ? 3_600 * SECOND : SECOND;
      add(time, Op.GAP, Gaps.gap(StreamKind.STATE, time, time, "overload"));
      add(time + 10, Op.RESTATED, Gaps.RESTATED);
      unknown.add(time + 5);
    }
    Coverage before = rig.history().coverage("tor-1", StreamKind.STATE);
    rig.restart();

    assertThat(rig.history().coverage("tor-1", StreamKind.STATE)).isEqualTo(before);
    assertThat(before.holes()).hasSizeLessThanOrEqualTo(GapSummary.MOST_HOLES);
    assertThat(unknown).allMatch(moment -> before.unknownDuring(moment, moment).isPresent());
    assertThat(before.unknownDuring(1_100 * SECOND, 4_500 * SECOND)).isEmpty();
  }

  private void add(long time, Op op, Tuple tuple) {
    StreamLog log = rig.log(ID);
    log.append(
        List.of(
            ByteString.copyFrom(
                RecordCodec.encode(
                    new StateRecord(
                        new RecordId("tor-1", 1, 1), time, op, tuple, "", List.of(), null)))));
    StoreRig.markAndConfirm(log, time);
  }
}
