package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.PAIR;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts that were rolled up begin long before a window that cuts them. */
class LongIntervalsTest {
  @ParameterizedTest
  @ValueSource(ints = {30, 34, 36, 39})
  void aPairThatNeverWorkedHasNoOutageWhereTheWindowBegins(int since) {
    TinyFabric fabric = new TinyFabric(0);
    RecordId line = fabric.addLine(5);
    fabric.derive("tor-0", TinyFabric.route("pinned", rack(2), "discard", ""), line);
    fabric.count("tor-0", 0, null, 100);
    fabric.count("tor-0", 0, Outcome.DISCARD, 100);
    for (int from = 10; from < 110; from += 10) {
      fabric.history.addCounts(
          "tor-0",
          List.of(
              new Counts.PairRow(micros(from), micros(from + 10), PAIR, null, 1_000, null),
              new Counts.PairRow(
                  micros(from), micros(from + 10), PAIR, Outcome.DISCARD, 1_000, null)),
          List.of());
    }
    Question question = Question.of("0", "2").during(instant(since), instant(100));

    Answer answer = new Diagnoser().why(fabric.through(120), question);

    assertThat(answer.verdict()).isEqualTo(Verdict.NEVER_WORKED);
    assertThat(answer.causes()).map(RootCause::vertex).containsExactly(line);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.context().earlier()).isEmpty();
  }

  /** C9018. */
  @Test
  void anOutageThatEndedEarlyInTheWindowsFirstIntervalIsNoLossOfTheWindow() {
    TinyFabric fabric = new TinyFabric();
    Tuple discard = TinyFabric.route("pinned", rack(2), "discard", "");
    fabric.derive("tor-0", discard, fabric.at(10).addLine(5));
    fabric.underive("tor-0", discard, fabric.at(15).removeLine(5));
    fabric.traffic(0, 100, 100);
    fabric.history.addCounts(
        "tor-0",
        List.of(
            new Counts.PairRow(micros(1), micros(60), PAIR, null, 5_900, null),
            new Counts.PairRow(micros(1), micros(60), PAIR, Outcome.DISCARD, 500, null)),
        List.of());
    fabric.history.addCounts(
        "tor-2",
        List.of(new Counts.PairRow(micros(1), micros(60), PAIR, Outcome.DELIVERED, 5_400, null)),
        List.of());
    fabric.derive("tor-2", TinyFabric.deny(rack(2), 0), fabric.at(80).addLine(6));

    Question question = Question.of("0", "2").during(instant(40), instant(100));
    Answer answer = new Diagnoser().why(fabric.through(120), question);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.context().earlier()).isEmpty();
  }
}
