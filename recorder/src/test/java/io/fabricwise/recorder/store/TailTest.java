package io.fabricwise.recorder.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TailTest {
  private static Tail tailOf(String... entries) {
    Tail tail = new Tail(1, 0);
    List.of(entries).forEach(each -> tail.add(ByteString.copyFromUtf8(each)));
    return tail;
  }

  @Test
  void aSnapshotOutlastsSealingWhileAnotherIsReleased() {
    Tail tail = tailOf("one", "two");
    Tail held = tail.snapshot();
    tail.snapshot().release();

    tail.dropThrough(1).add(ByteString.copyFromUtf8("three"));

    assertThat(held.entry(1)).asString().isEqualTo("one");
    assertThat(held.entry(2)).asString().isEqualTo("two");
  }

  @Test
  void noOtherTailFillsTheArrayOfASealedBlockThatIsStillRead() {
    String block = "x".repeat(20_000);
    Tail tail = tailOf(block);
    Tail held = tail.snapshot();
    tail.dropThrough(1).trimmed();

    tailOf("y".repeat(block.length()));

    assertThat(held.entry(1)).asString().isEqualTo(block);
  }

  @Test
  void spareArraysAreUsedAgainAndNoSizeCrowdsTheOthersOut() {
    SpareArrays spare = new SpareArrays(64 << 10);
    byte[] wanted = spare.take(20_000);
    Stream.generate(() -> spare.take(5000)).limit(20).toList().forEach(spare::giveBack);

    spare.giveBack(wanted);

    assertThat(spare.take(17_000)).isSameAs(wanted);
    assertThat(spare.take(17_000)).isNotSameAs(wanted);
  }

  @Test
  void readsThatAreOverCostAStreamNoNewArrays(@TempDir Path folder) throws IOException {
    try (StoreRig rig = new StoreRig(folder)) {
      rig.restartWithRareCheckpoints();
      StoredStream stream =
          (StoredStream) rig.store.create(new StreamId("tor-1", 1, StreamKind.STATE), 1);
      RecordId id = new RecordId("tor-1", 1, 1);
      Tuple tuple = Tuple.of("entry", Map.of("k", 1), Map.of());
      var record = new StateRecord(id, 5, Op.INSERT, tuple, "", List.of(), null);
      stream.append(List.of(ByteString.copyFrom(RecordCodec.encode(record))));
      StoreRig.markAndConfirm(stream, 5);
      LocalHistory history = rig.history();

      assertThat(history.read(Read.Select.at("tor-1", "entry", KeyFilter.ALL, 5)).items())
          .hasSize(1);
      assertThat(history.records(List.of(id))).hasSize(1);
      assertThat(history.lastChanges("tor-1")).isPresent();
      assertThat(history.coverage("tor-1", StreamKind.STATE).completeThrough()).isEqualTo(5);
      assertThat(stream.read(1, 1, 100).entries()).hasSize(1);

      Tail tail = stream.viewToSeal().tail();
      assertThat(tail.dropThrough(0).bytes()).isSameAs(tail.bytes());
    }
  }
}
