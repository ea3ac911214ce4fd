package io.fabricwise.simulator.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.ForwardingHistory;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.history.WholePast;
import io.fabricwise.simulator.run.VirtualRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every device has got a floor from an export of the day after an incident. */
class AnswersAfterLaterExportsTest {
  @ParameterizedTest
  @ValueSource(longs = {313, 314, 315})
  void theIncidentIsAnsweredAsBefore(long seed) throws IOException {
    Generated incident = Generated.of(seed).timed();
    VirtualRun run = new VirtualRun(incident.scenario());
    run.playUntil(incident.question().at());
    Question question =
        run.question(
            incident.question().src(), incident.question().dst(), incident.question().about());
    // It ends where every device is complete, as the answer's window does.
    question = question.during(GeneratorTest.why(run.history(), question).window());
    Answer before = GeneratorTest.why(run.history(), question);
    assertThat(before.missing()).isEmpty();

    Answer after = GeneratorTest.why(withLaterExport(run.history()), question);

    assertThat(after.missing()).isEmpty();
    assertThat(after.loss()).isEqualTo(before.loss());
    assertThat(after.causes()).isEqualTo(before.causes());
  }

  private static History withLaterExport(MemoryHistory earlier) {
    return new ForwardingHistory<>(earlier) {
      @Override
      public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
        List<Result<T>> results = new ArrayList<>(history.<T>read(reads));
        for (int i = 0; i < reads.size(); i++) {
          if (reads.get(i).stream() == StreamKind.STATE) {
            results.set(i, withFloor(results.get(i)));
          }
        }
        return results;
      }
    };
  }

  private static <T> Result<T> withFloor(Result<T> result) {
    if (result.coverage().lives().isEmpty()) {
      return result;
    }
    long mark = result.coverage().completeThrough();
    WholePast past = new WholePast(0, mark, result.coverage().lives().getLast().lastSeq());
    return new Result<>(
        result.items(),
        result
            .coverage()
            .withFloor(mark + Times.DAY)
            .forgetting(Forgotten.UNLISTED.sparing(List.of(past))));
  }
}
