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
  @ExpectedToFail(value = "W410", withExceptions = AssertionError.class)
  void aBugThatIsOnItsWayMayDefeatTheUndoOfAFailure() {
    oneIsMended(at(93_100_010, 18.701));
  }

  @Test
  @ExpectedToFail(value = "W411", withExceptions = AssertionError.class)
  void aChangeBesideAnUndeclaredBugIsNotBlamed() {
    oneIsMended(at(133_000_041, 81.5225));
  }

  @Test
  @ExpectedToFail(value = "W831", withExceptions = AssertionError.class)
  void freshIncidentsAreAnsweredRightly() {
    oneIsMended(at(61_800_202, 4.2965));
  }

  @Test
  @ExpectedToFail(value = "K6", withExceptions = AssertionError.class)
  void theJudgeAndTheAnswerAgree() {
    oneIsMended(at(93_100_089, 77.8955), at(93_100_091, 14.8125));
  }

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
