package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.ForwardingHistory;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A line gets one new ticket after another. */
class RetaggedLinesTest extends CauseCase {
  private static final String RULES =
      """
      relation filter(name: text | action: text, ticket: int).
      place: acl(@"tor-2", "block", 500, 0.0.0.0/0, 10.0.2.0/24, 0, "deny") :-
          filter(@"config", _, "deny", _).
      """;

  private final RuleApp app = new RuleApp(fabric, RULES);

  private RecordId write(double second, String name, String action, int ticket) {
    return app.put(
        second,
        Tuple.of("filter", Map.of("name", name), Map.of("action", action, "ticket", ticket)));
  }

  @Test
  void theFaultyEditBeneathThemIsStillTheCause() {
    write(1, "a", "log", 1);
    write(2, "a", "log", 2);
    RecordId fault = write(10, "a", "deny", 2);
    for (int ticket = 3; ticket < 9; ticket++) {
      write(10 + ticket, "a", "deny", ticket);
    }

    assertConfirmed(why(), SINGLE, fault);
  }

  @Test
  void thoseOfAHarmlessLineCostNoLookups() {
    assertThat(new RetaggedLinesTest().lookupsAfter(30)).isEqualTo(lookupsAfter(3));
  }

  private int lookupsAfter(int tickets) {
    for (int ticket = 0; ticket < tickets; ticket++) {
      write(1 + ticket * 0.1, "harmless", "log", ticket);
      // Else the line's own versions would be each other's neighbours.
      fabric.addLine(1_000 + ticket);
    }
    RecordId fault = write(10, "a", "deny", 1);
    int[] lookups = {0};
    History counted =
        new ForwardingHistory<History>(fabric.through(110)) {
          @Override
          public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
            return history.read(reads);
          }

          @Override
          public Map<RecordId, Lookup<StateRecord>> records(Collection<RecordId> ids) {
            lookups[0] += ids.size();
            return history.records(ids);
          }
        };
    Question question = Question.of("0", "2").during(instant(0), instant(100));
    assertConfirmed(new Diagnoser().why(counted, question), SINGLE, fault);
    return lookups[0];
  }
}
