package io.fabricwise.recorder.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Shape;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.recorder.SmallHeap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The store's index takes no heap in proportion to what is recorded, and still finds it all. */
@Timeout(600)
class StoreHeapTest {
  enum Load {
    MANY_LIVE_KEYS,
    MANY_OPEN_RUNS
  }

  @ParameterizedTest
  @EnumSource
  void aSmallHeapTakesIt(Load load, @TempDir Path folder) throws Exception {
    SmallHeap.passes(StoreHeapTest.class, folder, load.name());
  }

  public static void main(String[] args) throws IOException {
    try (Store store = Store.open(Path.of(args[0], "store"), StoreOptions.DEFAULTS, _ -> {})) {
      switch (Load.valueOf(args[1])) {
        case MANY_LIVE_KEYS -> manyLiveKeys(store);
        case MANY_OPEN_RUNS -> manyOpenRuns(store);
      }
    }
  }

  /**
   * Its live sets are made whole, then in parts, and at last not at all. One key keeps changing.
   */
  private static void manyLiveKeys(Store store) throws IOException {
    StreamLog log = store.create(new StreamId("app", 1, StreamKind.STATE), 1);
    while (log.length() < 2_000_000) {
      append(log, 1, 25_000, seq -> seq % 1000 == 0 ? 0 : seq);
      store.flush();
      long last = log.length();
      assertThat(seqsOf(store, "app", 0, last)).containsExactly(last);
      for (long seq : List.of(1L, 2L, 3L, 4L, last / 2 + 1, last - 1)) {
        assertThat(seqsOf(store, "app", seq, last)).containsExactly(seq);
      }
    }
  }

  private static void manyOpenRuns(Store store) throws IOException {
    List<StreamLog> logs = new ArrayList<>();
    for (int device = 0; device < 100; device++) {
      logs.add(store.create(new StreamId("tor-" + device, 1, StreamKind.STATE), 1));
      append(logs.getLast(), 60, 2000, seq -> seq % 100);
      if (device % 10 == 0) {
        store.flush();
      }
    }
    assertThat(SmallHeap.used()).isLessThan(SmallHeap.BYTES / 2);
    // Some of the runs that were dropped are needed first by a read, and some to be written.
    for (int device = 0; device < logs.size(); device += 5) {
      String name = "tor-" + device;
      if (device % 2 == 0) {
        assertThat(seqsOf(store, name, 99, 2000)).containsExactly(1999L);
      }
      append(logs.get(device), 60, 60, seq -> seq % 100);
      assertThat(seqsOf(store, name, 99, 2060)).containsExactly(1999L);
      assertThat(seqsOf(store, name, 55, 2060)).containsExactly(2055L);
    }
  }

  /** A record's time is its seq. */
  private static void append(StreamLog log, int fields, int count, LongUnaryOperator keyOfSeq) {
    Shape shape =
        Shape.of("entry", IntStream.range(0, fields).mapToObj(i -> "f" + i).toList(), List.of());
    List<ByteString> rows = new ArrayList<>();
    for (long seq = log.length() + 1; rows.size() < count; seq++) {
      Value[] key = new Value[fields];
      Arrays.fill(key, Value.of(keyOfSeq.applyAsLong(seq)));
      RecordId id = new RecordId(log.id().device(), 1, seq);
      var record = new StateRecord(id, seq, Op.INSERT, new Tuple(shape, key), "", List.of(), null);
      rows.add(ByteString.copyFrom(RecordCodec.encode(record)));
    }
    log.append(rows);
    log.mark(new Mark(log.length(), log.length()));
    log.confirm(new StreamLog.Confirmed(log.length(), log.mark()));
  }

  private static List<Long> seqsOf(Store store, String device, long key, long time) {
    var select = Read.Select.at(device, "entry", KeyFilter.ALL.where("f0", Value.of(key)), time);
    return store.history(() -> time).read(select).items().stream()
        .map(record -> record.id().seq())
        .toList();
  }
}
