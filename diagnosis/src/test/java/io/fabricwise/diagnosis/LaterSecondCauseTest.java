package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.portDown;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Source;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.History;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A line shuts the source's switch. After second 55, undoing it alone no longer ends the loss. */
class LaterSecondCauseTest extends CauseCase {
  private static final String RULES =
      """
      relation block(name: text).
      place: acl(@"tor-0", "block", 500, 0.0.0.0/0, 10.0.2.0/24, 0, "deny") :- block(@"config", _).
      """;

  private final Diagnoser sharing = new Diagnoser();

  /** One node answers for each moment as a node that was never asked would. */
  private List<Answer> askAt(int... moments) {
    History history = fabric.through(200);
    List<Answer> answers = new ArrayList<>();
    for (int moment : moments) {
      Question question = Question.of("0", "2").during(instant(0), instant(moment));
      Answer shared = sharing.why(new HeldInMemory(history), question);
      assertThat(Json.write(shared)).isEqualTo(Json.write(new Diagnoser().why(history, question)));
      answers.add(shared);
    }
    return answers;
  }

  @Test
  void aPortThatOnlyTheReplaysRulesReadGoesDown() {
    String guard =
        """
        relation port_down(peer: text).
        guard: acl(@"tor-2", "guard", 500, 0.0.0.0/0, 10.0.2.0/24, 0, "deny") :-
            port_down(@"tor-3", _), not block(@"config", _).
        """;
    new RuleApp(fabric, RULES + guard).put(10, line("block", "a"));
    fabric
        .at(55)
        .insert(
            "tor-3",
            portDown("agg-1-0"),
            new Source.Event("link_down", List.of("tor-3", "agg-1-0"), ""));
    fabric.at(56).settle("tor-0", "tor-2");

    List<Answer> answers = askAt(50, 60);

    assertThat(answers.getFirst().causes()).hasSize(1);
    assertThat(answers.getLast().causes()).hasSize(2);
  }

  @Test
  void theLinesOwnPermitArrivesLateAndHidesAFilter() {
    String permit =
        """
        spare: acl(@"tor-2", "spare", 600, 0.0.0.0/0, 10.0.2.0/24, 0, "permit") :-
            block(@"config", _).
        """;
    RuleApp app = new RuleApp(fabric, RULES + permit, false, false);
    fabric.at(5).settle("tor-0", "tor-2");
    app.delay("tor-2", 55);
    app.put(10, line("block", "a"));
    fabric.at(57).insert("tor-2", deny(rack(2), 0), new Source.Line("tor-2.conf", 1, "r9", "", ""));

    List<Answer> answers = askAt(50, 52, 60);

    assertThat(answers.getFirst().causes()).hasSize(1);
    assertThat(answers.getLast().causes()).hasSize(2);
  }
}
