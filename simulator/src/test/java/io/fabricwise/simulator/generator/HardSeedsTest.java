package io.fabricwise.simulator.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.simulator.generator.Judge.Grade;
import io.fabricwise.simulator.run.VirtualRun;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.scenario.Span;
import java.io.IOException;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rare incidents that random sweeps have found, and that invite a confident wrong answer. */
class HardSeedsTest {
  private static Survey survey(long seed) {
    return Survey.run(seed, 1, EnumSet.allOf(Kind.class), GeneratorTest::why);
  }

  private static Answer why(long seed, int src, int dst, double until) throws IOException {
    VirtualRun run = new VirtualRun(Generated.of(seed).scenario());
    run.playUntil(16);
    return GeneratorTest.why(run.history(), run.question(src, dst, new Span(0, until)));
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource({
    "13004593, a shutdown and a drain are both lifted during the loss",
    "20002567, an undo gives the same route but has moved it through a full table",
    "16009969, a removed route can stand in for one undo of three",
    "10008444, another revision removes one of two faults 4 ms before the other",
    "40007965, a drain ends a pinned route's loss before rerouting can",
    "74001370, a loop returns to a switch whose filter has taken half the packets",
    "79000105, a new line soon leads around a fault of the first state",
    "63000175, a permit is written and removed in the first state",
    "50001017, a repair elsewhere restates what a failure had caused",
    "88001230, a hidden bug began the loss before a second one took its route over",
    "60001393, a dead switch's full table would have refused the route"
  })
  void theAnswerIsRight(long seed, String story) {
    assertThat(survey(seed).misses()).as(story).isEmpty();
  }

  @Test
  void aDeadSwitchWhoseLinkFailsJustBeforeTheRepairIsPossibleBesideTheTwoDrains()
      throws IOException {
    Answer answer = why(13003001, 3, 4, 12);

    assertThat(answer.causes()).extracting("line").containsExactly(618, 626);
    assertThat(answer.possible()).singleElement().isInstanceOf(RootCause.Event.class);
  }

  @Test
  void aBrokenRuleThatKeptNoEntryMayHaveWrittenToADeadSwitch() {
    assertThat(survey(13023501).misses())
        .singleElement()
        .satisfies(miss -> assertThat(miss.grade()).isEqualTo(Grade.INCOMPLETE))
        .satisfies(miss -> assertThat(miss.reason()).contains("app-te", "unrecorded"));
  }

  @Test
  void linesThatAreRemovedTogetherAreOneRepair() throws IOException {
    String together = Generated.of(10008444).text().replace("until: 6.459", "until: 6.463");
    Scenario scenario = ScenarioReader.parse("together", together);
    VirtualRun run = new VirtualRun(scenario);
    run.playUntil(12);

    Answer answer = GeneratorTest.why(run.history(), run.question(5, 1, new Span(0, 12)));

    assertThat(answer.causes()).extracting("line").containsOnly(867, 880);
  }

  @Test
  void aRevivedSwitchKeepsTheDeadMemberThatABugHasLeftIt() throws IOException {
    assertThat(why(61000397, 7, 0, 3.83).causes())
        .singleElement()
        .isInstanceOf(RootCause.Controller.class);
  }

  @Test
  void aSwitchThatDiesJustAfterTheWindowIsNotMissing() throws IOException {
    assertThat(why(61000457, 0, 2, 3.7).missing()).isEmpty();
  }

  @Test
  void aPermitIsNotTooNarrowForPassingARewrittenAddress() throws IOException {
    Answer answer = why(21000064, 13, 1, 2.52);

    assertThat(answer.complete()).isTrue();
    assertThat(answer.causes())
        .singleElement()
        .isInstanceOfSatisfying(
            RootCause.Config.class, line -> assertThat(line.text()).contains("action=deny"));
  }

  @Test
  void aBugThatWasRolledBackIsNotUncoveredByUndoingALaterOne() throws IOException {
    Answer answer = why(7230, 0, 4, 12);

    assertThat(answer.complete()).isTrue();
    assertThat(answer.causes())
        .singleElement()
        .isInstanceOfSatisfying(
            RootCause.Controller.class, deploy -> assertThat(deploy.app()).isEqualTo("qos"));
  }
}
