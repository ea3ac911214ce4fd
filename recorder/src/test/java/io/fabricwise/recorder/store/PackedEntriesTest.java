package io.fabricwise.recorder.store;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.recorder.streams.simulation.Batches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackedEntriesTest {
  private static final StreamId PACKED = new StreamId("tor-1", 1, StreamKind.STATE);
  private static final StreamId PLAIN = new StreamId("tor-2", 1, StreamKind.STATE);

  @Test
  void theyAreSavedAsAListAndAMarkWouldBe(@TempDir Path directory) throws IOException {
    List<ByteString> entries =
        IntStream.range(1, 40)
            .mapToObj(i -> Batches.record(i * SECOND, "x".repeat(9 * i)))
            .toList();
    Mark mark = new Mark(entries.size(), 50 * SECOND);
    try (StoreRig rig = new StoreRig(directory)) {
      StreamLog packed = rig.store.create(PACKED, 1);
      packed.append(pack(entries.subList(0, 3)), new Mark(3, 3 * SECOND));
      packed.append(pack(entries.subList(3, entries.size())), mark);
      rig.store.create(PLAIN, 1).append(entries);
      rig.sync();

      rig.cutPowerAndRestart();

      assertThat(StoreRig.readAll(rig.log(PACKED))).isEqualTo(entries);
      assertThat(rig.log(PACKED).mark()).isEqualTo(mark);
      assertThat(rig.log(PACKED).hashAt(mark.seq())).isEqualTo(rig.log(PLAIN).hashAt(mark.seq()));
    }
  }

  @Test
  void aLongBatchHasRoomUnlessItsRelationsAreTooMany() {
    RelationSet relations = new RelationSet();

    assertThat(relations.hasRoomFor(changesOf(RelationSet.LIMIT))).isTrue();
    assertThat(relations.hasRoomFor(changesOf(RelationSet.LIMIT + 1))).isFalse();
  }

  private static PackedEntries changesOf(int relations) {
    return pack(
        IntStream.range(0, 2 * RelationSet.LIMIT)
            .mapToObj(i -> Tuple.of("r" + i % relations, Map.of("key", Value.of(i)), Map.of()))
            .map(
                tuple ->
                    new StateRecord(
                        new RecordId("tor-1", 1, 1), SECOND, Op.INSERT, tuple, "", List.of(), null))
            .map(record -> ByteString.copyFrom(RecordCodec.encode(record)))
            .toList());
  }

  /** With other bytes on both sides, as in a proposal. */
  private static PackedEntries pack(List<ByteString> entries) {
    ByteBuffer out = ByteBuffer.allocate(1 << 20).order(ByteOrder.LITTLE_ENDIAN).position(7);
    entries.forEach(entry -> entry.copyTo(out.putInt(entry.size())));
    return new PackedEntries(out.array(), 7, out.position(), entries.size());
  }
}
