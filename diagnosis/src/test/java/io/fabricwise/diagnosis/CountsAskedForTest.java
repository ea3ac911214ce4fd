package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.ForwardingHistory;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A switch on the way is asked for its counts only from when its tables lose packets. */
class CountsAskedForTest extends FilterCase {
  private static final String LOSING = "agg-0-0";

  /** In the seconds from 30 that are closed at 50. */
  private static final long DROPPED = 19 * 500;

  private final List<Read<?>> reads = new ArrayList<>();

  private Answer ask() {
    History noting =
        new ForwardingHistory<History>(fabric.through(60)) {
          @Override
          public <T> List<Result<T>> read(List<? extends Read<? extends T>> some) {
            reads.addAll(some);
            return history.read(some);
          }
        };
    return new Diagnoser().why(noting, Question.of("0", "2").during(instant(5), instant(50)));
  }

  @Test
  void whileTheOthersAddUpItsEarlierCountsAreNotRead() {
    drop(LOSING, 1, 30, 0);
    shut(30, LOSING, 0);
    drop(LOSING, 30, 55, 500);

    assertThat(ask().context().traffic().dropped()).isEqualTo(DROPPED);
    assertThat(reads)
        .filteredOn(read -> read instanceof Read.Traffic && read.device().equals(LOSING))
        .isNotEmpty()
        .allMatch(read -> read.since() > micros(25));
  }

  @Test
  void dropsFromBeforeItsTablesLoseAnyAreStillCounted() {
    drop(LOSING, 1, 10, 0);
    // Too few to be a loss of their own, for which every switch would be asked.
    drop(LOSING, 10, 11, 1);
    drop(LOSING, 11, 30, 0);
    shut(30, LOSING, 0);
    drop(LOSING, 30, 55, 500);

    assertThat(ask().context().traffic().dropped()).isEqualTo(DROPPED + 1);
  }
}
