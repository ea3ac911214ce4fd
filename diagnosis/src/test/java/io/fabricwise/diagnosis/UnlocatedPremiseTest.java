package io.fabricwise.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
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
  private static final String ACL =
      "output acl(name: text, priority: int, src: prefix, dst: prefix, port: int | action: text).";

  private static Answer whyDenied(Source origin, String alsoRequiring) {
    TinyFabric fabric = new TinyFabric().at(1);
    Map<String, RecordId> rules =
        fabric.declare(
            Map.of(
                "line", "relation line(line: int).",
                "policy", "relation policy(name: text).",
                "acl", ACL),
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

  /** A permit's policy is removed before line 98 would have placed it, so no entry goes with it. */
  private static Answer whyNotPermitted(String alsoRequiring) {
    TinyFabric fabric = new TinyFabric().at(1);
    Map<String, RecordId> rules =
        fabric.declare(
            Map.of(
                "line", "relation line(line: int).",
                "policy", "relation policy(name: text).",
                "wanted", "relation wanted(name: text).",
                "acl", ACL),
            """
            read: wanted(@"app", Name) :- policy(@Repo, Name), Repo = concat("config-", Name)%s."""
                .formatted(alsoRequiring),
            """
            permit: acl(@"tor-2", Name, 700, 0.0.0.0/0, 10.0.2.0/24, 0, "permit") :-
                line(@"config", 98), wanted(@"app", Name).""",
            """
            block: acl(@"tor-2", "block", 500, 0.0.0.0/0, 10.0.2.0/24, 0, "deny") :-
                line(@"config", 99).""");
    Tuple policy = Tuple.of("policy", Map.of("name", "gold"), Map.of());
    Tuple wanted = Tuple.of("wanted", Map.of("name", "gold"), Map.of());
    Source gold = new Source.Line("gold.conf", 7, "r1", "ops", "permit");
    Source revoked = new Source.Line("gold.conf", 7, "r2", "ops", "permit");
    RecordId added = fabric.insert("config-gold", policy, gold);
    fabric.by("read").derive("app", wanted, added, rules.get("read"));
    fabric.underive("app", wanted, fabric.at(3).add("config-gold", Op.DELETE, policy, revoked));
    fabric.at(5).addLine(98);
    fabric.settle("tor-2");
    RecordId line = fabric.at(10).addLine(99);
    fabric
        .by("block")
        .derive("tor-2", TinyFabric.deny(TinyFabric.rack(2), 0), line, rules.get("block"));
    return new Diagnoser().why(fabric.through(20), Question.of("0", "2"));
  }

  @Test
  void theRemovalOfASolePremiseIsFoundByWhatWentWithIt() {
    Answer answer = whyNotPermitted("");

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.causes()).extracting("line").containsExactly(7, 99);
  }

  @Test
  void oneOfSeveralPremisesMayHaveGoneUnseenBesideAnotherCause() {
    Answer answer = whyNotPermitted(", line(@\"config\", 1)");

    assertThat(answer.causes()).extracting("line").contains(99);
    assertThat(answer.missing()).containsExactly(new Missing("app", Reason.UNRECORDED));
  }

  @Test
  void aBodyThatListsTheNamesIsReplayed() {
    Answer answer = whyDenied(LINE, ", Name in [\"block\"]");

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.causes()).singleElement().extracting("line").isEqualTo(99);
  }
}
