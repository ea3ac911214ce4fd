package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static io.fabricwise.model.answer.CauseRelation.JOINT;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Reason;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restart changes nothing that is known. */
class CausesAcrossRestartsTest extends CauseCase {
  private static final Tuple ROUTE = route("main", rack(2), "group", "to-2");
  private static final RecordId ANNOUNCEMENT = new RecordId("config", 1, 3);

  private static final String PERMITS =
      BLOCKING
          + """
          relation allow(name: text).
          permit: acl(@"tor-2", "allow", 600, 0.0.0.0/0, 10.0.2.0/24, 0, "permit") :- allow(@"config", _).
          """;

  /** The device is unheard for ten seconds, and then restates all that it held but this. */
  private void restartWithout(double at, String device, Tuple... gone) {
    Map<Tuple.Key, StateRecord> held = new LinkedHashMap<>();
    for (StateRecord record : fabric.through(at - 10).export(device)) {
      if (record.op().adds()) {
        held.put(record.tuple().key(), record);
      } else if (record.op().removes()) {
        held.remove(record.tuple().key());
      }
    }
    Stream.of(gone).map(Tuple::key).forEach(held::remove);
    fabric.at(at).restart(device, at - 10);
    held.values()
        .forEach(
            each ->
                fabric
                    .by(each.rule())
                    .add(
                        device,
                        each.op(),
                        each.tuple(),
                        each.source(),
                        each.causes().toArray(Cause[]::new)));
    fabric.add(device, Op.RESTATED, Gaps.RESTATED, null);
  }

  @Test
  void aRemovedLineIsStillNamedAfterItsSwitchHasRestartedTwice() {
    RecordId removal = fabric.at(5).removeLine(3);
    fabric.underive("tor-0", ROUTE, removal);
    restartWithout(30, "tor-0");
    restartWithout(50, "tor-0");

    assertComplete(whySince(60), SINGLE, removal);
  }

  @Test
  void soIsARemovedPermitAfterTheRepositoryAndTheSwitchHave() {
    RuleApp app = new RuleApp(fabric, PERMITS);
    app.put(1, line("allow", "a"));
    RecordId block = app.put(2, line("block", "b"));
    RecordId removal = app.remove(5, line("allow", "a"));
    restartWithout(30, "config");
    restartWithout(50, "tor-2");

    assertThat(whySince(60).causes()).extracting(RootCause::vertex).containsExactly(block, removal);
  }

  @Test
  void aLineThatWasRemovedWhileItsSwitchWasUnheardIsNamed() {
    fabric.through(20);
    restartWithout(30, "tor-0", ROUTE);
    RecordId removal = fabric.at(25).removeLine(3);

    assertComplete(whySince(60), SINGLE, removal);
  }

  @Test
  void aLineThatNobodySawGoIsNamedWithItsGapAndNoAuthor() {
    restartWithout(30, "config", Tuple.of("line", Map.of("line", 3), Map.of()));
    restartWithout(30, "tor-0", ROUTE);

    Answer answer = whySince(60);
    assertThat(answer.causes())
        .containsExactly(
            new RootCause.Config(
                "net.conf",
                3,
                RootCause.Change.REMOVED,
                "",
                "",
                "line 3",
                instant(30),
                ANNOUNCEMENT));
    assertThat(answer.missing()).containsExactly(new Missing("config", Reason.GAP));
    assertThat(answer.vertices()).extracting(Vertex::id).contains(ANNOUNCEMENT);
  }

