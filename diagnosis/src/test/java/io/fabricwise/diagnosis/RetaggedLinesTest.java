package io.fabricwise.diagnosis;

import static io.fabricwise.model.answer.CauseRelation.SINGLE;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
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

  private static Tuple filter(String name, String action, int ticket) {
    return Tuple.of("filter", Map.of("name", name), Map.of("action", action, "ticket", ticket));
  }

  @Test
  void theFaultyEditBeneathThemIsStillTheCause() {
    app.put(1, filter("a", "log", 1));
    app.put(2, filter("a", "log", 2));
    RecordId fault = app.put(10, filter("a", "deny", 2));
    for (int ticket = 3; ticket < 9; ticket++) {
      app.put(10 + ticket, filter("a", "deny", ticket));
    }

    assertConfirmed(why(), SINGLE, fault);
  }

  /** The line's first tuple shows nothing but tickets. */
  @Test
  void alsoIfItShowsOnlyInTheLinesSecondTuple() {
    app.putAll(1, filter("a", "log", 1), filter("b", "log", 1));
    app.putAll(2, filter("a", "log", 2), filter("b", "log", 2));
    RecordId fault = app.putAll(10, filter("a", "log", 3), filter("b", "deny", 3));
    for (int ticket = 4; ticket < 9; ticket++) {
      app.putAll(10 + ticket, filter("a", "log", ticket), filter("b", "deny", ticket));
    }

    assertConfirmed(why(), SINGLE, fault);
  }
}
