package io.fabricwise.simulator.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.ForwardingHistory;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.simulator.run.VirtualRun;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.scenario.Span;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

  /**
   * A switch that wrote on past its last mark is swept past it, but keeps each key's last version.
   */
  @Test
  void oneThatWasSweptPastItsLastMarkIsStillRevived() throws IOException {
    String scenario =
        """
        duration_s: 30
        fabric: {pod_groups: [{pods: 2, tors_per_pod: 2, planes: [0, 1]}], spines_per_plane: 1}
        incidents:
        - changes:
          - {id: dies, at: 1, kind: switch_down, devices: agg-0-1}
          - {id: drain, at: 20, kind: config, file: drain.conf, line: 11, stmt: {type: drain, device: agg-0-0}}
        """;
    VirtualRun run = new VirtualRun(ScenarioReader.parse("dead", scenario));
    run.playUntil(30);
    History swept =
        new ForwardingHistory<History>(run.history()) {
          @Override
          public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
            List<Result<T>> results = new ArrayList<>(history.<T>read(reads));
            for (int i = 0; i < reads.size(); i++) {
              Result<T> all = results.get(i);
              if (reads.get(i).device().equals("agg-0-1")) {
                results.set(
                    i, new Result<>(all.items(), all.coverage().withFloor(run.clock().time(6))));
              }
            }
            return results;
          }
        };
    Question question = run.question(0, 2, new Span(15, 29));
    Answer before = GeneratorTest.why(run.history(), question);

    Answer answer = GeneratorTest.why(swept, question);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.causes()).hasSize(2).isEqualTo(before.causes());
  }
}
