package io.fabricwise.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.simulator.generator.Generated;
import io.fabricwise.simulator.generator.Judge;
import io.fabricwise.simulator.generator.Judge.Grade;
import io.fabricwise.simulator.generator.Kind;
import io.fabricwise.simulator.generator.Survey;
import io.fabricwise.simulator.run.VirtualRun;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Generated incidents that the search for causes once got wrong. */
class HardCausesTest {
  @ParameterizedTest(name = "{1}")
  @CsvSource({
    "7000311, a failure hides the key that an undeclared bug would omit",
    "11011701, the bug shows only on other racks of the pod",
    "11002161, the bug came while the only switch on the path was dead",
    "11025201, without the failure a sound rule derives what the broken one omits",
    "11009200, an undeclared bug wins the key that a declared one derives",
    "11014093, a lifted shutdown had only kept another route in a full table",
    "13018191, the bug shows only on switches that the pair does not cross",
    "15002560, two undeclared bugs take one key in turn",
    "15003773, another app with bugs of its own is deployed meanwhile",
    "16005070, a declared bug takes a key from an undeclared one of the same app",
    "9001791, the bug hurts for less time than an app has to act",
    "7001503, a second failure would have moved the route in a full table too",
    "11009473, two overlapping failures move the route only once",
    "11002243, the table fills during a failure and refuses the route at its repair"
  })
  void isAnsweredRightly(long seed, String story) {
    assertThat(misses(seed)).as(story).isEmpty();
  }

  @ParameterizedTest(name = "{2}")
  @CsvSource({
    "13040271, app-routing, a broken rule would derive the tuple and others besides",
    "14041251, app-ecmp, an undo gives new inputs to a rule that adds entries",
    "10010290, app-routing, a dormant bug may be either of two versions",
    "16007200, app-routing, a later bug made the same tuple for the other racks of the pod",
    "17014941, app-ecmp, the rule has had nothing to do since the deploy",
    "17024590, app-ecmp, a later bug gave the other racks of the pod another value",
    "9001821, app-routing, the real rule may ask for a wider absence",
    "11020311, app-mitigation, a broken rule adds entries and the switch was dead"
  })
  void namesTheAppWhoseRealRuleDecides(long seed, String app, String story) {
    assertThat(misses(seed))
        .as(story)
        .singleElement()
        .satisfies(miss -> assertThat(miss.grade()).isEqualTo(Grade.INCOMPLETE))
        .extracting(Survey.Outcome::reason)
        .isEqualTo("missing [{\"device\":\"%s\",\"reason\":\"unrecorded\"}]".formatted(app));
  }

  /** A link fails 4.7 s before the question, so only a later one knows that it is no transient. */
  @Test
  void aSoundRuleDerivesTheVeryKeyThatTheBrokenOneOmits() throws IOException {
    Generated incident = Generated.of(13038981);
    var asked = incident.question();
    VirtualRun run = new VirtualRun(incident.scenario());
    run.playUntil(asked.at() + 5);

    Answer answer =
        new Diagnoser().why(run.history(), run.question(asked.src(), asked.dst(), asked.about()));

    assertThat(
            new Judge(incident.scenario(), incident.oracle(), run.happenings())
                .rule(asked, answer)
                .grade())
        .isEqualTo(Grade.RIGHT);
  }

  private static List<Survey.Outcome> misses(long seed) {
    return Survey.run(seed, 1, EnumSet.allOf(Kind.class), new Diagnoser()::why).misses();
  }
}
