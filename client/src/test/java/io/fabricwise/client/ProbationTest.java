package io.fabricwise.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProbationTest {
  private final Probation probation = new Probation();

  @Test
  void aNodeOwesCopiesOnlyOnceItIsOvertakenTwiceInARow() {
    probation.onOvertaken(System.nanoTime());
    probation.onOutcome(true);
    probation.onOvertaken(System.nanoTime());
    assertThat(probation.beginTrial()).isFalse();

    probation.onOvertaken(System.nanoTime());

    assertThat(probation.beginTrial()).isTrue();
  }

  @Test
  void onePauseIsOneLapseHoweverManyQuestionsItHolds() {
    long asked = System.nanoTime();
    for (int question = 0; question < 32; question++) {
      probation.onOvertaken(asked);
    }

    assertThat(probation.owed()).isZero();
  }
}
