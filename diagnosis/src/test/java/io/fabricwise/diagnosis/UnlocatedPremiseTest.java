package io.fabricwise.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.Reason;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A rule finds a premise's device from its entry's name, which no packet tells. */
class UnlocatedPremiseTest {
  private static final Source LINE = new Source.Line("net.conf", 99, "r1", "ops", "block");

  private static Answer whyDenied(Source origin, String alsoRequiring) {
    TinyFabric fabric = new TinyFabric().at(1);
    Map<String, RecordId> rules =
        fabric.declare(
            Map.of(
                "line", "relation line(line: int).",
                "policy", "relation policy(name: text).",
                "acl",
                    "output acl(name: text, priority: int, src: prefix, dst: prefix, port: int | action: text)."),
            """
            block: acl(@"tor-2", Name, 500, 0.0.0.0/0, 10.0.2.0/24, 0, "deny") :- line(@"config", 99),
                policy(@Repo, Name), Repo = concat("config-", Name)%s."""
                .formatted(alsoRequiring));
    RecordId policy =
        fabric.insert(
            "config-block",
            Tuple.of("policy", Map.of("name", "block"), Map.of()),
            Source.INVENTORY);
    RecordId line =
        fabric.at(10).insert("config", Tuple.of("line", Map.of("line", 99), Map.of()), origin);
    fabric
        .by("block")
        .derive("tor-2", TinyFabric.deny(TinyFabric.rack(2), 0), line, policy, rules.get("block"));
    return new Diagnoser().why(fabric.through(20), Question.of("0", "2"));
  }

  @Test
  void aReplayThatNeedsItLeavesTheAnswerIncomplete() {
    assertThat(whyDenied(LINE, "").missing())
        .containsExactly(new Missing("app", Reason.UNRECORDED));
  }

  @Test
  void aSearchThatFindsNoCauseIsIncomplete() {
    Answer answer = whyDenied(Source.INVENTORY, "");

    assertThat(answer.causes()).isEmpty();
    assertThat(answer.missing()).containsExactly(new Missing("app", Reason.UNRECORDED));
  }

  @Test
  void aBodyThatListsTheNamesIsReplayed() {
    Answer answer = whyDenied(LINE, ", Name in [\"block\"]");

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.causes()).singleElement().extracting("line").isEqualTo(99);
  }
}
