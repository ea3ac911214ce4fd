package io.fabricwise.simulator.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.answer.Answer;
import io.fabricwise.simulator.run.VirtualRun;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.scenario.Span;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class DeadSwitchTest {
  /** Nothing shows what te 2.0 sends the dead switch, so reviving that may end nothing. */
  @Test
  void aVersionThatCameWhileItWasDeadIsTakenOnTrust() throws IOException {
    String scenario =
        """
        duration_s: 10
        fabric: {pod_groups: [{pods: 2, tors_per_pod: 2, planes: [0, 1]}], spines_per_plane: 1}
        incidents:
        - changes:
          - {id: dies, at: 1, kind: switch_down, devices: agg-0-1}
          - {id: deploy, at: 4, kind: app_deploy, app: te, version: '2.0'}
          - {id: drain, at: 6, kind: config, file: drain.conf, line: 11, stmt: {type: drain, device: agg-0-0}}
        """;
    VirtualRun run = new VirtualRun(ScenarioReader.parse("dead", scenario));
    run.playUntil(10);

    Answer answer = GeneratorTest.why(run.history(), run.question(0, 2, new Span(0, 9)));

    assertThat(answer.causes()).hasSize(2);
    assertThat(answer.context().untried()).extracting(Answer.Untried::app).containsExactly("te");
    assertThat(answer.confirmed()).isFalse();
  }
}
