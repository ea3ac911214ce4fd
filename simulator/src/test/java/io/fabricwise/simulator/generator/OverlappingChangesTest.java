package io.fabricwise.simulator.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.answer.Answer;
import io.fabricwise.simulator.generator.MomentSurvey.Options;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Moments at which one change had overtaken the repair of another. */
@Timeout(400)
class OverlappingChangesTest {
  @Test
  void theFlapsOfALineDoNotDisplaceWhatFilledTheTable() {
    assertThat(answers(27_030_084, 6.245333)).hasSize(2).allMatch(Answer::complete);
  }

  private static List<Answer> answers(long seed, double moment) {
    var inspection = new Inspection(seed, moment, new Options(20, true, 1), GeneratorTest::why);
    assertThat(inspection.held())
        .as(() -> String.join("\n", inspection.text(_ -> List.of())))
        .isTrue();
    return inspection.answers();
  }
}
