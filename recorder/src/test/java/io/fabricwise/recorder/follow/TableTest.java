package io.fabricwise.recorder.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A whole key is found by its hash, and that finds what going through the records would. */
class TableTest {
  private final List<StateRecord> records = new ArrayList<>();

  private void insert(Map<String, ?> key) {
    int seq = records.size() + 1;
    Tuple tuple = Tuple.of("uplink", key, Map.of("cost", seq));
    records.add(
        new StateRecord(new RecordId("app", 1, seq), seq, Op.INSERT, tuple, "", List.of(), null));
  }

  private void assertFinds(int count, Map<String, ?> key) {
    Coverage.Life life = new Coverage.Life(1, 1, 100, records.size());
    Coverage coverage = new Coverage(List.of(life), List.of(), true);
    Table table = new Table(new Read.Select("app", "uplink", KeyFilter.ALL, 0, 100), records, life);
    Read.Select select =
        Read.Select.at("app", "uplink", KeyFilter.exactly(Tuple.Key.of("uplink", key)), 50);

    assertThat(table.select(select, coverage))
        .hasSize(count)
        .isEqualTo(select.among(records, coverage));
  }

  @Test
  void aWholeKeyGivesItsLastVersion() {
    insert(Map.of("switch", "a", "next", "b"));
    insert(Map.of("switch", "b", "next", "a"));
    insert(Map.of("switch", "a", "next", "b"));

    assertFinds(1, Map.of("switch", "a", "next", "b"));
    assertFinds(0, Map.of("switch", "a", "next", "c"));
    assertFinds(0, Map.of("switch", "a", "peer", "b"));
  }

  @Test
  void aKeyWithAFurtherFieldIsFoundToo() {
    insert(Map.of("switch", "a"));
    insert(Map.of("switch", "a", "next", "b"));

    assertFinds(2, Map.of("switch", "a"));
  }

  @Test
  void soIsAPrefixInAnotherSpelling() {
    insert(Map.of("to", "FD00::/64"));

    assertFinds(1, Map.of("to", "fd00::/64"));
  }
}
