package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Paths;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.Reason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A sweep passes one switch after another, so just before a window some are swept and some not. */
class SweepEdgeTest {
  private static final Question WHY = Question.of("0", "2").during(instant(9), instant(15));

  private final TinyFabric fabric = new TinyFabric();

  @Test
  void aLossHasNoKnownBeginningIfAnotherPathWasSweptUpToIt() {
    RecordId line = fabric.at(5).addLine(12);
    fabric.derive("agg-1-0", deny(rack(2), 0), line);

    Answer answer = askWithSwept("agg-1-1", WHY);

    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(line);
    assertThat(answer.loss().began()).isNull();
  }

  @Test
  void aWorkingFlowIsNotTakenFromTablesThatWereSwept() {
    RecordId line = fabric.at(5).addLine(12);
    fabric.derive("agg-1-0", deny(rack(2), 0), line);
    fabric.derive("agg-1-1", deny(rack(2), 0), line);

    Question named = WHY.comparedWith(new Question.Reference("0", "2", instant(3)));

    assertThat(askWithSwept("tor-2", WHY).paths().basis()).isEqualTo(Paths.Basis.NEIGHBOUR);
    assertThat(askWithSwept("tor-2", named).missing())
        .contains(new Missing("tor-2", Reason.EXPIRED));
  }

  @ParameterizedTest
  @ValueSource(strings = {"tor-0", "spine-0-0", "tor-2"})
  void aRepeatThatLacksTheWorkingFlowIsIncompleteWhicheverSwitchWasSwept(String device) {
    RecordId line = fabric.at(5).addLine(12);
    fabric.derive("agg-1-0", deny(rack(2), 0), line);
    fabric.derive("agg-1-1", deny(rack(2), 0), line);

    assertThat(askWithSwept("tor-3", WHY).paths().basis()).isEqualTo(Paths.Basis.EARLIER);
    assertThat(askWithSwept(device, WHY).missing()).contains(new Missing(device, Reason.EXPIRED));
  }

  @Test
  @ExpectedToFail(value = "W48", withExceptions = AssertionError.class)
  void aYoungWindowAboutAnOldLineIsComplete() {
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(5).addLine(12));

    assertThat(askWithSwept("tor-0", WHY).missing()).isEmpty();
  }

  private Answer askWithSwept(String device, Question question) {
    return new Diagnoser()
        .why(new SweptHistory(fabric.through(20), device::equals, micros(8)), question);
  }
}
