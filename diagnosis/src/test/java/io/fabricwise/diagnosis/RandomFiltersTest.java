package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.FilterHistory.END;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Random edits of filters and routes, judged by brute force. {@code -Dhistories=N} runs more. */
class RandomFiltersTest {
  /** Five overlapping edits, of which {@code context.earlier} misdates one. */
  private static final long SHOWS_W171 = 45;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("histories", 100)).filter(seed -> seed != SHOWS_W171);
  }

  @Test
  @ExpectedToFail(value = "W171", withExceptions = AssertionError.class)
  void soAreThoseAboutManyOverlappingEdits() {
    completeAnswersAreTrue(SHOWS_W171);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void completeAnswersAreTrue(long seed) {
    FilterHistory edits = new FilterHistory(seed);
    History history = edits.fabric.through(END + 10);
    List<String> devices = edits.fabric.history.devices();
    int since = seed % 3 == 0 ? 5 : (int) (5 + 10 * (seed / 3 % 9));
    FilterJudge judge = new FilterJudge(edits, since);

    Answer answer =
        new Diagnoser().why(history, Question.of("0", "2").during(instant(since), instant(END)));
    List<String> faults = new ArrayList<>(judge.faultsOf(answer));
    faults.addAll(
        judge.faultsOfLosses(
            new Diagnoser()
                .lossSearch(history, devices)
                .losses(instant(since), instant(END), 100)));
    for (FilterHistory.Edit edit :
        edits.edits.stream().filter(each -> each.second() > 10).toList()) {
      faults.addAll(
          judge.faultsOfImpact(
              edit,
              new Diagnoser()
                  .lossSearch(history, devices)
                  .impact(edit.id().toString(), instant(since), instant(END), 100)));
    }

    assertThat(faults).as("seed %s, from %s: %s", seed, since, edits).isEmpty();
  }
}
