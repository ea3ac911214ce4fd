package io.fabricwise.simulator.run.plan;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.simulator.run.plan.ExtraIncidents.Extra;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.ScenarioReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class PlanTest {
  private static final Scenario SMALL = ScenarioReader.read(Path.of("../scenarios/small.yaml"));

  @Test
  void theSeedDecidesEverything() {
    assertThat(Plan.of(SMALL).questions()).isEqualTo(Plan.of(SMALL).questions());
    assertThat(Plan.of(SMALL).scenario()).isEqualTo(Plan.of(SMALL).scenario());
  }

  @Test
  void pairsThatAnIncidentTouchesAreNotHealthy() {
    Plan plan = Plan.of(SMALL);
    var footprints = new Footprints(SMALL, plan.fabric());

    assertThat(SMALL.questions()).noneMatch(asked -> footprints.healthy(asked.src(), asked.dst()));
    assertThat(footprints.healthy(25, 50)).as("a source outside the denied pod").isTrue();
    assertThat(plan.extras())
        .hasSize(4)
        .allMatch(extra -> footprints.healthy(extra.src(), extra.dst()));
  }

  @Test
  void aStormDrawsEvenlyFromAllThatItsIncidentHitsAndRepeatsOnlyWhenTheyRunOut() {
    Plan plan = Plan.of(ScenarioReader.read(Path.of("../scenarios/oncall.yaml")));
    Function<String, List<Question>> storm =
        id ->
            plan.questions().stream()
                .filter(
                    asking ->
                        asking.origin() == Asking.Origin.LOAD && asking.changes().contains(id))
                .map(Asking::question)
                .toList();

    List<Question> wall = storm.apply("wall");
    assertThat(wall).hasSize(500).extracting(Question::src, Question::dst).doesNotHaveDuplicates();
    assertThat(wall.stream().map(Question::dst).distinct().count()).isBetween(40L, 48L);
    assertThat(wall.stream().map(Question::src).distinct().count()).isGreaterThan(450);
    assertThat(storm.apply("sink").stream().collect(groupingBy(Question::src, counting())).values())
        .hasSize(48)
        .containsOnly(2L, 3L);
    assertThat(
            plan.questions().stream().filter(asking -> !asking.givesWindow()).count()
                / (double) plan.questions().size())
        .isBetween(0.68, 0.72);
  }

  @Test
  void oneQuestionInTwentyOfTheMarginIsLongAndOnlyWhatIsTooOldMayBeExpired() {
    Scenario margin = ScenarioReader.read(Path.of("../scenarios/margin.yaml"));
    Plan plan = Plan.of(margin);
    List<Asking> all = plan.questions();
    List<Asking> longOnes =
        all.stream()
            .filter(asking -> asking.question().about().from() == -margin.historySeconds())
            .toList();

    assertThat(longOnes.size() / (double) all.size()).isBetween(0.045, 0.055);
    assertThat(longOnes).allMatch(Asking::givesWindow);
    Map<String, Double> began =
        plan.scenario().changes().stream().collect(toMap(Change::id, Change::at));
    assertThat(all)
        .filteredOn(asking -> asking.question().leeway().allowExpired())
        .isNotEmpty()
        .allMatch(asking -> asking.question().about().seconds() > 360)
        .allMatch(
            asking ->
                asking.changes().stream()
                    .allMatch(id -> asking.question().at() - began.get(id) > 345));
  }

  @Test
  void aStormAsksAboutDifferentPairsThatCrossTheFaultySpine() {
    Plan plan = Plan.of(ScenarioReader.read(Path.of("../scenarios/tallgrass.yaml")));
    List<Question> storm =
        plan.questions().stream()
            .map(Asking::question)
            .filter(
                asked ->
                    asked.at() >= 130 && asked.truth().orElseThrow().causes().contains("deploy"))
            .toList();

    assertThat(storm)
        .hasSize(500)
        .allMatch(asked -> asked.dst() == 2604 && plan.fabric().pod(asked.src()) != 54);
    assertThat(storm).extracting(Question::src).doesNotHaveDuplicates();
    assertThat(plan.extras()).hasSize(200).extracting(Extra::dst).doesNotHaveDuplicates();
    assertThat(plan.questions().size()).isBetween(14_000, 15_000);
  }
}
