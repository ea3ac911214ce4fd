package io.fabricwise.recorder.store;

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
import io.fabricwise.model.history.Forgotten;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** A gap in a device's state lasts until it has restated, which may be incarnations later. */
class SpentStreamsTest {
  private static final long FLOOR = 1_000;

  @TempDir Path directory;

  @Test
  void theIncarnationThatClosedAGapStaysAsLongAsTheGap() throws IOException {
    assertThat(spentOf(StoreOptions.DEFAULTS, Op.RESTATED, Op.GAP, Op.RESTATED, Op.RESTATED))
        .containsExactly(4L);
  }

  @Test
  void aNodeThatIsShortOfStreamsFreesBoth() throws IOException {
    assertThat(spentOf(StoreOptions.DEFAULTS.withRoomFor(0), Op.RESTATED, Op.GAP, Op.RESTATED))
        .containsExactly(2L, 3L);
  }

  @Test
  void butNoGapThatIsStillOpen() throws IOException {
    assertThat(spentOf(StoreOptions.DEFAULTS.withRoomFor(0), Op.RESTATED, Op.GAP, Op.GAP))
        .containsExactly(3L);
  }

  /** Each op is an incarnation. A last one follows, which has been swept. */
  private List<Long> spentOf(StoreOptions options, Op... ops) throws IOException {
    try (Store store = Store.open(directory, options, _ -> {})) {
      long incarnation = 0;
      for (Op op : ops) {
        long time = 10 * ++incarnation;
        Tuple tuple = op == Op.GAP ? Gaps.gap(StreamKind.STATE, time, time, "") : Gaps.RESTATED;
        var _ = begin(store, incarnation, op, tuple);
      }
      StreamId last = begin(store, incarnation + 1, Op.INSERT, Tuple.of("r", Map.of(), Map.of()));
      store.expiry().sealTails(StreamKind.STATE, FLOOR);
      Forgotten listed = Forgotten.spent(Map.of(2L, 1L, 3L, 1L, 4L, 1L));
      store.expiry().sweep(last, Roaring64NavigableMap.bitmapOf(1), FLOOR, listed);
      return store.spentStreams().findUnlessCited(FLOOR, 0).keySet().stream()
          .map(StreamId::incarnation)
          .toList();
    }
  }

  private static StreamId begin(Store store, long incarnation, Op op, Tuple tuple)
      throws IOException {
    RecordId id = new RecordId("app", incarnation, 1);
    var record = new StateRecord(id, 10 * incarnation, op, tuple, "", List.of(), null);
    StreamLog log = store.create(id.stream(), record.time());
    log.append(List.of(ByteString.copyFrom(RecordCodec.encode(record))));
    log.mark(new Mark(1, record.time() + 9));
    log.confirm(new StreamLog.Confirmed(1, log.mark()));
    store.flush();
    return id.stream();
  }
}
