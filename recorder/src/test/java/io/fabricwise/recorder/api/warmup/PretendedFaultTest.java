package io.fabricwise.recorder.api.warmup;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.MemoryHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PretendedFaultTest {
  private static final long T = Times.parse("2027-01-04T10:00:00Z");

  private final MemoryHistory history = new MemoryHistory();
  private final Map<String, Long> lengths = new HashMap<>();

  @Test
  void itLeadsTheDiagnosisToACauseAndLeavesTheHistoryAsItWas() {
    for (int rack = 0; rack < 2; rack++) {
      String tor = "tor-" + rack;
      Prefix prefix = Prefix.parse("10.0." + rack + ".0/24");
      insert("inventory", "rack", Map.of("rack", rack, "prefix", prefix), Map.of("switch", tor));
      insert(tor, "attached", Map.of("prefix", prefix), Map.of());
      insert(tor, "link", Map.of("peer", "tor-" + (1 - rack)), Map.of());
      insert(
          tor,
          "route",
          Map.of("table", "main", "dst", Prefix.parse("10.0.1.0/24"), "name", "r"),
          Map.of("action", rack == 0 ? "next" : "local", "via", "tor-1"));
    }
    history.advanceTo(T + 60 * SECOND);
    lengths.forEach(
        (device, _) -> history.mark(new RecordId(device, 1, 1).stream(), T, T + 60 * SECOND));
    Question question =
        Question.of("0", "1")
            .during(Times.instant(T + 10 * SECOND), Times.instant(T + 20 * SECOND));

    for (var kind : List.of(PretendedFault.Kind.DELETED, PretendedFault.Kind.DENIED)) {
      var pretended = new PretendedFault(history, "tor-0", T + 12 * SECOND, kind);
      assertThat(new Diagnoser().why(pretended, question).verdict()).isEqualTo(Verdict.CAUSE);
    }
    assertThat(new Diagnoser().why(history, question).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  private void insert(String device, String relation, Map<String, ?> key, Map<String, ?> value) {
    RecordId id = new RecordId(device, 1, lengths.merge(device, 1L, Long::sum));
    history.add(
        new StateRecord(
            id, T, Op.INSERT, Tuple.of(relation, key, value), "", List.of(), Source.INVENTORY));
  }
}
