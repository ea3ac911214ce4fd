package io.fabricwise.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Question.Leeway;
import io.fabricwise.simulator.scenario.Span;
import java.util.Optional;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;

class LateStepsTest {
  private final LateSteps steps = new LateSteps();

  private static Question about(double from, double to) {
    return new Question(
        "cut-off",
        to,
        1,
        2,
        new Span(from, to),
        OptionalDouble.empty(),
        Optional.empty(),
        Leeway.NONE);
  }

  @Test
  void aMissIsPutInDoubtOnlyByAStepThatWasLateInItsWindow() {
    steps.onTaken(5, 5.1);
    steps.onTaken(20, 21.5);
    steps.onTaken(21, 22);

    assertThat(steps.mostSeconds()).isEqualTo(1.5);
    assertThat(LateSteps.doubt(steps.spans(), about(0, 19))).isEmpty();
    assertThat(LateSteps.doubt(steps.spans(), about(15, 21)))
        .get()
        .asString()
        .contains("20.00 s", "22.00 s", "cut-off");
  }
}
