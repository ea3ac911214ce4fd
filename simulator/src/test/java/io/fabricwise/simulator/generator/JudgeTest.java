package io.fabricwise.simulator.generator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.codec.Json;
import io.fabricwise.simulator.generator.Judge.Grade;
import io.fabricwise.simulator.generator.Judge.Ruling;
import io.fabricwise.simulator.run.VirtualRun;
import io.fabricwise.simulator.run.check.CountedShares;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.scenario.Span;
import java.io.IOException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Spoils a right answer in one place at a time, to see the judge notice. */
class JudgeTest {
  private static final Scenario PINNED_AND_CUT_TWICE =
      ScenarioReader.parse(
          "test",
          """
          duration_s: 12
          fabric: {pod_groups: [{pods: 2, tors_per_pod: 1, planes: [0, 1]}], spines_per_plane: [1, 1]}
          incidents:
          - changes:
            - {id: pin, at: 1, kind: config, file: te.conf, line: 1, stmt: {type: route, devices: tor-0, dst: 'rack:1/lo', via: agg-0-0}}
            - {id: first, at: 2, until: 4, kind: link_down, links: [[tor-0, agg-0-0]]}
            - {id: second, at: 6, until: 9, kind: link_down, links: [[tor-0, agg-0-0]]}
            questions: [{at: 12, src: 0, dst: 1, about: [0, 12]}]
          """);

  private static final String HALVES =
      """
          duration_s: 12
          fabric: {pod_groups: [{pods: 2, tors_per_pod: 1, planes: [0, 1]}], spines_per_plane: [1, 1]}
          incidents:
          - changes:
            - {id: low, at: 1, until: 5, kind: config, file: te.conf, line: 1, stmt: {type: route, devices: tor-0, dst: 'rack:1/lo', via: discard}}
            - {id: high, at: 3, kind: config, file: te.conf, line: 2, stmt: {type: route, devices: tor-0, dst: 'rack:1/hi', via: discard}}
            questions: [{at: 12, src: 0, dst: 1, about: [0, 12]}]
          """;

  private static final Scenario HALVES_IN_TURN = ScenarioReader.parse("test", HALVES);

  private static Ruling rule(Consumer<ObjectNode> spoil) throws IOException {
    return rule(PINNED_AND_CUT_TWICE, spoil);
  }

  private static Ruling rule(Scenario scenario, Consumer<ObjectNode> spoil) throws IOException {
    Question asked = scenario.questions().getFirst();
    var run = new VirtualRun(scenario);
    run.playUntil(asked.at());
    ObjectNode answer =
        Json.MAPPER.valueToTree(
            GeneratorTest.why(run.history(), run.question(0, 1, asked.about())));
    spoil.accept(answer);
    return new Judge(scenario, new Oracle(scenario, 0, 1), run.happenings())
        .rule(asked, Json.MAPPER.treeToValue(answer, Answer.class));
  }

  @Test
  void theBeginningOfOtherHeadersLossIsWrong() throws IOException {
    Ruling ruling =
        rule(
            HALVES_IN_TURN,
            answer -> ((ObjectNode) answer.get("loss")).put("began", "2026-06-01T12:00:01Z"));

    assertThat(rule(HALVES_IN_TURN, _ -> {})).isEqualTo(new Ruling(Grade.RIGHT, ""));
    assertThat(ruling.reason()).startsWith("loss: began at 1, not 3");
  }

  /** The other outage ends at second 5, and the counter is this one's alone from second 6. */
  @Test
  void aShareIsATrueCountOfTheStretchInWhichItHadItsCounterAlone() throws IOException {
    var run = new VirtualRun(HALVES_IN_TURN);
    run.playUntil(12);

    Loss loss = GeneratorTest.why(run.history(), run.question(0, 1, new Span(0, 12))).loss();

    double least = loss.shareBounds() == null ? loss.share() : loss.shareBounds().least();
    assertThat(loss.evidence()).isEqualTo(Loss.Evidence.OBSERVED);
    assertThat(
            new CountedShares(run.happenings(), 0, 1)
                .between(new Span(5, 6), new Span(10, 12), drop -> drop.dstHost() >= 128))
        .anyMatch(count -> count.isWithin(least, loss.share()));
  }

  @Test
  void aKilledRecorderExcusesNoMissingBeginning() throws IOException {
    Scenario killed =
        ScenarioReader.parse(
            "test", HALVES + "recorder_faults: [{kind: kill, target: busiest, at: 2, until: 4}]");

    Ruling ruling = rule(killed, answer -> ((ObjectNode) answer.get("loss")).putNull("began"));

    assertThat(ruling.reason()).startsWith("loss: has no beginning");
  }

