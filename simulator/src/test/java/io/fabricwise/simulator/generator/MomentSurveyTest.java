package io.fabricwise.simulator.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.History;
import io.fabricwise.simulator.generator.MomentSurvey.Options;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A quick share of {@code fabricwise sim generate}, which replays any moment that fails here. */
class MomentSurveyTest {
  private static final int MOMENTS = 8;

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void causesStayTheSameWhenEverythingTakesAHundredTimesAsLong() {
    Set<Kind> kinds = EnumSet.of(Kind.DELETED_ANNOUNCEMENT, Kind.PINNED_ROUTE, Kind.REPAIRED);

    MomentSurvey survey =
        MomentSurvey.run(0, 3, kinds, new Options(MOMENTS, true, 100), GeneratorTest::why);

    assertThat(survey.wrong()).isEmpty();
    assertThat(survey.stretchedAlike().some()).isPositive();
  }

  @ParameterizedTest(name = "with statements: {0}")
  @Execution(ExecutionMode.CONCURRENT)
  @ValueSource(booleans = {true, false})
  void noAnswerAboutAnIncidentOfAnyKindIsWrong(boolean statements) {
    Set<Kind> all = EnumSet.allOf(Kind.class);
    var options = new Options(MOMENTS / 2, statements, 1);

    MomentSurvey survey =
        MomentSurvey.run(statements ? 0 : 30, all.size(), all, options, GeneratorTest::why);

    assertThat(survey.wrong()).isEmpty();
    assertThat(survey.complete(MomentSurvey.Group.AFTERWARDS_DELAYED).atLeast(0.8)).isTrue();
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void aDiagnosisThatIgnoresTheEndOfTheWindowFailsTheSurvey() {
    MomentSurvey survey =
        MomentSurvey.run(
            0, 1, EnumSet.of(Kind.DISCARD), Options.USUAL, MomentSurveyTest::asIfAskedAboutNow);

    assertThat(survey.held()).isFalse();
    assertThat(survey.wrong()).anyMatch(miss -> miss.detail().startsWith("window: ends at"));
  }

  private static Answer asIfAskedAboutNow(History history, Question question) {
    return GeneratorTest.why(history, question.during(question.since(), null));
  }
}
