package io.fabricwise.simulator.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.answer.Answer;
import io.fabricwise.simulator.generator.MomentSurvey.Options;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Generated incidents in which one fault's loss joins or takes over from another's. */
@Timeout(120)
class OverlappingLossesTest {
  @ParameterizedTest(name = "{2}")
  @CsvSource({
    "27030222, 14.4445, a second neighbour dies",
    "27030460, 36, a loop moves to other switches"
  })
  void aShareIsCountedAnewWhenOtherWaysFeedItsCounter(long seed, double moment, String story) {
    assertThat(judged(seed, moment).getLast().complete()).as(story).isTrue();
  }

  @Test
  void butNotWhenTheSameShareTakesOtherWaysToIt() {
    assertThat(judged(27040110, 4.565655).getLast().loss().share()).isEqualTo(139 / 300.0);
  }

  @Test
  void aCauseIsNotTakenForTheTriggerIfAnOlderChangeArrivedAfterIt() {
    assertThat(judged(27030050, 11.331)).hasSize(2);
  }

  private static List<Answer> judged(long seed, double moment) {
    var inspection = new Inspection(seed, moment, new Options(20, true, 1), GeneratorTest::why);
    assertThat(inspection.held())
        .as(() -> String.join("\n", inspection.text(_ -> List.of())))
        .isTrue();
    return inspection.answers();
  }
}
