package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.member;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Paths;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Reason;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sweep passes one switch after another, so just before a window some are swept and some not. */
class SweepEdgeTest {
  private static final Question WHY = Question.of("0", "2").during(instant(9), instant(15));

  private final TinyFabric fabric = new TinyFabric();

  @Test
  void aLossHasNoKnownBeginningIfAnotherPathWasSweptUpToIt() {
    RecordId line = fabric.at(5).addLine(12);
    fabric.derive("agg-1-0", deny(rack(2), 0), line);
    churn("agg-1-1");

    Answer answer = askWithSwept("agg-1-1", WHY);

    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(line);
    assertThat(answer.loss().began()).isNull();
  }

  @Test
  void aWorkingFlowIsNotTakenFromTablesThatWereSwept() {
    denyOnBothPlanes();
    churn("tor-2");
    Question named = WHY.comparedWith(new Question.Reference("0", "2", instant(3)));

    assertThat(askWithSwept("tor-2", WHY).paths().basis()).isEqualTo(Paths.Basis.NEIGHBOUR);
    assertThat(askWithSwept("tor-2", named).missing())
        .contains(new Missing("tor-2", Reason.EXPIRED));
  }

  @ParameterizedTest
  @ValueSource(strings = {"tor-0", "spine-0-0", "tor-2"})
  void aRepeatThatLacksTheWorkingFlowIsIncompleteWhicheverSwitchWasSwept(String device) {
    denyOnBothPlanes();
    churn(device);

    assertThat(askWithSwept("tor-3", WHY).paths().basis()).isEqualTo(Paths.Basis.EARLIER);
    assertThat(askWithSwept(device, WHY).missing()).contains(new Missing(device, Reason.EXPIRED));
  }

  @ParameterizedTest
  @ValueSource(strings = {"tor-0", "spine-0-0", "tor-2"})
  void aYoungWindowAboutAnOldLineIsComplete(String device) {
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(5).addLine(12));

    Answer answer = askWithSwept(device, WHY);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer).isEqualTo(askWithSwept("none", WHY));
  }

  /** W340. */
  @ParameterizedTest
  @ValueSource(doubles = {199.9, 200, 201, 209})
  void anOldLossKeepsItsBeginningWhenTheFloorPassesTheWindowsStart(double floor) {
    denyOnBothPlanes();
    History whole = fabric.through(210);
    Question question = Question.of("0", "2").during(instant(200), instant(210));

    Answer answer =
        new Diagnoser().why(new SweptHistory(whole, _ -> true, micros(floor)), question);

    assertThat(answer.loss().began()).isEqualTo(instant(5));
    assertThat(answer).isEqualTo(new Diagnoser().why(whole, question));
  }

  @Test
  void aLossThatEndedBelowAFloorInTheWindowIsSaidToHaveExpired() {
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(5).addLine(12));
    fabric.underive("tor-2", deny(rack(2), 0), fabric.at(202).removeLine(12));
    History swept = new SweptHistory(fabric.through(210), _ -> true, micros(205));

    Answer answer =
        new Diagnoser().why(swept, Question.of("0", "2").during(instant(200), instant(210)));

    assertThat(answer.missing()).contains(new Missing("tor-2", Reason.EXPIRED));
  }

  @Test
  void anEntryThatWasIssuedAgainMayHaveLostTheVersionOfThatTime() {
    denyOnBothPlanes();
    fabric.at(6).install("tor-0", 2, fabric.addLine(13));

    assertThat(askWithSwept("tor-0", WHY).loss().began()).isNull();
  }

  @Test
  void aRepairDuringAnOldLossIsStillNamed() {
    List<RecordId> causes = undrainOntoADeny();

    assertThat(askWithSwept("tor-0", WHY).causes())
        .extracting(RootCause::vertex)
        .containsExactlyInAnyOrderElementsOf(causes);
  }

  @Test
  void theAnswerIsIncompleteIfTheSweepHidesWhetherTheRepairCameDuringTheLoss() {
    undrainOntoADeny();
    churn("tor-0");
    Question now = Question.of("0", "2").during(instant(19), instant(20));

    assertThat(askWithSwept("tor-0", now).missing())
        .containsExactly(new Missing("tor-0", Reason.EXPIRED));
  }

  @Test
  void orWhetherAnOlderFaultHadLostOnlyAPartOfThePackets() {
    fabric.derive("tor-0", deny(rack(2).withLength(25), 0), fabric.at(1).addLine(11));
    RecordId later = fabric.at(5).addLine(12);
    fabric.derive("tor-2", deny(rack(2), 0), later);
    churn("tor-0");
    Question now = Question.of("0", "2").during(instant(19), instant(20));

    assertThat(askWithSwept("none", now).causes())
        .extracting(RootCause::vertex)
        .containsExactly(later);
    assertThat(askWithSwept("tor-0", now).missing())
        .containsExactly(new Missing("tor-0", Reason.EXPIRED));
  }

  @Test
  void aPairIsNotSaidToHaveNeverWorkedIfSweepsHideWhetherItDid() {
    // A line of the first state, which was late to take effect.
    RecordId line = new RecordId("config", 1, 4);
    fabric.at(1).derive("tor-2", deny(rack(2), 0), line);
    churn("tor-0");
    Question now = Question.of("0", "2").during(instant(19), instant(20));

    assertThat(askWithSwept("none", now).missing()).isEmpty();
    assertThat(askWithSwept("tor-0", now).missing())
        .containsExactly(new Missing("tor-0", Reason.EXPIRED));
  }

  private List<RecordId> undrainOntoADeny() {
    fabric.underive("tor-0", member(2, "agg-0-1"), fabric.at(1).addLine(20));
    RecordId deny = fabric.at(2).addLine(12);
    fabric.derive("agg-0-1", deny(rack(2), 0), deny);
    RecordId undrain = fabric.at(5).removeLine(20);
    fabric.derive("tor-0", member(2, "agg-0-1"), undrain);
    return List.of(deny, undrain);
  }

  private void denyOnBothPlanes() {
    RecordId line = fabric.at(5).addLine(12);
    fabric.derive("agg-1-0", deny(rack(2), 0), line);
    fabric.derive("agg-1-1", deny(rack(2), 0), line);
  }

  /** All that a sweep leaves of a filter that came and went, who knows how often. */
  private void churn(String device) {
    Tuple permit =
        Tuple.of(
            "acl",
            Map.of("name", "p", "priority", 1, "src", Prefix.ANY_V4, "dst", rack(2), "port", 0),
            Map.of("action", "permit"));
    fabric.derive(device, permit, fabric.at(6).addLine(30));
    fabric.underive(device, permit, fabric.at(7).removeLine(30));
  }

  private Answer askWithSwept(String device, Question question) {
    return new Diagnoser()
        .why(new SweptHistory(fabric.through(20), device::equals, micros(8)), question);
  }
}