  @Test
  void theLesserOfTwoSymptomsIsWrongEvenWithItsOwnPlace() throws IOException {
    Scenario both =
        ScenarioReader.parse(
            "test",
            """
            duration_s: 12
            fabric: {pod_groups: [{pods: 2, tors_per_pod: 1, planes: [0, 1]}], spines_per_plane: [1, 1]}
            incidents:
            - changes:
              - {id: wall, at: 2, kind: config, file: acl.conf, line: 1, stmt: {type: acl, devices: agg-0-1, priority: 500, action: deny, src: any, dst: 'rack:1'}}
              - {id: hole, at: 4, kind: config, file: te.conf, line: 1, stmt: {type: route, devices: agg-0-0, dst: 'rack:1/lo', via: discard}}
              questions: [{at: 12, src: 0, dst: 1, about: [0, 12]}]
            """);

    Ruling ruling =
        rule(
            both,
            answer ->
                ((ObjectNode) answer.get("loss"))
                    .put("symptom", "discard")
                    .putArray("at")
                    .add("agg-0-0"));

    assertThat(rule(both, _ -> {})).isEqualTo(new Ruling(Grade.RIGHT, ""));
    assertThat(ruling.reason()).startsWith("loss: symptom is discard, the lesser of");
  }

  @Test
  void theAnswerItselfIsRight() throws IOException {
    assertThat(rule(_ -> {})).isEqualTo(new Ruling(Grade.RIGHT, ""));
  }

  @ParameterizedTest(name = "{2}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /window/until  | "2026-06-01T12:00:08Z"     | window: ends at 8
          /window/since  | "2026-06-01T12:00:01Z"     | window: begins at 1
          /verdict       | "never_worked"             | verdict: never_worked, not cause
          /causes/0/line | 2                          | causes: blames config
          /causes/1/time | "2026-06-01T12:00:02Z"     | causes: blames first
          /relation      | "each_sufficient"          | causes: their relation
          /loss/began    | "2026-06-01T12:00:06.001Z" | loss: began at 6.001, not 6
          /loss/ended    | "2026-06-01T12:00:08.999Z" | loss: ended at 8.999, not 9
          /loss/ended    | null                       | loss: goes on
          /loss/share    | 1                          | loss: share is 1, not 0.5
          /loss/share    | 0.45                       | loss: share is 0.45, where the run lost
          /loss/share    | 0.5                        | loss: share is 0.5, where the run lost
          /loss/at       | ["agg-0-0"]                | loss: is at [agg-0-0]
          /loss/symptom  | "no_route"                 | loss: symptom is no_route
          /trigger       | null                       | trigger: none is named
          /trigger/time  | "2026-06-01T12:00:02Z"     | trigger: the change made at 2
          /context/repair | null                      | repair: none is named
          /context/repair/applied | false             | repair: applied is false
          """)
  void oneWrongFieldMakesItWrong(String field, String value, String reason) throws IOException {
    JsonPointer pointer = JsonPointer.compile(field);
    JsonNode wrong = Json.parse(value);

    Ruling ruling =
        rule(
            answer ->
                ((ObjectNode) answer.at(pointer.head()))
                    .set(pointer.last().getMatchingProperty(), wrong));

    assertThat(ruling.grade()).isEqualTo(Grade.WRONG);
    assertThat(ruling.reason()).startsWith(reason);
  }

  @Test
  void aCompleteAnswerWithAPossibleCauseIsWrong() throws IOException {
    Ruling ruling =
        rule(
            answer ->
                answer.put("confirmed", false).putArray("possible").add(answer.at("/causes/0")));

    assertThat(ruling.reason()).startsWith("possible: ");
  }

  @Test
  void aPredictedShareMustBeExact() throws IOException {
    Ruling ruling =
        rule(
            answer ->
                ((ObjectNode) answer.get("loss")).put("evidence", "predicted").put("share", 0.45));

    assertThat(ruling.reason()).startsWith("loss: share is 0.45, not 0.5");
  }

  @Test
  void anAnswerThatNamesOnlyOneOfTwoJointCausesIsWrong() throws IOException {
    Ruling ruling =
        rule(answer -> ((ArrayNode) answer.put("relation", "single").get("causes")).remove(0));

    assertThat(ruling.grade()).isEqualTo(Grade.WRONG);
    assertThat(ruling.reason()).startsWith("causes: does not name");
  }
}
