package io.fabricwise.simulator.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.answer.Answer;
import io.fabricwise.simulator.generator.Judge.Grade;
import io.fabricwise.simulator.run.VirtualRun;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Undeclared bugs that changed no record. Each incident has a twin in which the same deploy does no
 * harm. The two record the same and have other causes, so no complete answer is right for both.
 */
class UnseenBugsTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          40000761 | ecmp 1.1    | `, C != "pod-0"`                | ``
          14041461 | te 1.1      | `Via != "discard", "discard"`   | `Via == "discard", "discard"`
          9001000  | topology 1.1 | 'rack:1', via: agg-0-0, rule: rule_1 | 'set:empty', via: agg-0-0, rule: rule_1
          11026371 | ecmp 1.1    | `, T != "tor-7"`                | ``
          13040151 | routing 1.1 | `, T != "tor-4"`                | ``
          16003870 | routing 1.1 | 'rack:15', via: tor-16, during: [3 | 'set:empty', via: tor-16, during: [3
          16008280 | routing 1.3 | 'rack:4', via: agg-1-1, rule: rule_3 | 'set:empty', via: agg-1-1, rule: rule_3
          """)
  void theAnswerIsTheTwinsAndSaysWhichDeployItTrusts(
      long seed, String deploy, String harm, String harmless) throws IOException {
    Generated buggy = Generated.of(seed);
    assertThat(buggy.text()).containsOnlyOnce(harm);
    Scenario twin = ScenarioReader.parse("twin", buggy.text().replace(harm, harmless));
    Question asked = buggy.question();
    VirtualRun run = played(buggy.scenario(), asked);
    VirtualRun twinRun = played(twin, asked);

    assertThat(run.history().devices()).isEqualTo(twinRun.history().devices());
    for (String device : run.history().devices()) {
      assertThat(run.history().export(device)).isEqualTo(twinRun.history().export(device));
    }
    Oracle twinOracle = new Oracle(twin, asked.src(), asked.dst());
    assertThat(twinOracle.find(asked.about()).orElseThrow().cures())
        .isNotEqualTo(buggy.oracle().find(asked.about()).orElseThrow().cures());

    Answer answer = why(run, asked);
    assertThat(answer).isEqualTo(why(twinRun, asked));
    assertThat(new Judge(twin, twinOracle, run.happenings()).rule(asked, answer).grade())
        .isEqualTo(Grade.RIGHT);
    assertThat(answer.context().untried())
        .map(each -> each.app() + " " + each.version())
        .contains(deploy);
    assertThat(answer.confirmed()).isFalse();
  }

  private static VirtualRun played(Scenario scenario, Question asked) throws IOException {
    VirtualRun run = new VirtualRun(scenario);
    run.playUntil(asked.at());
    return run;
  }

  private static Answer why(VirtualRun run, Question asked) {
    return GeneratorTest.why(run.history(), run.question(asked.src(), asked.dst(), asked.about()));
  }
}
