package io.fabricwise.simulator.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.simulator.generator.MomentSurvey.Options;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Hard moments of networks whose controllers make no statements. */
@Timeout(400)
class UnstatedMomentsTest {
  @Test
  void aSlowWithdrawalThatALaterOneOvertookMayStillCome() {
    assertIsNotWrong(71_000_034, 7.2895);
  }

  @Test
  void aSwitchWhoseReturnIsOnItsWayIsNotCleared() {
    assertIsNotWrong(71_000_052, 8.3665);
  }

  private static void assertIsNotWrong(long seed, double moment) {
    var inspection = new Inspection(seed, moment, new Options(20, false, 1), GeneratorTest::why);

    assertThat(inspection.answers()).hasSize(2);
    assertThat(inspection.held()).isTrue();
  }
}
