package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.History;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A line of second 10 shuts the source's switch, and one node is asked at several moments. */
class AskingAgainTest extends CauseCase {
  private static final String RULES =
      """
      relation block(name: text | ticket: int).
      relation unused(name: text).
      place: acl(@"tor-0", "block", 500, 0.0.0.0/0, 10.0.2.0/24, 0, "deny") :-
          block(@"config", _, _).
      """;

  private final RuleApp app = new RuleApp(fabric, RULES);
  private final Diagnoser sharing = new Diagnoser();

  AskingAgainTest() {
    app.put(10, block("a", 1));
  }

  private static Tuple block(String name, int ticket) {
    return Tuple.of("block", Map.of("name", name), Map.of("ticket", ticket));
  }

  private void askAt(int... moments) {
    for (int moment : moments) {
      ask(fabric.through(200), moment);
    }
  }

  /** The answer has to be that of a node which was never asked. */
  private void ask(History history, int moment) {
    Question question = Question.of("0", "2").during(instant(0), instant(moment));
    assertThat(Json.write(sharing.why(new HeldInMemory(history), question)))
        .isEqualTo(Json.write(new Diagnoser().why(history, question)));
  }

  @Test
  void laterAndEarlierMomentsAreAnsweredAlike() {
    askAt(50, 60, 20);
  }

  @Test
  void alsoAfterALineThatTheSearchNeverLookedAt() {
    app.put(55, line("unused", "u"));

    askAt(50, 60);
  }

  @Test
  void aSecondLineThatTheFirstHidesIsFound() {
    app.put(55, block("b", 1));

    askAt(50, 60);
  }

  @Test
  void alsoAtAnEarlierMomentThanItsRemoval() {
    app.put(20, block("b", 1));
    app.remove(30, block("b", 1));

    askAt(100, 110, 25);
  }

  @Test
  void aFilterFurtherOnIsFoundThoughNoPacketGetsThere() {
    fabric.at(55).insert("tor-2", deny(rack(2), 0), new Source.Line("tor-2.conf", 1, "r9", "", ""));

    askAt(50, 60);
  }

  @Test
  void soIsAHandThatTookOverTheLinesOwnEntry() {
    fabric.at(55).insert("tor-0", deny(rack(2), 0), new Source.Line("tor-0.conf", 1, "r9", "", ""));

    askAt(50, 60);
  }

  @Test
  void andATableThatHasFilled() {
    fabric.at(55).insert("tor-2", Tuple.of("table_full", Map.of("table", "main"), Map.of()), null);

    askAt(50, 60);
  }

  @Test
  void aDeployInBetweenIsSeen() {
    app.put(11, line("unused", "u"));
    app.deploy(
        55,
        "1.1",
        RULES
            + """
            always: acl(@"tor-0", "block", 500, 0.0.0.0/0, 10.0.2.0/24, 0, "deny") :-
                unused(@"config", _).
            """);

    askAt(50, 60);
  }

  @Test
  void soIsANewTicketOnTheLineItself() {
    app.put(55, block("a", 2));

    askAt(50, 60);
  }

  @Test
  void soIsASweep() {
    askAt(50);
    ask(new SweptHistory(fabric.through(200), "config"::equals, micros(5)), 60);
  }

  @Test
  void andASwitchThatOnlyTheReplayReachesFallingSilent() {
    fabric.at(55).silence("spine-1-1");

    askAt(50, 60);
  }
}
