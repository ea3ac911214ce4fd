package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.memory.Effort;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.History;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A line of second 10 shuts the source's switch, and that outage is judged once. */
class JudgedOutagesTest extends CauseCase {
  private static final String RULES =
      """
      relation block(name: text | ticket: int).
      relation unused(name: text).
      place: acl(@"tor-0", "block", 500, 0.0.0.0/0, 10.0.2.0/24, 0, "deny") :-
          block(@"config", _, _).
      """;

  private final RuleApp app = new RuleApp(fabric, RULES);
  private final Diagnoser sharing = new Diagnoser();

  JudgedOutagesTest() {
    app.put(10, block("a", 1));
  }

  private static Tuple block(String name, int ticket) {
    return Tuple.of("block", Map.of("name", name), Map.of("ticket", ticket));
  }

  private boolean isSpared(int moment) {
    return isSpared(fabric.through(200), moment);
  }

  /** Whether no search was made. Either way the answer is that of a node which was never asked. */
  private boolean isSpared(History history, int moment) {
    Question question = Question.of("0", "2").during(instant(0), instant(moment));
    Effort effort = new Effort();
    assertThat(Json.write(effort.of(() -> sharing.why(new HeldInMemory(history), question))))
        .isEqualTo(Json.write(new Diagnoser().why(history, question)));
    return effort.searchesSpared() > 0;
  }

  @Test
  void laterAndEarlierMomentsNeedNoSearch() {
    assertThat(isSpared(50)).isFalse();
    assertThat(isSpared(60)).isTrue();
    assertThat(isSpared(20)).isTrue();
  }

  @Test
  void norDoesALineThatTheSearchNeverLookedAt() {
    app.put(55, line("unused", "u"));

    assertThat(isSpared(50)).isFalse();
    assertThat(isSpared(60)).isTrue();
  }

  @Test
  void aSecondLineThatTheFirstHidesIsFound() {
    app.put(55, block("b", 1));

    assertThat(isSpared(50)).isFalse();
    assertThat(isSpared(60)).isFalse();
  }

  @Test
  void alsoAtAnEarlierMomentThanItsRemoval() {
    app.put(20, block("b", 1));
    app.remove(30, block("b", 1));

    assertThat(isSpared(100)).isFalse();
    assertThat(isSpared(110)).isTrue();
    assertThat(isSpared(25)).isFalse();
  }

  @Test
  void aFilterFurtherOnIsFoundThoughNoPacketGetsThere() {
    fabric.at(55).insert("tor-2", deny(rack(2), 0), new Source.Line("tor-2.conf", 1, "r9", "", ""));

    assertThat(isSpared(50)).isFalse();
    assertThat(isSpared(60)).isFalse();
  }

  @Test
  void soIsAHandThatTookOverTheLinesOwnEntry() {
    fabric.at(55).insert("tor-0", deny(rack(2), 0), new Source.Line("tor-0.conf", 1, "r9", "", ""));

    assertThat(isSpared(50)).isFalse();
    assertThat(isSpared(60)).isFalse();
  }

  @Test
  void andATableThatHasFilled() {
    fabric.at(55).insert("tor-2", Tuple.of("table_full", Map.of("table", "main"), Map.of()), null);

    assertThat(isSpared(50)).isFalse();
    assertThat(isSpared(60)).isFalse();
  }

  @Test
  void aDeployEndsTheJudgement() {
    app.put(11, line("unused", "u"));
    app.deploy(
        55,
        "1.1",
        RULES
            + """
            always: acl(@"tor-0", "block", 500, 0.0.0.0/0, 10.0.2.0/24, 0, "deny") :-
                unused(@"config", _).
            """);

    assertThat(isSpared(50)).isFalse();
    assertThat(isSpared(60)).isFalse();
  }

  @Test
  void soDoesANewTicketOnTheLineItself() {
    app.put(55, block("a", 2));

    assertThat(isSpared(50)).isFalse();
    assertThat(isSpared(60)).isFalse();
  }

  @Test
  void soDoesASweep() {
    assertThat(isSpared(50)).isFalse();
    assertThat(isSpared(new SweptHistory(fabric.through(200), "config"::equals, micros(5)), 60))
        .isFalse();
  }

  @Test
  void andASwitchThatOnlyTheReplayReachesFallingSilent() {
    fabric.at(55).silence("spine-1-1");

    assertThat(isSpared(50)).isFalse();
    assertThat(isSpared(60)).isFalse();
  }
}
