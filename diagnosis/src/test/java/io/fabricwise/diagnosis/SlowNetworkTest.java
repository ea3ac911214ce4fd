package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Reason;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines 98 and 99 each ask for one deny at the destination, which takes its time to follow. */
class SlowNetworkTest {
  private static final Tuple BLOCKED = Tuple.of("blocked", Map.of("rack", 2), Map.of());
  private static final Tuple DENY = deny(rack(2), 0);

  private final TinyFabric fabric = new TinyFabric();
  private final Map<String, RecordId> rules =
      fabric.declare(
          Map.of(
              "line", "relation line(line: int).",
              "blocked", "relation blocked(rack: int).",
              "acl",
                  "output acl(name: text, priority: int, src: prefix, dst: prefix, port: int"
                      + " | action: text)."),
          """
          read: blocked(@"app", 2) :- line(@"config", N), N >= 98.""",
          """
          place: acl(@"tor-2", "block", 500, 0.0.0.0/0, 10.0.2.0/24, 0, "deny") :-
              blocked(@"app", 2).""");

  private RecordId deploy(double at, String version) {
    return fabric
        .at(at)
        .insert(
            "app",
            Tuple.of("deploy", Map.of("app", "routing"), Map.of("version", version)),
            new Source.Deploy("routing", version));
  }

  /** The app reads a line after {@code delay}, and the switch follows as much later again. */
  private RecordId block(double at, double delay) {
    RecordId line = fabric.at(at).addLine(99);
    RecordId read =
        fabric.at(at + delay).by("read").derive("app", BLOCKED, line, rules.get("read"));
    fabric.at(at + 2 * delay).by("place").derive("tor-2", DENY, read, rules.get("place"));
    return line;
  }

  private RecordId appLetsGo(double at, RecordId removal) {
    return fabric
        .at(at)
        .by("read")
        .add("app", Op.UNDERIVE, BLOCKED, null, removal, rules.get("read"));
  }

  private void switchLetsGo(double at, RecordId unblocked) {
    fabric.at(at).by("place").add("tor-2", Op.UNDERIVE, DENY, null, unblocked, rules.get("place"));
  }

  private Answer why(double until, double now) {
    return new Diagnoser()
        .why(fabric.through(now), Question.of("0", "2").during(instant(0), instant(until)));
  }

