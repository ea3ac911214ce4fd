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
    var moment = new Inspection(71_000_034, 7.2895, new Options(20, false, 1), GeneratorTest::why);

    assertThat(moment.answers()).hasSize(2);
    assertThat(moment.held()).isTrue();
  }
}
