package io.fabricwise.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProbationTest {
  private final Probation probation = new Probation();

  @Test
  void aNodeOwesCopiesOnlyOnceItIsOvertakenTwiceInARow() {
    probation.onOvertaken();
    probation.onOutcome(true);
    probation.onOvertaken();
    assertThat(probation.beginTrial()).isFalse();

    probation.onOvertaken();

    assertThat(probation.beginTrial()).isTrue();
  }
}
