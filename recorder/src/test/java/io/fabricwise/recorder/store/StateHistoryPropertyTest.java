package io.fabricwise.recorder.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Read;
import io.fabricwise.recorder.store.StreamLog.Confirmed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The store must answer as {@link MemoryHistory} does, whatever has happened to it. */
class StateHistoryPropertyTest {
  /** What one stream should hold. */
  private static final class Expected {
    final StreamId id;
    final long began;
    final List<StateRecord> records = new ArrayList<>();
    Confirmed confirmed = Confirmed.NOTHING;
    Mark mark = Mark.NONE;
    long time;

    Expected(StreamId id, long began) {
      this.id = id;
      this.began = began;
      this.time = began;
    }
  }

  private final MemoryHistory reference = new MemoryHistory();
  private final List<Expected> streams = new ArrayList<>();
  private Random random;
  private RandomRecords generator;
  private StoreRig rig;
  private int itemsSeen;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("store.seeds", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void answersLikeMemoryAcrossSealsCheckpointsAndCrashes(long seed, @TempDir Path directory)
      throws IOException {
    random = new Random(seed);
    generator = new RandomRecords(random);
    try (StoreRig opened = new StoreRig(directory)) {
      rig = opened;
      begin("busy", 1, 1000);
      begin("quiet", 1, 1000);
      for (int step = 0; step < 260; step++) {
        if (step == 200) {
          begin("busy", 2, streams.getFirst().time + 500);
        }
        step();
      }
      rig.restart();
      streams.forEach(this::checkContents);
      for (int i = 0; i < 40; i++) {
        compare();
      }
    }
    assertThat(itemsSeen).as("records that the selects found").isGreaterThan(1000);
  }

  @Test
  void findsARemovalInAnotherSpellingHoweverOld(@TempDir Path directory) throws IOException {
    try (StoreRig opened = new StoreRig(directory)) {
      rig = opened;
      begin("busy", 1, 1000);
      Expected stream = streams.getFirst();
      StateRecord entry = route(stream, Op.INSERT, "10.0.2.0/24");
      KeyFilter rack = KeyFilter.ALL.overlaps("dst", Prefix.parse("10.0.2.0/24"));
      Supplier<List<StateRecord>> now =
          () -> rig.history().read(Read.Select.at("busy", "route", rack, stream.time)).items();
      assertThat(now.get()).containsExactly(entry);

      StateRecord removal = route(stream, Op.DELETE, "10.0.2.1/24");
      assertThat(now.get()).containsExactly(entry, removal);

      for (int i = 0; i < 20_000; i++) {
        route(stream, i % 2 == 0 ? Op.INSERT : Op.DELETE, "10.0.3.0/24");
      }
      rig.store.flush();
      assertThat(now.get()).containsExactly(entry, removal);
      rig.restart();
      assertThat(now.get()).containsExactly(entry, removal);

      StateRecord again = route(stream, Op.INSERT, "10.0.2.0/24");
      assertThat(now.get()).containsExactly(again);
    }
  }

  private StateRecord route(Expected stream, Op op, String dst) {
    RecordId id = new RecordId(stream.id.device(), 1, stream.records.size() + 1);
    Tuple tuple = Tuple.of("route", Map.of("dst", dst), Map.of());
    StateRecord record = new StateRecord(id, stream.time, op, tuple, "", List.of(), null);
    stream.records.add(record);
    stream.mark = new Mark(stream.records.size(), stream.time++);
    rig.log(stream.id).append(List.of(bytes(record)));
    rig.log(stream.id).mark(stream.mark);
    rig.log(stream.id).confirm(new Confirmed(stream.records.size(), stream.mark));
    return record;
  }

  private void begin(String device, long incarnation, long began) {
    streams.add(new Expected(new StreamId(device, incarnation, StreamKind.STATE), began));
    rig.store.create(streams.getLast().id, began);
  }

  private void step() throws IOException {
    for (Expected stream : streams) {
      boolean busy = stream.id.device().equals("busy");
      append(stream, random.nextInt(busy ? 350 : 4));
      switch (random.nextInt(5)) {
        case 0 -> truncate(stream);
        case 1 -> {}
        default -> confirm(stream);
      }
    }
    switch (random.nextInt(60)) {
      case 0 -> rig.store.flush();
      case 1 -> {
        rig.restart();
        streams.forEach(this::checkContents);
      }
      case 2, 3 -> {
        rig.sync();
        rig.cutPowerAndRestart();
        for (Expected stream : streams) {
          // Only the confirmed position may come back older.
          assertThat(rig.log(stream.id).confirmed().length())
              .isLessThanOrEqualTo(stream.confirmed.length());
          rig.log(stream.id).confirm(stream.confirmed);
          checkContents(stream);
        }
      }
      default -> {}
    }
    compare();
  }

  private void append(Expected stream, int count) {
    List<ByteString> entries = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      stream.time += random.nextInt(3);
      RecordId id =
          new RecordId(stream.id.device(), stream.id.incarnation(), stream.records.size() + 1);
      stream.records.add(generator.next(id, stream.time));
      entries.add(bytes(stream.records.getLast()));
    }
    stream.mark = new Mark(stream.records.size(), stream.time++);
    rig.log(stream.id).append(entries);
    rig.log(stream.id).mark(stream.mark);
  }

