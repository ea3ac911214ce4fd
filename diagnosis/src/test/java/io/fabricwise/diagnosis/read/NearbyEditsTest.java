package io.fabricwise.diagnosis.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.MemoryHistory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NearbyEditsTest {
  private final MemoryHistory history = new MemoryHistory();

  private static Tuple route(int via) {
    return Tuple.of("route", Map.of("dst", "a"), Map.of("via", via));
  }

  private StateRecord insert(int seq, int second, int via) {
    RecordId id = new RecordId("app", 1, seq);
    StateRecord record =
        new StateRecord(
            id, second * Times.SECOND, Op.INSERT, route(via), "", List.of(), Source.CLOCK);
    history.add(record);
    return record;
  }

  @Test
  void aVersionThatWasRecordedTwiceIsCitedByItsLatestRecordAlsoNearAnEdit() {
    insert(1, 100, 1);
    StateRecord again = insert(2, 101, 1);
    insert(3, 103, 2);
    history.mark(again.id().stream(), 200 * Times.SECOND, 200 * Times.SECOND);
    StateRecord citing =
        new StateRecord(
            new RecordId("tor", 1, 1),
            102 * Times.SECOND,
            Op.DERIVE,
            Tuple.of("note", Map.of(), Map.of()),
            "rule",
            List.of(new Cause.ByKey("app", route(1).key())),
            null);

    assertThat(new Ancestry(history).causes(List.of(citing)).getFirst())
        .containsExactly(new Ancestry.Link.To(again));
  }
}
