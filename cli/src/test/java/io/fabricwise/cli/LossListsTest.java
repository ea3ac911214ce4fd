package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.answer.LossList;
import io.fabricwise.simulator.generator.Judge.Grade;
import io.fabricwise.simulator.generator.Kind;
import io.fabricwise.simulator.generator.Survey;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A quick share of {@code fabricwise sim generate --lists}. */
class LossListsTest {
  @Test
  void theListsHoldExactlyThePairsOfTheTruth() {
    Set<Kind> kinds =
        EnumSet.of(
            Kind.PINNED_ROUTE,
            Kind.OMITS_ROUTE,
            Kind.OLD_CAUSE,
            Kind.FLAPPING,
            Kind.SILENT_LOSS,
            Kind.HEALTHY);

    assertThat(Survey.ofLists(0, kinds.size(), kinds, GenerateCommand::list).misses()).isEmpty();
  }

  @Test
  void aListThatLacksAPairIsWrong() {
    Survey survey =
        Survey.ofLists(
            0,
            1,
            EnumSet.of(Kind.DISCARD),
            (history, question, changes) ->
                GenerateCommand.list(history, question, changes).stream()
                    .map(LossListsTest::withoutItsWorstPair)
                    .toList());

    assertThat(survey.total()).containsEntry(Grade.WRONG, 1);
    assertThat(survey.misses().getFirst().reason())
        .contains("losses lacks", "impact of [c1] lacks");
  }

  private static LossList withoutItsWorstPair(LossList list) {
    return new LossList(
        list.missing(),
        list.window(),
        false,
        list.idleIncluded(),
        list.pairs().stream().skip(1).toList());
  }
}
