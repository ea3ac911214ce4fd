package io.fabricwise.simulator.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.simulator.generator.MomentSurvey.Options;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Moments at which an answer is still wrong. One that is mended moves to HardMomentsTest. */
@Timeout(400)
class WrongMomentsTest {
  @Test
  @ExpectedToFail(value = "K7", withExceptions = AssertionError.class)
  void noAnswerIsWrongForLackOfStatements() {
    oneIsMended(withoutStatements(71_000_034, 7.2895), withoutStatements(71_000_052, 11.507745));
  }

  private static void oneIsMended(Inspection... moments) {
    assertThat(moments).anyMatch(Inspection::held);
  }

  private static Inspection at(long seed, double moment) {
    return new Inspection(seed, moment, Options.USUAL, GeneratorTest::why);
  }

  private static Inspection withoutStatements(long seed, double moment) {
    return new Inspection(seed, moment, new Options(20, false, 1), GeneratorTest::why);
  }
}
