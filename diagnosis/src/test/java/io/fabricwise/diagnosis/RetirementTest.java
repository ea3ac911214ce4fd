package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.lists.LossSearch;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.MemoryHistory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RetirementTest {
  private final TinyFabric fabric = new TinyFabric();

  @Test
  void countsThatBeginLaterLeaveAnEarlierAnswerAsItWas() {
    MemoryHistory history = fabric.through(60);
    Question question = Question.of("0", "2").during(instant(5), instant(10));
    Answer before = new Diagnoser().why(history, question);

    history.mark(new StreamId("tor-0", 2, StreamKind.COUNTS), micros(61), micros(61));
    Answer after = new Diagnoser().why(history, question);

    assertThat(after.missing()).isEmpty();
    assertThat(after.context().traffic()).isEqualTo(before.context().traffic());
  }

  @Test
  void aLargeFabricsListsNeedNoCountsOfASwitchOnceItIsRetired() {
    for (int rack = 4; rack <= LossSearch.MAX_RACKS; rack++) {
      Map<String, Object> key = Map.of("rack", rack, "prefix", rack(rack));
      fabric.insert(
          "inventory", Tuple.of("rack", key, Map.of("switch", "tor-" + rack)), Source.INVENTORY);
    }
    // Where no packet was counted in the window, every pair is traced instead.
    fabric.traffic(25, 100, 100);
    fabric.insert("spare", Tuple.of("note", Map.of(), Map.of()), Source.INVENTORY);
    fabric.at(3).silence("spare");
    fabric.at(10).restart("spare", 10);
    fabric.insert("spare", Tuple.of(Relations.RETIRED, Map.of(), Map.of()), null);
    fabric.silence("spare");
    fabric.through(60);

    assertThat(missingFromLosses(20)).isEmpty();
    assertThat(missingFromLosses(5)).map(Missing::device).containsExactly("spare");
  }

  private List<Missing> missingFromLosses(int since) {
    return new Diagnoser()
        .lossSearch(fabric.history, fabric.history.devices())
        .losses(instant(since), instant(30), 100)
        .missing();
  }
}
