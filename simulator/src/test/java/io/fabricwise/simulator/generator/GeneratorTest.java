package io.fabricwise.simulator.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.History;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A quick share of {@code fabricwise sim generate}, which replays any seed that fails here. */
class GeneratorTest {
  static Answer why(History history, Question question) {
    return new Diagnoser().why(history, question);
  }

  @Test
  void oneIncidentOfEachKindIsDiagnosedRightly() {
    Survey survey =
        Survey.run(0, Kind.values().length, EnumSet.allOf(Kind.class), GeneratorTest::why);

    assertThat(survey.kinds()).containsOnlyKeys(Kind.values());
    assertThat(survey.misses()).isEmpty();
    assertThat(survey.held()).isTrue();
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource({
    "9000407, a second link failure removes a member that a bug had kept",
    "10002772, a drain removes a member that a bug had kept",
    "9000014, a link failure steers packets away from a missing route",
    "9001136, a switch that drops silently dies just before the question"
  })
  void aLossThatAnUnrelatedChangeEndedIsStillFound(long seed, String story) {
    assertThat(Survey.run(seed, 1, EnumSet.allOf(Kind.class), GeneratorTest::why).misses())
        .as(story)
        .isEmpty();
  }

  @Test
  void aSeedAlwaysGivesTheSameFile() {
    long seed = Kind.MUTATION.ordinal();

    assertThat(Generated.of(seed).timed().text()).isEqualTo(Generated.of(seed).timed().text());
  }
}
