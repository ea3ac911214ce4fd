package io.fabricwise.recorder.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.Wire;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RelationSetTest {
  @Test
  void namesThatDifferOnlyInTheirLengthOrLastLetterEachCountOnce() {
    RelationSet relations = new RelationSet();
    for (int length = 0; length < 12; length++) {
      for (String last : List.of("a", "b", "a", "b")) {
        Tuple tuple = Tuple.of("r".repeat(length) + last, Map.of(), Map.of());
        byte[] row =
            RecordCodec.encode(
                new StateRecord(
                    new RecordId("tor-1", 1, 1), 1, Op.INSERT, tuple, "", List.of(), null));
        relations.add(row, 0, row.length);
      }
    }

    Wire.Out saved = new Wire.Out();
    relations.save(saved);
    assertThat(new Wire.In(saved.toBytes()).unsigned()).isEqualTo(24);
  }
}
