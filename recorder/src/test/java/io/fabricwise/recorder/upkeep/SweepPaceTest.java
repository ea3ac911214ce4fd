package io.fabricwise.recorder.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Times;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SweepPaceTest {
  private static final long AGE = 5 * Times.MINUTE;

  /** The costs are the seconds that it takes to mark, and to sweep, one second of changes. */
  @ParameterizedTest
  @CsvSource({"0.1, 0.5", "0.2, 0.5", "0.4, 0.1"})
  void underALoadThatTheNodesCanSweepTheBacklogLevelsOff(double markCost, double sweepCost) {
    SweepPace pace = new SweepPace(AGE, AGE);
    long backlog = 0;
    for (int round = 0; round < 100; round++) {
      long mark = (long) (markCost * (AGE + backlog));
      long took = mark + (long) (sweepCost * backlog);
      backlog = took + pace.restMicros(mark, took);

      assertThat(backlog).as("after round %s", round).isLessThan(2 * AGE);
    }
  }

  @Test
  void aMarkThatIsShortBesideTheAgeGetsAThirdOfTheTime() {
    assertThat(new SweepPace(30 * Times.DAY, 0).restMicros(Times.HOUR, Times.HOUR))
        .isEqualTo(2 * Times.HOUR);
  }
}