  private static ByteString bytes(StateRecord record) {
    return ByteString.copyFrom(RecordCodec.encode(record));
  }

  private void truncate(Expected stream) {
    int length = random.nextInt((int) stream.confirmed.length(), stream.records.size() + 1);
    stream.records.subList(length, stream.records.size()).clear();
    stream.mark = stream.confirmed.mark();
    rig.log(stream.id).mark(stream.mark);
    rig.log(stream.id).truncate(length);
  }

  private void confirm(Expected stream) {
    reference.mark(stream.id, stream.began, stream.mark.time());
    stream.records.stream().skip(stream.confirmed.length()).forEach(reference::add);
    stream.confirmed = new Confirmed(stream.records.size(), stream.mark);
    rig.log(stream.id).confirm(stream.confirmed);
  }

  private void checkContents(Expected stream) {
    StreamLog log = rig.log(stream.id);
    List<ByteString> entries =
        stream.records.stream().map(StateHistoryPropertyTest::bytes).toList();
    long hash = StreamHash.first(stream.began);
    for (ByteString entry : entries) {
      hash = StreamHash.next(hash, entry);
    }
    assertThat(StoreRig.readAll(log)).isEqualTo(entries);
    assertThat(log.hashAt(log.length())).isEqualTo(hash);
    assertThat(log.mark()).isEqualTo(stream.mark);
    assertThat(log.confirmed()).isEqualTo(stream.confirmed);
    assertThat(log.began()).isEqualTo(stream.began);
    assertThat(log.lastTime()).isEqualTo(entries.isEmpty() ? 0 : stream.records.getLast().time());
  }

  private void compare() {
    for (int i = 0; i < 4; i++) {
      Expected stream = streams.get(random.nextInt(streams.size()));
      String device = stream.id.device();
      long since = random.nextBoolean() ? random.nextLong(stream.time + 9) : stream.time - 1;
      long until = since + (random.nextBoolean() ? 0 : random.nextInt(3000));
      String relation = generator.relation();
      Read.Select select =
          new Read.Select(
              device, relation, generator.filter(relation), since, until, random.nextInt(5) == 0);
      var found = rig.history().read(select);
      assertThat(found).as("%s", select).isEqualTo(reference.read(select));
      itemsSeen += found.items().size();

      long seq = random.nextLong(1, stream.records.size() + 3);
      List<RecordId> ids = List.of(new RecordId(device, stream.id.incarnation(), seq));
      assertThat(rig.history().records(ids)).isEqualTo(reference.records(ids));
    }
  }
}
