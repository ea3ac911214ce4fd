package io.fabricwise.diagnosis;

import static io.fabricwise.model.answer.CauseRelation.EACH_SUFFICIENT;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The least action among the lines is kept, and the destination applies it to the pair. */
class KeepRuleTest extends CauseCase {
  private final RuleApp app =
      new RuleApp(
          fabric,
          """
          relation policy(name: text | action: text).
          relation learned(rack: int | action: text).
          keep learn: learned(@"app", 2, A) :- policy(@"config", _, A).
          place: acl(@"tor-2", "p", 500, 0.0.0.0/0, 10.0.2.0/24, 0, A) :- learned(@"app", 2, A).
          """);

  private static Tuple policy(String name, String action) {
    return Tuple.of("policy", Map.of("name", name), Map.of("action", action));
  }

  @Test
  void aSecondLineThatTheFirstHidesIsNamed() {
    app.put(1, policy("own", "permit"));
    RecordId first = app.put(10, policy("x", "deny"));
    RecordId second = app.put(20, policy("y", "deny"));

    assertConfirmed(why(), EACH_SUFFICIENT, first, second);
  }

  @Test
  void aLineThatCameAndWentIsNotBlamedForWhatAnotherHolds() {
    app.put(1, policy("own", "permit"));
    RecordId edit = app.put(10, policy("own", "deny"));
    app.put(20, policy("a", "deny"));
    app.remove(30, policy("a", "deny"));

    assertConfirmed(why(), SINGLE, edit);
  }

  @Test
  void linesThatAreGoneAreBlamedForWhatTheyLeftBehind() {
    RecordId first = app.put(10, policy("x", "deny"));
    RecordId second = app.put(20, policy("y", "deny"));
    app.remove(30, policy("y", "deny"));
    app.remove(40, policy("x", "deny"));

    assertConfirmed(why(), EACH_SUFFICIENT, first, second);
  }
}
