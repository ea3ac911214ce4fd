package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static io.fabricwise.model.answer.CauseRelation.JOINT;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.rules.lang.Program;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeployCausesTest extends CauseCase {
  private static final String HARMLESS = BLOCKING.replace("\"config\", _", "\"config\", \"none\"");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeployThatKeepsItsVersionIsBlamedAtItsOwnTime(boolean byRestart) {
    RuleApp app = new RuleApp(fabric, HARMLESS);
    RecordId block = app.put(1, line("block", "b"));
    app.deploy(5, "1.1", HARMLESS);
    RecordId deploy =
        byRestart ? app.restart(30, "1.1", BLOCKING) : app.deploy(30, "1.1", BLOCKING);

    assertConfirmed(why(), JOINT, block, deploy);
  }

  @Test
  void soIsARuleThatChangesWithNoDeployRecord() {
    RuleApp app = new RuleApp(fabric, HARMLESS);
    app.put(1, line("block", "b"));
    app.reload(30, BLOCKING);

    Answer answer = why();
    assertThat(answer.causes().getLast())
        .isInstanceOf(RootCause.Controller.class)
        .extracting(RootCause::time)
        .isEqualTo(instant(30));
    assertThat(answer.missing()).isEmpty();
  }

  @Test
  void soIsOneOfAnAppWithoutRules() {
    RecordId deploy =
        fabric
            .at(30)
            .insert(
                "app",
                Tuple.of("deploy", Map.of("app", "routing"), Map.of("version", "1.0")),
                new Source.Deploy("routing", "1.0"));
    fabric.underive("tor-0", route("main", rack(2), "group", "to-2"), deploy);

    assertComplete(why(), SINGLE, deploy);
  }

  @Test
  void aRestartWithTheSameRulesIsNoDeploy() {
    RuleApp app = new RuleApp(fabric, BLOCKING);
    RecordId block = app.put(1, line("block", "b"));
    app.restart(30, "1.0", BLOCKING);

    assertConfirmed(whySince(40), SINGLE, block);
  }

  @ParameterizedTest
  @ValueSource(strings = {"name: text | weight: int", "name: text, weight: int"})
  void aDeployThatAddsAFieldIsReplayedWithTheOldDeclarations(String fields) {
    String before =
        BLOCKING
            + """
            relation allow(name: text).
            relation allowed(name: text).
            read: allowed(@"app", N) :- allow(@"config", N).
            permit: acl(@"tor-2", "allow", 600, 0.0.0.0/0, 10.0.2.0/24, 0, "permit") :- allowed(@"app", _).
            """;
    String after =
        before
            .replace("allowed(name: text)", "allowed(" + fields + ")")
            .replace("N) :- allow(@\"config\", N)", "N, 1) :- allow(@\"config\", N), N != \"a\"")
            .replace("allowed(@\"app\", _)", "allowed(@\"app\", _, _)");
    RuleApp app = new RuleApp(fabric, before);
    app.put(1, line("allow", "a"));
    RecordId block = app.put(2, line("block", "b"));
    RecordId deploy = app.deploy(30, "1.1", after);

    assertConfirmed(why(), JOINT, block, deploy);
  }

  @Test
  void aRuleThatDoesNotParseKeepsAnAnswerUnconfirmed() {
    RuleApp app = new RuleApp(fabric, BLOCKING);
    fabric.declare(Map.of(), "guard: whatever the operators think best");
    RecordId block = app.put(1, line("block", "b"));

    assertComplete(why(), SINGLE, block);
    assertThat(why().confirmed()).isFalse();
  }

  @Test
  void aRuleAboutASwitchThatHasNeverListenedToItsAppConfirmsNothing() {
    RecordId lab =
        fabric
            .at(-10)
            .insert(
                "lab",
                Tuple.of("deploy", Map.of("app", "lab"), Map.of("version", "1")),
                new Source.Deploy("lab", "1"));
    fabric.insert(
        "inventory",
        Tuple.of("controller", Map.of("device", "lab"), Map.of("app", "lab")),
        Source.INVENTORY);
    Program program =
        Program.parse(
            "lab.rules",
            RuleApp.OUTPUTS
                + """
                relation motd(name: text).
                x: acl(@"tor-2", "x", 600, 0.0.0.0/0, 10.0.2.0/24, 0, "permit") :- not motd(@"config", "hello"), block(@"config", _).
                relation block(name: text).
                """);
    program
        .declarations()
        .forEach(
            (name, it) ->
                fabric.derive(
                    "lab",
                    Tuple.of("declaration", Map.of("relation", name), Map.of("text", it.text())),
                    lab));
    fabric.derive(
        "lab",
        Tuple.of("rule", Map.of("name", "x"), Map.of("text", program.rules().getFirst().text())),
        lab);
    RuleApp app = new RuleApp(fabric, BLOCKING + "relation motd(name: text).");
    app.put(1, line("motd", "hello"));
    RecordId block = app.put(2, line("block", "b"));
    fabric
        .at(3)
        .insert(
            "lab",
            Tuple.of("sent", Map.of("switch", "*"), Map.of("through", TinyFabric.micros(3))),
            Source.CLOCK);
    fabric.at(4).settle("tor-0", "tor-2");

    Answer answer = why();
    assertThat(answer.causes()).extracting(RootCause::vertex).contains(block);
    assertThat(answer.confirmed()).isFalse();
    assertThat(answer.context().untried()).extracting(Answer.Untried::app).containsExactly("lab");
  }
}
