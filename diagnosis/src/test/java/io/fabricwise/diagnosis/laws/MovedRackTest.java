package io.fabricwise.diagnosis.laws;

import static io.fabricwise.diagnosis.laws.Recording.instant;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.packet.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** C7400. Routes follow a rack that moves, a moment later. Then nothing is on its way any more. */
class MovedRackTest {
  private static Answer why(Step... steps) {
    Story story = new Story(2, Map.of("leaf-1", 0.3, "leaf-3", 0.04), List.of(), List.of(steps));
    Question question = Question.of("1", "2").during(instant(1), instant(30));
    return new Diagnoser().why(new Recording(story, 40).at(40), question);
  }

  @Test
  void aFaultThatTheMoveEndedHasItsCause() {
    Map<String, Object> discard =
        Map.of("on", "leaf-2", "dst", Story.rack(2), "action", "discard", "via", "");

    Answer answer =
        why(
            new Step.Put(10, Tuple.of("pin", Map.of("name", "hole"), discard)),
            new Step.Move(20, 2, "leaf-3"));

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.causes()).map(RootCause::headline).containsExactly("net.conf:1 was added");
  }

  /**
   * The old switch has yet to say that the rack has gone, which casts no doubt on earlier times.
   */
  @Test
  @ExpectedToFail(value = "C8352", withExceptions = AssertionError.class)
  void aWindowThatIsMadeToEndBeforeTheMoveIsComplete() {
    Story story =
        new Story(2, Map.of("leaf-2", 0.3), List.of(), List.of(new Step.Move(20.9, 2, "leaf-3")));
    Answer answer =
        new Diagnoser()
            .why(
                new Recording(story, 40)
                    .at(21.1, (device, _) -> device.equals("leaf-2") ? 20.5 : 21.1),
                Question.of("1", "2").during(instant(1), null));

    assertThat(answer.missing()).isEmpty();
  }

  @Test
  void whatIsLostMeanwhileIsNobodysFault() {
    Answer answer = why(new Step.Move(20, 2, "leaf-3"));

    assertThat(answer.verdict()).isEqualTo(Verdict.UNEXPLAINED);
    assertThat(answer.loss().symptom()).isEqualTo(Outcome.WRONG_RACK);
  }
}