  @Test
  void anEntryThatWentWithARestartForNoRecordedReasonIsNamedItself() {
    restartWithout(30, "tor-0", ROUTE);

    Answer answer = whySince(60);
    assertThat(answer.causes()).singleElement().isInstanceOf(RootCause.Entry.class);
    assertThat(answer.missing()).contains(new Missing("tor-0", Reason.GAP));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneThatADeclaredRuleStillGives(boolean statements) {
    RuleApp app = new RuleApp(fabric, PERMITS, statements, false);
    app.put(1, line("allow", "a"));
    app.put(2, line("block", "b"));
    Tuple permit =
        fabric.history.export("tor-2").stream()
            .filter(record -> record.rule().equals("permit"))
            .findFirst()
            .orElseThrow()
            .tuple();
    restartWithout(30, "tor-2", permit);

    Answer answer = whySince(60);
    assertThat(answer.causes())
        .filteredOn(cause -> !(cause instanceof RootCause.Config))
        .singleElement()
        .isInstanceOfSatisfying(
            RootCause.Entry.class, entry -> assertThat(entry.key()).isEqualTo(permit.keyFields()));
    assertThat(answer.missing()).contains(new Missing("tor-2", Reason.GAP));
  }

  @ParameterizedTest
  @ValueSource(doubles = {12, 25})
  void aRemovalThatWasStillOnItsWayAtARestartIsNotBlamedOnADeploy(double deployed) {
    Tuple plan = line("plan", "p");
    Tuple pinned = route("pinned", rack(2), "group", "to-2");
    fabric.derive("tor-0", pinned, fabric.at(2).derive("app", plan, fabric.addLine(12)));
    fabric.underive("tor-0", ROUTE, fabric.at(3).removeLine(3));
    fabric.underive("app", plan, fabric.at(10).removeLine(12));
    fabric
        .at(deployed)
        .insert(
            "app",
            Tuple.of("deploy", Map.of("app", "routing"), Map.of("version", "2.0")),
            new Source.Deploy("routing", "2.0"));
    restartWithout(30, "tor-0", pinned);

    Answer answer = whySince(60);
    assertThat(answer.causes()).noneMatch(RootCause.Controller.class::isInstance);
    assertThat(answer.missing()).contains(new Missing("tor-0", Reason.GAP));
  }

  @Test
  void aLineThatWentWhileItsSwitchWasUnheardIsNoCauseBesideTheOneThatTookItsPlace() {
    Tuple deny = TinyFabric.deny(rack(2), 0);
    Tuple plan = line("plan", "p");
    fabric.derive("tor-2", deny, fabric.at(5).derive("app", plan, fabric.addLine(12)));
    restartWithout(30, "tor-2", deny);
    fabric.underive("app", plan, fabric.at(22).removeLine(12));
    RecordId second = fabric.at(25).addLine(13);
    RecordId planned = fabric.derive("app", plan, second);
    fabric.at(30).derive("tor-2", deny, planned);

    assertComplete(whySince(60), SINGLE, second);
    assertThat(whySince(60).loss().began()).isNull();
    assertThat(whySince(60).loss().grew()).isNull();
  }

  @Test
  void aRouteThatCameBackAndWentAgainUnheardDoesNotDateTheLossFromItsFirstRemoval() {
    RuleApp app =
        new RuleApp(
            fabric,
            """
            relation pin(name: text).
            pin: route(@"tor-0", "pinned", 10.0.2.0/24, "r", "group", "to-2") :- pin(@"config", _).
            """);
    app.put(1, line("pin", "p"));
    fabric.underive("tor-0", ROUTE, fabric.at(2).removeLine(3));
    app.remove(5, line("pin", "p"));
    restartWithout(30, "tor-0");
    Source source = new Source.Line("a.conf", 1, "r8", "ann", "pin");
    fabric.at(22).insert("config", line("pin", "p"), source);
    RecordId again =
        fabric
            .at(25)
            .add("config", Op.DELETE, line("pin", "p"), new Source.Line("a.conf", 1, "r9", "", ""));

    Answer answer = whySince(60);
    assertThat(answer.possible()).extracting(RootCause::vertex).contains(again);
    assertThat(answer.loss().began()).isNull();
  }

  @Test
  void withoutRulesNothingShowsWhetherItCameBack() {
    fabric.underive("tor-0", ROUTE, fabric.at(5).removeLine(3));
    restartWithout(30, "tor-0");
    fabric.at(22).addLine(3);
    fabric.at(25).removeLine(3);
    RecordId repair = fabric.at(40).addLine(3);
    fabric.at(41).derive("tor-0", ROUTE, repair);

    assertThat(whySince(35).missing()).containsExactly(new Missing("tor-0", Reason.GAP));
  }

  @ParameterizedTest
  @CsvSource({"tor-2, tor-0", "tor-0, tor-2"})
  void aFaultThatWasMendedUnheardIsNotJoinedToALaterOneElsewhere(String unheard, String other) {
    Tuple deny = TinyFabric.deny(rack(2), 0);
    fabric.derive(unheard, deny, fabric.at(5).addLine(12));
    restartWithout(30, unheard, deny);
    fabric.at(22).removeLine(12);
    RecordId second = fabric.at(25).addLine(13);
    fabric.derive(other, deny, second);

    assertComplete(whySince(60), SINGLE, second);
    assertThat(whySince(60).loss().began()).isNull();
  }

  @Test
  void aWindowThatBeginsWhileTheInventoryRestatesKeepsAnOlderBeginning() {
    fabric.derive("tor-2", TinyFabric.deny(rack(2), 0), fabric.at(5).addLine(12));
    List<StateRecord> listed = fabric.through(20).export("inventory");
    fabric.at(30).restart("inventory", 20);
    listed.forEach(each -> fabric.at(32).insert("inventory", each.tuple(), each.source()));
    fabric.add("inventory", Op.RESTATED, Gaps.RESTATED, null);

    assertThat(whySince(31).loss().began()).isEqualTo(instant(5));
  }

  @Test
  void aRuleThatWentWithARestartIsNotReplayed() {
    RuleApp app = new RuleApp(fabric, PERMITS);
    app.put(1, line("allow", "a"));
    app.remove(2, line("allow", "a"));
    app.restart(10, "1.1", BLOCKING);
    RecordId block = app.put(30, line("block", "b"));

    assertConfirmed(whySince(20), SINGLE, block);
  }

  @Test
  void theVersionThatLeftItOutIsACause() {
    RuleApp app = new RuleApp(fabric, PERMITS);
    app.put(1, line("allow", "a"));
    RecordId block = app.put(2, line("block", "b"));
    RecordId deploy = app.restart(10, "1.1", BLOCKING);

    assertConfirmed(why(), JOINT, block, deploy);
  }

  @Test
  void aLineThatWasRespelledIsOneCauseAlsoWhenItsEntryIsRestated() {
    Tuple deny = TinyFabric.deny(rack(2), 0);
    RecordId added =
        fabric
            .at(5)
            .insert(
                "config",
                Tuple.of("flow", Map.of("id", 1), Map.of("text", "ip,drop")),
                new Source.Line("net.conf", 9, "r2", "ops", "ip,drop"));
    fabric.derive("tor-2", deny, added);
    restartWithout(30, "tor-2", deny);
    RecordId respelled =
        fabric
            .at(15)
            .insert(
                "config",
                Tuple.of("flow", Map.of("id", 1), Map.of("text", "drop,ip")),
                new Source.Line("net.conf", 9, "r3", "ops", "drop,ip"));
    fabric.at(30).derive("tor-2", deny, respelled);

    assertComplete(whySince(60), SINGLE, added);
  }

  private Answer whyAfterASweepUpTo(double floor) {
    History swept = new SweptHistory(fabric.through(110), _ -> true, TinyFabric.micros(floor));
    return new Diagnoser().why(swept, Question.of("0", "2").during(instant(95), instant(100)));
  }

  @ParameterizedTest
  @ValueSource(doubles = {40, 80})
  void aLineThatWentWithARestartIsNewWhenItComesAgainAfterASweep(double floor) {
    Tuple deny = TinyFabric.deny(rack(2), 0);
    Tuple block = line("block", "b");
    RecordId old =
        fabric.at(5).insert("config", block, new Source.Line("a.conf", 12, "r1", "ann", ""));
    fabric.derive("tor-2", deny, old);
    restartWithout(30, "config", block);
    restartWithout(30, "tor-2", deny);
    RecordId again =
        fabric.at(60).insert("config", block, new Source.Line("a.conf", 40, "r9", "bob", ""));
    fabric.derive("tor-2", deny, again);

    assertThat(whyAfterASweepUpTo(floor).causes())
        .extracting(RootCause::vertex)
        .containsExactly(again);
  }

  @ParameterizedTest
  @ValueSource(doubles = {40, 80})
  void soIsAnEntryThatAnotherLineBringsBack(double floor) {
    Tuple deny = TinyFabric.deny(rack(2), 0);
    fabric.derive("tor-2", deny, fabric.at(5).addLine(12));
    restartWithout(30, "tor-2", deny);
    fabric.at(25).removeLine(12);
    RecordId again = fabric.at(60).addLine(40);
    fabric.derive("tor-2", deny, again);

    assertThat(whyAfterASweepUpTo(floor).causes())
        .extracting(RootCause::vertex)
        .containsExactly(again);
  }
}
