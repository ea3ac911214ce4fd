package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.Reason;
import org.junit.jupiter.api.Test;

/** One app's entry denies the pair. Another app could write such entries, and has been swept. */
class AwaitedAncestorTest extends CauseCase {
  private Answer whyWithADenyFrom(RecordId cause) {
    fabric.at(10).derive("tor-2", deny(rack(2), 0), cause);
    return new Diagnoser()
        .why(
            new SweptHistory(fabric.through(20), "app"::equals, micros(5)),
            Question.of("0", "2").during(instant(9), instant(15)));
  }

  /** C5802. */
  @Test
  void aSweptAppIsNotNamedWhileTheEntrysCauseIsInFlight() {
    var _ = new RuleApp(fabric, BLOCKING);

    Answer answer = whyWithADenyFrom(new RecordId("other", 1, 4));

    assertThat(answer.causes()).isEmpty();
    assertThat(answer.missing()).containsExactly(new Missing("other", Reason.IN_FLIGHT));
  }
}