  private static void assertBlames(Answer answer, RecordId... vertices) {
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(vertices);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.001, 1, 20, 3_000})
  void theLineIsBlamedAtEveryStepOfItsRepair(double delay) {
    deploy(1, "1.1");
    RecordId line = block(2, delay);
    double repair = 3 + 2 * delay;
    RecordId removal = fabric.at(repair).removeLine(99);
    switchLetsGo(repair + 2 * delay, appLetsGo(repair + delay, removal));

    for (double step = 0; step <= 2.5; step += 0.5) {
      Answer answer = why(repair + step * delay, 10 + 5 * delay);
      assertBlames(answer, line);
      assertThat(answer.context().untried()).isEmpty();
    }
  }

  @Test
  void aLineIsBlamedThoughItWasTakenBackBeforeItTookEffect() {
    RecordId line = fabric.at(2).addLine(99);
    fabric.at(3).removeLine(99);
    RecordId read = fabric.at(30).by("read").derive("app", BLOCKED, line, rules.get("read"));
    fabric.at(60).by("place").derive("tor-2", DENY, read, rules.get("place"));

    assertBlames(why(70, 80), line);
  }

  @Test
  void theImpactOfAVersionThatIsTakenAtItsWordIsIncomplete() {
    RecordId deploy = deploy(1, "1.1");
    block(2, 1);
    fabric.at(5).settle("tor-2");
    appLetsGo(11, fabric.at(10).removeLine(99));

    LossList list =
        new Diagnoser()
            .lossSearch(fabric.through(510), fabric.history.devices())
            .impact(deploy.toString(), instant(1), instant(500), 100);

    assertThat(list.missing()).containsExactly(new Missing("app", Reason.UNRECORDED));
  }

  @Test
  void aRepairThatIsNotYetOverdueTakesANewVersionAtItsWord() {
    deploy(1, "1.1");
    RecordId line = block(2, 1);
    fabric.at(5).settle("tor-2");
    appLetsGo(11, fabric.at(10).removeLine(99));

    Answer answer = why(500, 510);
    assertBlames(answer, line);
    assertThat(answer.context().untried()).singleElement().extracting("version").isEqualTo("1.1");
    assertThat(answer.confirmed()).isFalse();
  }

  @Test
  void withoutStatementsItIsInFlightAndInTimeTheVersionIsAGuess() {
    RecordId version = deploy(1, "1.1");
    RecordId line = block(2, 10);
    appLetsGo(31, fabric.at(30).removeLine(99));

    Answer soon = why(35, 40);
    assertThat(soon.causes()).extracting(RootCause::vertex).containsExactly(line);
    assertThat(soon.missing()).containsExactly(new Missing("app", Reason.IN_FLIGHT));
    Answer later = why(35, 510);
    assertThat(later.causes()).extracting(RootCause::vertex).containsExactly(version, line);
    assertThat(later.missing()).containsExactly(new Missing("app", Reason.IN_FLIGHT));
  }

  @Test
  void anOutputThatIsStatedToBeOverdueIsABug() {
    block(2, 1);
    fabric.at(5).settle("tor-2");
    RecordId version = deploy(6, "1.1");
    appLetsGo(11, fabric.at(10).removeLine(99));
    fabric.at(12).settle("tor-2");

    assertThat(why(20, 30).causes()).extracting(RootCause::vertex).contains(version);
  }

  @Test
  void aChangeThatAnotherHidesIsInFlightUntilTheAppSaysThatItHasActed() {
    RecordId first = block(2, 1);
    RecordId second = fabric.at(10).addLine(98);
    fabric.at(40).settle("tor-2");

    assertThat(why(30, 50).missing()).containsExactly(new Missing("tor-2", Reason.IN_FLIGHT));
    assertBlames(why(45, 50), first, second);
    assertThat(why(45, 50).relation()).isEqualTo(CauseRelation.EACH_SUFFICIENT);
  }

  @Test
  void aSecondFlapThatHasNotArrivedIsNotBlamed() {
    RecordId first = block(2, 1);
    RecordId removal = fabric.at(10).removeLine(99);
    fabric.at(11).addLine(99);
    switchLetsGo(41, appLetsGo(40, removal));

    assertBlames(why(20, 50), first);
  }

  @Test
  void anOutputThatOnlyCameAfterARestartDoesNotClearTheVersion() {
    deploy(1, "1.1");
    block(2, 1);
    RecordId unblocked = appLetsGo(11, fabric.at(10).removeLine(99));
    fabric.through(399);
    fabric.at(400).restart("app", 399.5);
    switchLetsGo(401, unblocked);

    assertThat(why(300, 500).missing()).containsExactly(new Missing("app", Reason.IN_FLIGHT));
  }

  @Test
  void norIfTheMomentWasReadBeforeTheRestart() {
    deploy(1, "1.1");
    block(2, 1);
    RecordId unblocked = appLetsGo(11, fabric.at(10).removeLine(99));
    History cached = new CachedHistory(fabric.through(399));
    Question question = Question.of("0", "2").during(instant(0), instant(300));
    new Diagnoser().why(cached, question);
    fabric.at(400).restart("app", 399.5);
    switchLetsGo(401, unblocked);
    fabric.through(500);

    assertThat(new Diagnoser().why(cached, question).missing())
        .containsExactly(new Missing("app", Reason.IN_FLIGHT));
  }

  @Test
  void anEntryThatItsClockDatesBeforeItsLineIsNoBug() {
    deploy(1, "1.1");
    fabric.at(2).settle("tor-2");
    block(10, -0.01);

    assertThat(why(9.985, 20).causes()).noneMatch(RootCause.Controller.class::isInstance);
  }
}
