package io.fabricwise.recorder.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.SmallHeap;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class ReplyHeapTest {
  private static final int TEXT_BYTES = 20_000;

  @Test
  void aReplyToAPeerTakesOnlyItsOwnLength(@TempDir Path folder) throws Exception {
    SmallHeap.passes(ReplyHeapTest.class, folder, "");
  }

  public static void main(String[] args) {
    assertThat(ReadCodec.reply(ReadCodec.encode(replyOf(10)))).isEqualTo(replyOf(10));
    int half = (int) SmallHeap.BYTES / 2;
    assertThat(ReadCodec.inPieces(replyOf(half / TEXT_BYTES + 1)).size()).isGreaterThan(half);
  }

  private static Replica.Reply replyOf(int records) {
    Tuple tuple = Tuple.of("note", Map.of(), Map.of("text", "x".repeat(TEXT_BYTES)));
    Object record =
        new StateRecord(new RecordId("app", 1, 1), 1, Op.INSERT, tuple, "", List.of(), null);
    var result = new Result<>(Collections.nCopies(records, record), Coverage.NOTHING);
    return new Replica.Reply(List.of(result), Map.of(), List.of(), Set.of(), Map.of());
  }
}
