package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.member;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rerouting and repairs that take seconds to reach the switches. */
class ReroutingTest {
  private static final Question WHY = Question.of("0", "2");

  private final TinyFabric fabric = new TinyFabric();

  private Answer askAt(double seconds) {
    return new Diagnoser().why(fabric.through(seconds), WHY);
  }

  private Answer askUntil(double seconds) {
    return new Diagnoser().why(fabric.through(100), WHY.during(null, instant(seconds)));
  }

  @ParameterizedTest
  @CsvSource({"10, NO_FAULT", "10.001, CAUSE"})
  void reroutingHasFiveSecondsHoweverTheWindowCutsThem(double rerouted, Verdict verdict) {
    RecordId cut = fabric.at(5).link(Op.INSERT, "agg-0-0", "spine-0-1");
    assertThat(askAt(7.9).window().until()).isBefore(instant(5));
    assertThat(askAt(9).missing()).containsExactly(new Missing("agg-0-0", Reason.IN_FLIGHT));
    fabric.at(rerouted).underive("agg-0-0", member(2, "spine-0-1"), cut);

    assertThat(askUntil(5.1).verdict()).isEqualTo(verdict);
    assertThat(askUntil(50).verdict()).isEqualTo(verdict);
    assertThat(new Diagnoser().why(fabric.history, WHY.during(instant(9.9), null)).verdict())
        .isEqualTo(verdict);
  }

  @Test
  void aLinkThatComesBackBeforeRoutingActsCausedASpell() {
    RecordId cut = fabric.at(5).link(Op.INSERT, "agg-0-0", "spine-0-1");
    RecordId back = fabric.at(5.1).link(Op.DELETE, "agg-0-0", "spine-0-1");

    assertThat(askAt(20).causes()).extracting(RootCause::vertex).containsExactly(cut);
    assertThat(askAt(20).context().repair()).isEqualTo(new Answer.Repair(back, true));
  }

