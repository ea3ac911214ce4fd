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
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.LifetimeReads;
import io.fabricwise.model.history.Read;
import io.fabricwise.recorder.store.StreamLog.Confirmed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** A store that pages, restarts and loses power must answer as one that does none of these. */
class PagingPropertyTest {
  private static final String DEVICE = "tor-1";
  private static final long LIFE = 100_000;
  private static final List<String> RELATIONS = List.of("route", "acl", "flag", "line", "none");

  private final List<StreamId> ids = new ArrayList<>();
  private Random random;
  private RandomRecords generator;
  private StoreRig paging;
  private StoreRig plain;
  private long mostPagedOut;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("store.seeds", 3));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void answersAlike(long seed, @TempDir Path directory) throws Exception {
    random = new Random(seed);
    generator = new RandomRecords(random);
    try (StoreRig one = new StoreRig(directory.resolve("paging"));
        StoreRig other = new StoreRig(directory.resolve("plain"))) {
      paging = one;
      plain = other;
      begin();
      for (int step = 0; step < 250; step++) {
        step(ids.get(random.nextInt(ids.size())));
        compare();
      }
    }
    assertThat(mostPagedOut).isGreaterThan(5);
  }

  private void step(StreamId id) throws Exception {
    switch (random.nextInt(24)) {
      case 0, 1, 2 -> begin();
      case 3, 4, 5, 6 -> append(id);
      case 7, 8, 9, 10, 11, 12 -> confirm(id);
      case 13 -> withdraw(id);
      case 14 -> {
        ByteString note = ByteString.copyFromUtf8("n".repeat(random.nextInt(3)));
        onBoth(id, log -> log.writeNote(note));
      }
      case 15, 16 -> sweep(id);
      case 17, 18, 19 -> paging.store.flush();
      case 20 -> paging.restart();
      case 21 -> paging.store.expiry().saveSweeps();
      default -> cutPower();
    }
    mostPagedOut = Math.max(mostPagedOut, paging.store.pagedOut());
  }

  private void onBoth(StreamId id, Consumer<StreamLog> change) {
    List.of(paging, plain).forEach(rig -> change.accept(rig.log(id)));
  }

  private void begin() {
    StreamId id = new StreamId(DEVICE, 2L * ids.size() + 1, StreamKind.STATE);
    ids.add(id);
    paging.store.create(id, ids.size() * LIFE);
    var _ = ((StoredStream) plain.store.create(id, ids.size() * LIFE)).pin();
    append(id);
    confirm(id);
  }

  private void append(StreamId id) {
    StreamLog log = plain.log(id);
    long time = Math.max(log.began(), Math.max(log.lastTime(), log.mark().time()) + 1);
    List<ByteString> entries = new ArrayList<>();
    for (int left = random.nextInt(40); left > 0; left--) {
      time += random.nextInt(100);
      RecordId next = new RecordId(DEVICE, id.incarnation(), log.length() + entries.size() + 1);
      entries.add(ByteString.copyFrom(RecordCodec.encode(record(next, time))));
    }
    Mark mark = new Mark(log.length() + entries.size(), time);
    onBoth(id, each -> each.append(entries));
    onBoth(id, each -> each.mark(mark));
  }

  private StateRecord record(RecordId id, long time) {
    StreamKind kind = StreamKind.values()[random.nextInt(3)];
    Tuple gap = Gaps.gap(kind, time - random.nextInt(500), time, "");
    return switch (random.nextInt(20)) {
      case 0 -> new StateRecord(id, time, Op.GAP, gap, "", List.of(), null);
      case 1 -> new StateRecord(id, time, Op.RESTATED, Gaps.RESTATED, "", List.of(), null);
      default -> generator.next(id, time);
    };
  }

  private void confirm(StreamId id) {
    onBoth(id, log -> log.confirm(new Confirmed(log.length(), log.mark())));
  }

  private void withdraw(StreamId id) {
    onBoth(id, log -> log.mark(log.confirmed().mark()));
    onBoth(id, log -> log.truncate(log.confirmed().length()));
  }

  private void sweep(StreamId id) throws Exception {
    StreamLog log = plain.log(id);
    Roaring64NavigableMap seqs = new Roaring64NavigableMap();
    LongStream.rangeClosed(1, log.confirmed().length())
        .filter(_ -> random.nextInt(4) == 0)
        .forEach(seqs::addLong);
    Forgotten forgotten = Forgotten.sweep(random.nextInt(1000) + 1, random.nextInt(1000));
    for (StoreRig rig : List.of(paging, plain)) {
      rig.store.expiry().sealThrough(id, log.confirmed().length());
      var _ = rig.store.expiry().sweep(id, seqs, log.confirmed().mark().time(), forgotten);
    }
    paging.store.expiry().saveSweeps();
  }

  private void cutPower() throws IOException {
    paging.sync();
    paging.cutPowerAndRestart();
    for (StreamId id : ids) {
      // Only the confirmed position may come back older.
      if (!paging.log(id).confirmed().equals(plain.log(id).confirmed())) {
        assertThat(paging.log(id).isPagedOut()).isFalse();
        paging.log(id).confirm(plain.log(id).confirmed());
      }
    }
  }

  private void compare() {
    assertAlike(rig -> rig.store.recovered().stream().map(PagingPropertyTest::head).toList());
    assertAlike(rig -> rig.store.sweptCopies().taken(DEVICE));
    assertAlike(rig -> rig.history().stateMark(DEVICE));
    for (StreamKind kind : StreamKind.values()) {
      assertAlike(rig -> rig.history().coverage(DEVICE, kind));
    }
    for (String relation : RELATIONS) {
      long since = random.nextInt(ids.size() + 1) * LIFE + random.nextInt(3000);
      long until = since + random.nextLong(3 * LIFE);
      Read.Select select = new Read.Select(DEVICE, relation, KeyFilter.ALL, since, until);
      assertAlike(rig -> rig.history().read(select));
      assertAlike(
          rig ->
              rig.history()
                  .read(new Read.Select(DEVICE, relation, KeyFilter.ALL, since, until, true)));
      assertAlike(rig -> rig.history().read(new Read.Latest(select, 3)));
    }
    RecordId some =
        new RecordId(DEVICE, 1 + random.nextInt(2 * ids.size()), 1 + random.nextInt(30));
    assertAlike(rig -> rig.history().records(List.of(some)));
    assertAlike(rig -> rig.history().read(LifetimeReads.of(some, 0)));
  }

  private static List<Object> head(StreamLog log) {
    return List.of(
        log.id(),
        log.began(),
        log.length(),
        log.hashAt(log.length()),
        log.lastTime(),
        log.mark(),
        log.confirmed(),
        log.note(),
        log.floor());
  }

  private void assertAlike(Function<StoreRig, Object> question) {
    assertThat(question.apply(paging)).isEqualTo(question.apply(plain));
  }
}
