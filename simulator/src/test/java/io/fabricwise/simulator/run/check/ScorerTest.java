package io.fabricwise.simulator.run.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.simulator.control.Arrival;
import io.fabricwise.simulator.control.Blame;
import io.fabricwise.simulator.run.check.Score.Grade;
import io.fabricwise.simulator.run.plan.Plan;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.traffic.TrueCounts.Drop;
import io.fabricwise.simulator.traffic.TrueCounts.Interval;
import io.fabricwise.simulator.traffic.TrueCounts.Lost;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScorerTest {
  private static final Map<String, List<Blame>> BLAME =
      Map.of(
          "pin", List.of(new Blame.Line("te.conf", 58, false)),
          "cut", List.of(new Blame.Event("link_down", List.of("agg-0-0", "tor-1"), "")),
          "bug", List.of(new Blame.Deploy("te", "1.1", "paths")));
  private static final String TRUTH =
      "verdict: cause, symptom: dead_next_hop, relation: joint, loss: 0.5, ended: 5, causes: [pin, cut], context: [bug]";
  private static final String CUT =
      "{'kind': 'event', 'event': 'link_down', 'devices': ['tor-1', 'agg-0-0']}";
  private static final String RIGHT =
      """
      {'verdict': 'cause', 'complete': true, 'missing': [], 'relation': 'joint', 'window': {'until': 'T9'},
       'loss': {'symptom': 'dead_next_hop', 'at': ['tor-1'], 'share': 0.5, 'ended': 'T5'},
       'causes': [{'kind': 'config', 'file': 'te.conf', 'line': 58, 'change': 'added'}, %s]}
      """
          .formatted(CUT);
  private static final String INCOMPLETE =
      "{'verdict': 'unknown', 'complete': false, 'missing': [{'device': 'app-te-1', 'reason': 'expired'}]}";

  /**
   * Every step is on time. From second 2 to 5, the pair loses 40, 42 and 44 of 100 packets, and 30
   * more silently.
   */
  private static final class Run implements Happenings {
    @Override
    public List<Blame> blame(String changeId) {
      return BLAME.get(changeId);
    }

    @Override
    public List<Arrival> arrivals(String changeId) {
      int at = changeId.equals("pin") ? 1 : 2;
      return List.of(
          new Arrival(
              Arrival.Part.MAKING, at, time(at), CompletableFuture.completedFuture(time(at))));
    }

    @Override
    public List<Interval> counts(int src, int dst) {
      var silent = new Drop(Outcome.SILENT, "tor-1", false, 1, 443);
      var drop = new Drop(Outcome.DEAD_NEXT_HOP, "tor-1", false, 1, 443);
      return IntStream.range(0, 9)
          .mapToObj(
              at ->
                  new Interval(
                      time(at),
                      time(at + 1),
                      100,
                      at < 2 || at >= 5
                          ? List.of()
                          : List.of(new Lost(drop, 36 + 2L * at), new Lost(silent, 30))))
          .toList();
    }

    @Override
    public long time(double seconds) {
      return Math.round(seconds * 1e6);
    }

    @Override
    public double seconds(long time) {
      return time / 1e6;
    }
  }

  private static JsonNode json(String text) {
    return Json.parse(text.replace('\'', '"'));
  }

  private static Grade grade(String truth, String answer) {
    Scenario scenario =
        ScenarioReader.parse(
            "test.yaml",
            """
            fabric: {pod_groups: [{pods: 2, tors_per_pod: 2, planes: [0]}], spines_per_plane: 1}
            incidents:
            - changes:
              - {id: pin, at: 1, until: 7, kind: config, file: te.conf, line: 58, stmt: {type: route, devices: tor-1, dst: 2, via: agg-0-0}}
              - {id: cut, at: 2, until: 5, kind: link_down, links: [tor-1, agg-0-0]}
              - {id: bug, at: 2, kind: app_deploy, app: te, version: 1.1}
              - {id: gray, at: 2, until: 5, kind: silent_drop, device: tor-1, src: 1, dst: 2, share: 0.25}
              questions: [{at: 9, src: 1, dst: 2, about: [0, 9], truth: {%s}}]
            """
                .formatted(truth));
    Question question = scenario.questions().getFirst();
    var run = new Run();
    return new Scorer(scenario, run, new Truths(Plan.of(scenario), run))
        .score(question, question.leeway(), json(answer))
        .grade();
  }

  @Test
  void theTruthIsRightWithOrWithoutItsContext() {
    String context = ", {'kind': 'controller', 'app': 'te', 'version': '1.1', 'rule': 'paths'}";

    assertThat(grade(TRUTH, RIGHT)).isEqualTo(Grade.RIGHT);
    assertThat(grade(TRUTH, RIGHT.replace(CUT, CUT + context))).isEqualTo(Grade.RIGHT);
    assertThat(grade(TRUTH, RIGHT.replace(CUT, CUT + context.replace("paths", "other"))))
        .isEqualTo(Grade.WRONG);
    assertThat(grade(TRUTH, RIGHT.replace(", " + CUT, ""))).isEqualTo(Grade.WRONG);
  }

  @Test
  void aFurtherCauseDoesNotExcuseCallingSufficientCausesJoint() {
    String truth = TRUTH.replace("joint", "each_sufficient");
    String answer =
        RIGHT.replace(
            CUT, CUT + ", {'kind': 'controller', 'app': 'te', 'version': '1.1', 'rule': 'paths'}");

    assertThat(grade(truth, answer)).isEqualTo(Grade.WRONG);
    assertThat(grade(truth, answer.replace("joint", "each_sufficient"))).isEqualTo(Grade.RIGHT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          "'cause'" | "'never_worked'"
          joint | each_sufficient
          dead_next_hop | no_route
          58 | 59
          added | removed
          agg-0-0 | agg-0-1
          0.5 | 1.0
          0.5 | 0.4
          0.5 | null
          "'T5'" | null
          """)
  void anyOneDepartureIsWrong(String right, String wrong) {
    assertThat(grade(TRUTH, RIGHT.replace(right, wrong))).isEqualTo(Grade.WRONG);
  }

  @Test
  void aLossThatGoesOnMustNotBeCalledOver() {
    assertThat(grade(TRUTH.replace("ended: 5", "ended: null"), RIGHT)).isEqualTo(Grade.WRONG);
  }

  @Test
  void silentLossMustBePlaced() {
    String answer =
        "{'verdict': 'unexplained', 'complete': true, 'loss': {'at': ['tor-1', 'agg-0-0']}}";

    assertThat(grade("verdict: unexplained, where: [agg-0-0]", answer)).isEqualTo(Grade.RIGHT);
    assertThat(grade("verdict: unexplained, where: [agg-1-0]", answer)).isEqualTo(Grade.WRONG);
  }

  @Test
  void aSilentShareMayBeOffByNoMoreThanTheRunsOwnCounts() {
    String answer =
        "{'verdict': 'unexplained', 'complete': true, 'loss': {'share': %s, 'evidence': 'observed'}}";

    assertThat(grade("verdict: unexplained, loss: 0.25", answer.formatted(0.3)))
        .isEqualTo(Grade.RIGHT);
    assertThat(grade("verdict: unexplained, loss: 0.25", answer.formatted(0.5)))
        .isEqualTo(Grade.WRONG);
    assertThat(grade("verdict: unexplained, loss: 0.25", answer.formatted(0.2)))
        .isEqualTo(Grade.WRONG);
    assertThat(grade("verdict: unexplained, loss: 1", answer.formatted(0.94)))
        .isEqualTo(Grade.WRONG);
  }

  @ParameterizedTest
  @CsvSource({
    "0.42, observed, RIGHT",
    "0.42, predicted, WRONG",
    "0.425, observed, WRONG",
    "0.58, observed, WRONG"
  })
  void aShareThatIsNotTheScenariosMustBeTheRunsOwn(String share, String evidence, Grade grade) {
    assertThat(grade(TRUTH, RIGHT.replace("0.5", share + ", 'evidence': '" + evidence + "'")))
        .isEqualTo(grade);
  }

  @Test
  void anIncompleteAnswerNeedsItsExcuse() {
    assertThat(grade(TRUTH, INCOMPLETE)).isEqualTo(Grade.INCOMPLETE);
    assertThat(grade("allow_incomplete: [tor-1]", INCOMPLETE)).isEqualTo(Grade.INCOMPLETE);
    assertThat(grade("allow_incomplete: [app-te]", INCOMPLETE)).isEqualTo(Grade.RIGHT);
    assertThat(grade("allow_expired: true", INCOMPLETE)).isEqualTo(Grade.RIGHT);
    assertThat(grade("require_incomplete: [app-te]", INCOMPLETE)).isEqualTo(Grade.RIGHT);
    assertThat(grade("require_incomplete: [app-te, tor-1]", INCOMPLETE))
        .isEqualTo(Grade.INCOMPLETE);
    assertThat(grade(TRUTH + ", require_incomplete: [app-te]", RIGHT)).isEqualTo(Grade.WRONG);
  }

  @Test
  void aProofWithAHoleMustNameItsDevice() {
    String proof =
        "{'complete': %s, 'missing': [%s], 'vertices': [{'id': 'tor-1/1/2', 'causes': ['app-te/1/9']}]}";

    assertThat(Proofs.hole(json(proof.formatted(true, ""))))
        .get()
        .asString()
        .contains("app-te/1/9");
    assertThat(Proofs.hole(json(proof.formatted(false, "{'device': 'config'}")))).isPresent();
    assertThat(Proofs.hole(json(proof.formatted(false, "{'device': 'app-te'}")))).isEmpty();
  }
}