  @ParameterizedTest
  @CsvSource({"9, NO_FAULT", "11, CAUSE"})
  void lossThatReroutingOnlyMovesIsTimedAsOne(double avoided, Verdict verdict) {
    RecordId cut = fabric.at(5).link(Op.INSERT, "spine-0-0", "agg-1-0");
    fabric.at(8).underive("spine-0-0", member(2, "agg-1-0"), cut);
    fabric.at(avoided).underive("agg-0-0", member(2, "spine-0-0"), cut);

    assertThat(askUntil(6).verdict()).isEqualTo(verdict);
    assertThat(askUntil(50).verdict()).isEqualTo(verdict);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.04, 0.5, 2})
  void noWindowIsMadeToEndBetweenTwoFailuresOfWhichTheSecondTakesOverTheLoss(double later) {
    RecordId first = fabric.at(5).link(Op.INSERT, "agg-1-0", "tor-2");
    fabric.at(5.01).underive("agg-1-0", member(2, "tor-2"), first);
    RecordId second = fabric.at(5 + later).link(Op.INSERT, "agg-1-1", "tor-2");
    fabric.at(5.01 + later).underive("agg-1-1", member(2, "tor-2"), second);
    fabric.at(5.05 + later).underive("tor-0", route("main", rack(2), "group", "to-2"), second);

    // The app declares no rules, so nothing says what it would have made of the second alone.
    List<Missing> itsRules = List.of(new Missing("app", Reason.UNRECORDED));
    for (double now = 5.1 + later; now < 14; now += 0.02) {
      Answer answer = askAt(now);
      if (itsRules.containsAll(answer.missing()) && answer.window().until().isAfter(instant(5))) {
        assertThat(answer.causes())
            .as("asked at %s, about %s", now, answer.window())
            .extracting(RootCause::vertex)
            .containsExactly(first, second);
      }
    }
    assertThat(askAt(14).missing()).isEqualTo(itsRules);
    assertThat(askUntil(5.02).causes()).extracting(RootCause::vertex).containsExactly(first);
    assertThat(askUntil(5.02).complete()).isTrue();
  }

  @Test
  void lossThatALateControllerOnlyMovedIsNoTransient() {
    fabric.at(4).silence("app");
    fabric.at(5).link(Op.INSERT, "spine-0-0", "agg-1-0");
    fabric.at(7).underive("spine-0-0", member(2, "agg-1-0"), new RecordId("app", 1, 2));

    assertThat(askUntil(6.5).verdict()).isNotEqualTo(Verdict.NO_FAULT);
    assertThat(askUntil(6.5).missing()).extracting(Missing::device).contains("app");
  }

  @Test
  void norIsADeadMemberThatALateControllerTookOut() {
    fabric.at(4).silence("app");
    fabric.at(5).link(Op.INSERT, "agg-0-0", "spine-0-1");
    fabric.at(7).underive("agg-0-0", member(2, "spine-0-1"), new RecordId("app", 1, 2));

    assertThat(askUntil(50).missing()).containsExactly(new Missing("app", Reason.IN_FLIGHT));
  }

  @Test
  void orOneWhosePortALateControllerShut() {
    fabric.at(4).silence("app");
    fabric.at(5).derive("agg-0-0", TinyFabric.portDown("spine-0-1"), new RecordId("app", 1, 2));
    fabric.at(7).add("agg-0-0", Op.DELETE, member(2, "spine-0-1"), null);

    assertThat(askUntil(50).missing()).containsExactly(new Missing("app", Reason.IN_FLIGHT));
  }

  @Test
  void aMonitorsFastClockDoesNotSendPacketsToASwitchThatIsStillDown() {
    Tuple down = Tuple.of("switch_down", Map.of("device", "spine-1-1"), Map.of());
    List<String> spine = List.of("spine-1-1");
    RecordId death =
        fabric.at(5).insert("monitor", down, new Source.Event("switch_down", spine, ""));
    fabric.at(5.2).underive("agg-0-1", member(2, "spine-1-1"), death);
    RecordId back =
        fabric.at(20.01).add("monitor", Op.DELETE, down, new Source.Event("switch_up", spine, ""));
    fabric.at(20.005).derive("agg-0-1", member(2, "spine-1-1"), back);

    assertThat(askUntil(50).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aPortThatComesUpLongAfterItsLinkLosesPacketsMeanwhile() {
    Tuple down = Tuple.of("link_down", Map.of("a", "tor-0", "b", "agg-0-0"), Map.of());
    List<String> ends = List.of("tor-0", "agg-0-0");
    RecordId cut = fabric.at(5).insert("monitor", down, new Source.Event("link_down", ends, ""));
    fabric.derive("tor-0", TinyFabric.portDown("agg-0-0"), cut);
    fabric.at(5.1).underive("tor-0", member(2, "agg-0-0"), cut);
    RecordId back =
        fabric.at(20).add("monitor", Op.DELETE, down, new Source.Event("link_up", ends, ""));
    fabric.at(20.1).derive("tor-0", member(2, "agg-0-0"), back);
    fabric.at(40).underive("tor-0", TinyFabric.portDown("agg-0-0"), back);

    assertThat(askUntil(50).loss())
        .isNotNull()
        .extracting("began", "ended")
        .containsExactly(TinyFabric.instant(20.1), TinyFabric.instant(40));
  }

  /** Routing uses a link again from second 20.1 on, when one of its ends is still down. */
  private RecordId useALinkBeforeItsPortIsUp(String end) {
    Tuple down = Tuple.of("link_down", Map.of("a", "tor-0", "b", "agg-0-0"), Map.of());
    List<String> ends = List.of("tor-0", "agg-0-0");
    RecordId cut = fabric.at(5).insert("monitor", down, new Source.Event("link_down", ends, ""));
    fabric.derive(end, portOf(end), cut);
    fabric.at(5.1).underive("tor-0", member(2, "agg-0-0"), cut);
    RecordId back =
        fabric.at(20).add("monitor", Op.DELETE, down, new Source.Event("link_up", ends, ""));
    fabric.at(20.1).derive("tor-0", member(2, "agg-0-0"), back);
    return back;
  }

  private static Tuple portOf(String end) {
    return TinyFabric.portDown(end.equals("tor-0") ? "agg-0-0" : "tor-0");
  }

  @ParameterizedTest
  @ValueSource(doubles = {20.2, 23})
  void soDoesOneThatIsOnlyAMomentLateByItsOwnClock(double up) {
    RecordId back = useALinkBeforeItsPortIsUp("tor-0");
    fabric.at(up).underive("tor-0", portOf("tor-0"), back);

    assertThat(askUntil(50).loss())
        .isNotNull()
        .extracting(Loss::began, Loss::ended)
        .containsExactly(instant(20.1), instant(up));
  }

  @Test
  void aFarEndThatIsAMomentLateIsATransientWhileNoPacketIsSeenLost() {
    RecordId back = useALinkBeforeItsPortIsUp("agg-0-0");
    assertThat(askAt(24).missing()).containsExactly(new Missing("tor-0", Reason.IN_FLIGHT));
    fabric.at(24.5).underive("agg-0-0", portOf("agg-0-0"), back);

    assertThat(askUntil(50).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(askUntil(50).context().transients())
        .extracting(Loss::began, Loss::ended)
        .contains(tuple(instant(20.1), instant(24.5)));
  }

  @Test
  void alsoIfBothEndsOfALinkFurtherOnComeUpInTurn() {
    RecordId cut = fabric.at(5).link(Op.INSERT, "agg-0-0", "spine-0-0");
    fabric.at(5.1).underive("tor-0", member(2, "agg-0-0"), cut);
    RecordId back =
        fabric
            .at(20)
            .add(
                "monitor",
                Op.DELETE,
                Tuple.of("link_down", Map.of("a", "agg-0-0", "b", "spine-0-0"), Map.of()),
                new Source.Event("link_up", List.of("agg-0-0", "spine-0-0"), ""));
    fabric.at(20.01).derive("tor-0", member(2, "agg-0-0"), back);
    fabric.at(20.02).underive("agg-0-0", TinyFabric.portDown("spine-0-0"), back);
    fabric.at(20.03).underive("spine-0-0", TinyFabric.portDown("agg-0-0"), back);

    assertThat(askUntil(50).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void butALinkWhoseEndsComeBackInTurnBeforeRoutingActsCausedASpell() {
    Tuple down = Tuple.of("link_down", Map.of("a", "agg-0-0", "b", "spine-0-0"), Map.of());
    List<String> ends = List.of("agg-0-0", "spine-0-0");
    RecordId cut = fabric.at(5).link(Op.INSERT, "agg-0-0", "spine-0-0");
    RecordId back =
        fabric.at(6).add("monitor", Op.DELETE, down, new Source.Event("link_up", ends, ""));
    fabric.underive("agg-0-0", TinyFabric.portDown("spine-0-0"), back);
    fabric.at(6.01).underive("spine-0-0", TinyFabric.portDown("agg-0-0"), back);

    assertThat(askUntil(50).causes()).extracting(RootCause::vertex).containsExactly(cut);
  }

  @Test
  void aLateFarEndIsASpellIfPacketsAreSeenLost() {
    RecordId back = useALinkBeforeItsPortIsUp("agg-0-0");
    fabric.at(23).underive("agg-0-0", portOf("agg-0-0"), back);
    fabric.traffic(21, 100, 50);
    fabric.count("tor-0", 21, Outcome.DEAD_NEXT_HOP, 50);

    assertThat(askUntil(50).loss())
        .isNotNull()
        .extracting(Loss::began, Loss::ended)
        .containsExactly(instant(20.1), instant(23));
  }

  @Test
  void aFailureIsUndoneWithThePortsThatWereDatedBeforeIt() {
    RecordId pin = fabric.at(2).addLine(12);
    fabric.derive("tor-0", TinyFabric.route("pinned", rack(2), "next", "agg-0-0"), pin);
    RecordId cut =
        fabric
            .at(5.01)
            .insert(
                "monitor",
                Tuple.of("link_down", Map.of("a", "tor-0", "b", "agg-0-0"), Map.of()),
                new Source.Event("link_down", List.of("tor-0", "agg-0-0"), ""));
    fabric.at(5).derive("agg-0-0", TinyFabric.portDown("tor-0"), cut);
    fabric.at(5.02).derive("tor-0", TinyFabric.portDown("agg-0-0"), cut);
    fabric.at(5.1).underive("tor-0", member(2, "agg-0-0"), cut);

    assertThat(askUntil(50).causes()).extracting(RootCause::vertex).containsExactly(pin, cut);
  }

  @Test
  void aRepositorysFastClockChangesNoCause() {
    Map<String, RecordId> rules =
        fabric
            .at(-3)
            .declare(
                Map.of(
                    "line", "relation line(line: int).",
                    "guard", "relation guard(line: int).",
                    "acl",
                        "output acl(name: text, priority: int, src: prefix, dst: prefix, port: int"
                            + " | action: text)."),
                "read: guard(@\"app\", N) :- line(@\"config\", N), N == 12.",
                "place: acl(@\"tor-2\", \"block\", 500, 0.0.0.0/0, 10.0.2.0/24, 0, \"deny\") :-"
                    + " guard(@\"app\", _).");
    Tuple guard = Tuple.of("guard", Map.of("line", 12), Map.of());
    RecordId line = fabric.at(10.01).addLine(12);
    RecordId read = fabric.at(10.002).by("read").derive("app", guard, line, rules.get("read"));
    fabric.at(10.007).by("place").derive("tor-2", deny(rack(2), 0), read, rules.get("place"));
    RecordId repair = fabric.at(20.01).removeLine(12);
    RecordId gone =
        fabric
            .at(20.002)
            .by("read")
            .add("app", Op.UNDERIVE, guard, null, repair, rules.get("read"));
    fabric
        .at(20.007)
        .by("place")
        .add("tor-2", Op.UNDERIVE, deny(rack(2), 0), null, gone, rules.get("place"));

    assertThat(askUntil(50).causes()).extracting(RootCause::vertex).containsExactly(line);
    assertThat(askUntil(50).missing()).isEmpty();
  }

  @Test
  void aRacksOwnSwitchNeedsNoWaitForRerouting() {
    fabric.at(4.9).silence("tor-2");
    RecordId death =
        fabric
            .at(5)
            .insert(
                "monitor",
                Tuple.of("switch_down", Map.of("device", "tor-2"), Map.of()),
                new Source.Event("switch_down", List.of("tor-2"), ""));

    assertThat(askAt(5.1).causes()).extracting(RootCause::vertex).containsExactly(death);
  }

  @ParameterizedTest
  @CsvSource({"9, 1", "12, 2"})
  void aDeadMemberBehindAFaultIsASecondCauseOnlyIfItOutlastsATransient(
      double rerouted, int causes) {
    fabric.derive("tor-0", deny(rack(2), 0), fabric.at(2).addLine(12));
    RecordId cut = fabric.at(5).link(Op.INSERT, "agg-1-0", "tor-2");
    fabric.at(rerouted).underive("spine-0-0", member(2, "agg-1-0"), cut);
    fabric.underive("spine-0-1", member(2, "agg-1-0"), cut);
    fabric.underive("tor-0", member(2, "agg-0-0"), cut);

    assertThat(askUntil(6).causes()).hasSize(causes);
  }

  @Test
  void aRepairIsOnItsWayUntilItsLastSwitchHasIt() {
    RecordId line = fabric.at(5).addLine(12);
    fabric.at(8).derive("tor-0", deny(rack(2), 0), line);
    fabric.at(9).derive("agg-0-0", deny(rack(2), 0), line);
    RecordId repair = fabric.at(20).removeLine(12);
    fabric.at(30).underive("tor-0", deny(rack(2), 0), repair);
    fabric.at(30.4).underive("agg-0-0", deny(rack(2), 0), repair);

    assertThat(askUntil(19).context().repair()).isNull();
    for (double until : List.of(20.0, 25.0, 30.2, 40.0)) {
      Answer answer = askUntil(until);
      assertThat(answer.causes())
          .as("until %s, missing %s", until, answer.missing())
          .extracting(RootCause::vertex)
          .containsExactly(line);
      assertThat(answer.context().repair()).isEqualTo(new Answer.Repair(repair, until > 31));
      assertThat(answer.loss().at()).containsExactly(until == 30.2 ? "agg-0-0" : "tor-0");
      assertThat(answer.loss().began()).isEqualTo(instant(8));
    }
    assertThat(askUntil(40).loss().ended()).isEqualTo(instant(30.4));
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 25, 31, 39})
  void aSpellThatIsOverIsShownAsItWasBeforeItsRepairWhereverTheWindowBegins(double since) {
    Tuple discard = TinyFabric.route("pinned", rack(2), "discard", "");
    RecordId line = fabric.at(5).addLine(12);
    fabric.derive("tor-0", deny(rack(2), 0), line);
    fabric.derive("agg-0-0", discard, line);
    RecordId repair = fabric.at(20).removeLine(12);
    fabric.at(30).underive("tor-0", deny(rack(2), 0), repair);
    fabric.at(40).underive("agg-0-0", discard, repair);
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(60).addLine(13));
    Loss whole =
        new Loss(
            Outcome.ACL_DENY,
            List.of("tor-0"),
            1,
            instant(5),
            instant(40),
            Loss.Evidence.PREDICTED,
            List.of());

    Answer answer =
        new Diagnoser().why(fabric.through(100), WHY.during(instant(since), instant(50)));
    Answer later = new Diagnoser().why(fabric.history, WHY.during(instant(since), instant(70)));

    assertThat(answer.loss()).isEqualTo(whole);
    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(line);
    assertThat(answer.missing()).isEmpty();
    assertThat(later.context().earlier()).containsExactly(whole);
  }

  @Test
  void aRemovedRouteNeedsNoRecordsAfterTheWindowHoweverLateItIsAskedAbout() {
    RecordId removal = fabric.at(10).removeLine(3);
    fabric.underive("tor-0", TinyFabric.route("main", rack(2), "group", "to-2"), removal);
    fabric.through(13).advanceTo(TinyFabric.micros(100));

    Answer answer = new Diagnoser().why(fabric.history, WHY.during(instant(1), instant(10.5)));

    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(removal);
    assertThat(answer.missing()).isEmpty();
  }
}
