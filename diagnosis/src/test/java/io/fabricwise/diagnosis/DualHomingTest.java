package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.member;
import static io.fabricwise.diagnosis.TinyFabric.portDown;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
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
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rack 0 also hangs off tor-1, and rack 2 off tor-3. */
class DualHomingTest {
  private final TinyFabric fabric = new TinyFabric();

  private static Tuple attachment(int rack, String device) {
    return Tuple.of("attachment", Map.of("rack", rack, "switch", device), Map.of());
  }

  private void plug(int rack, String device) {
    fabric.insert(
        device, Tuple.of("attached", Map.of("prefix", rack(rack)), Map.of()), Source.INVENTORY);
    fabric.derive(device, route("main", rack(rack), "local", ""), fabric.addLine(50 + rack));
  }

  private RecordId attach(int rack, String device) {
    plug(rack, device);
    return fabric.insert("inventory", attachment(rack, device), Source.INVENTORY);
  }

  private void attachBothEnds() {
    attach(0, "tor-1");
    attach(2, "tor-3");
    RecordId line = fabric.addLine(60);
    fabric.derive("agg-1-0", member(2, "tor-3"), line);
    fabric.derive("agg-1-1", member(2, "tor-3"), line);
  }

  private RecordId denyAt(double second, String device, int line) {
    RecordId cause = fabric.at(second).addLine(line);
    fabric.derive(device, deny(rack(2), 0), cause);
    return cause;
  }

  private RecordId kill(double second, String device) {
    fabric.at(second).silence(device);
    return fabric.insert(
        "monitor",
        Tuple.of("switch_down", Map.of("device", device), Map.of()),
        new Source.Event("switch_down", List.of(device), ""));
  }

  private Answer ask(double since, double until) {
    return new Diagnoser()
        .why(
            fabric.through(until + 10),
            Question.of("0", "2").during(instant(since), instant(until)));
  }

  private static void assertBlames(Answer answer, double share, RecordId... causes) {
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.causes()).map(RootCause::vertex).containsExactlyInAnyOrder(causes);
    assertThat(answer.loss().share()).isCloseTo(share, within(1e-9));
  }

  @Test
  void healthyRacksOnTwoSwitchesEachHaveNoFault() {
    attachBothEnds();

    assertThat(ask(0, 30).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tor-0", "tor-1", "tor-2", "tor-3"})
  void aDenyOnAnyOfTheFourSwitchesLosesHalf(String device) {
    attachBothEnds();
    RecordId line = denyAt(10, device, 12);

    Answer answer = ask(0, 30);

    assertBlames(answer, 0.5, line);
    assertThat(answer.loss().at()).containsExactly(device);
    assertThat(answer.loss().began()).isEqualTo(instant(10));
  }

  @Test
  void theLineThatAnnouncesARackFromASwitchIsACauseOnlyIfTheLossCameWithIt() {
    attach(2, "tor-3");
    RecordId deny = denyAt(5, "tor-3", 12);
    RecordId announcement = fabric.at(20).addLine(60);
    fabric.derive("agg-1-0", member(2, "tor-3"), announcement);
    fabric.derive("agg-1-1", member(2, "tor-3"), announcement);

    assertBlames(ask(0, 40), 0.5, deny, announcement);
  }

  @Test
  void norIsItOneOfALossFurtherUpThatLeadsOnlyToThatSwitch() {
    attach(2, "tor-3");
    Tuple network = Tuple.of("network", Map.of("router", "tor-3", "prefix", rack(2)), Map.of());
    RecordId announcement =
        fabric.insert("config", network, new Source.Line("tor-3.conf", 7, "", "", ""));
    connectTor3By("side", announcement);

    RecordId deny = denyAt(20, "side", 12);

    assertBlames(ask(10, 40), 1.0 / 3, deny);
  }

  private void connectTor3By(String device, RecordId announcement) {
    fabric.insert("tor-0", Tuple.of("link", Map.of("peer", device), Map.of()), Source.INVENTORY);
    fabric.insert(device, Tuple.of("link", Map.of("peer", "tor-3"), Map.of()), Source.INVENTORY);
    fabric.derive(device, route("main", rack(2), "next", "tor-3"), announcement);
    fabric.derive("tor-0", member(2, device), announcement);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShareIsInDoubtWhileASwitchThatCannotShowItsPortHasNoSubnetInTheRack(boolean lostIt) {
    attach(0, "tor-1");
    Tuple unseen = Tuple.of("unseen", Map.of("part", "ports"), Map.of("advice", "probe"));
    fabric.insert("tor-1", unseen, Source.INVENTORY);
    if (lostIt) {
      fabric.underive("tor-1", route("main", rack(0), "local", ""), fabric.at(5).removeLine(50));
    }
    RecordId line = denyAt(10, "tor-0", 12);

    Answer answer = ask(0, 30);

    assertThat(answer.causes()).map(RootCause::vertex).containsExactly(line);
    assertThat(answer.complete()).isEqualTo(!lostIt);
  }

  @Test
  void aDenyAtEachEndLosesThreeQuarters() {
    attachBothEnds();

    RecordId first = denyAt(10, "tor-1", 12);
    RecordId second = denyAt(10, "tor-2", 13);

    assertBlames(ask(0, 30), 0.75, first, second);
  }

  @Test
  void oneOfThreeSwitchesTakesAThird() {
    attach(0, "tor-1");
    attach(0, "tor-3");

    RecordId line = denyAt(10, "tor-3", 12);

    assertBlames(ask(0, 30), 1.0 / 3, line);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tor-0", "tor-1"})
  void aDeadSwitchTakesNoPacketsWhileAnotherIsUp(String device) {
    attach(0, "tor-1");
    kill(10, device);

    assertThat(ask(0, 30).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(ask(20, 50).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void theOtherSwitchThenTakesThemAll() {
    attach(0, "tor-1");
    kill(10, "tor-0");

    RecordId line = denyAt(20, "tor-1", 12);

    assertBlames(ask(0, 40), 1, line);
  }

  @Test
  void allIsLostOnceBothAreDead() {
    attach(0, "tor-1");
    RecordId first = kill(10, "tor-0");
    RecordId last = kill(20, "tor-1");

    Answer answer = ask(0, 40);

    assertThat(answer.loss().share()).isEqualTo(1);
    assertThat(answer.loss().began()).isEqualTo(instant(20));
    assertThat(answer.causes()).map(RootCause::vertex).containsExactlyInAnyOrder(first, last);
  }

  @Test
  void aDeadSwitchOfTheDestinationThatIsRoutedAroundIsNoFault() {
    attachBothEnds();
    RecordId death = kill(10, "tor-2");
    fabric.at(10.5).underive("agg-1-0", member(2, "tor-2"), death);
    fabric.underive("agg-1-1", member(2, "tor-2"), death);

    assertThat(ask(0, 30).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aSwitchWhosePortToTheRackIsDownTakesNoPackets() {
    attach(0, "tor-1");
    Map<String, Object> outlet = Map.of("name", "rack-0", "prefix", rack(0));
    fabric.insert("tor-1", Tuple.of("outlet", outlet, Map.of()), Source.INVENTORY);
    RecordId shut = fabric.at(5).addLine(11);
    fabric.derive("tor-1", portDown("rack-0"), shut);
    denyAt(10, "tor-1", 12);
    fabric.underive("tor-1", portDown("rack-0"), fabric.at(40).removeLine(11));

    assertThat(ask(0, 30).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(ask(0, 60).loss().began()).isEqualTo(instant(40));
  }

  @Test
  void aLossBeginsWhenTheSwitchThatDeniesIsAttached() {
    denyAt(5, "tor-1", 12);
    fabric.at(20);
    attach(0, "tor-1");

    assertThat(ask(0, 15).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(ask(0, 40).loss().began()).isEqualTo(instant(20));
    assertThat(ask(50, 60).loss().began()).isEqualTo(instant(20));
  }

  @Test
  void andEndsWhenItIsDetached() {
    attach(0, "tor-1");
    denyAt(10, "tor-1", 12);
    fabric.at(30).add("inventory", Op.DELETE, attachment(0, "tor-1"), Source.INVENTORY);

    assertThat(ask(0, 50).loss().ended()).isEqualTo(instant(30));
    assertThat(ask(60, 70).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aLossIsFollowedBackAcrossAnAttachment() {
    RecordId line = denyAt(10, "tor-2", 12);
    fabric.at(20);
    attach(0, "tor-1");

    Answer answer = ask(100, 110);

    assertBlames(answer, 1, line);
    assertThat(answer.loss().began()).isEqualTo(instant(10));
  }

  @Test
  void anAttachmentForAnotherPrefixOfTheRackTakesNone() {
    Map<String, Object> key = Map.of("rack", 0, "switch", "tor-1", "prefix", "2001:db8::/64");
    fabric.insert("inventory", Tuple.of("attachment", key, Map.of()), Source.INVENTORY);
    denyAt(10, "tor-1", 12);

    assertThat(ask(0, 30).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  static List<Map<String, Object>> attachmentsThatAreNotFollowed() {
    return List.of(
        Map.of("rack", "0", "switch", "tor-1"),
        Map.of("rack", 0, "device", "tor-1"),
        Map.of("rack", 0, "switch", "tor-1", "prefix", rack(0).upperHalf()),
        Map.of("rack", 0, "switch", "tor-1", "prefix", "v4"));
  }

  @ParameterizedTest
  @MethodSource("attachmentsThatAreNotFollowed")
  void anAttachmentThatCannotBeFollowedIsNamed(Map<String, Object> key) {
    plug(0, "tor-1");
    fabric.insert("inventory", Tuple.of("attachment", key, Map.of()), Source.INVENTORY);
    denyAt(10, "tor-1", 12);

    Answer answer = ask(0, 30);

    assertThat(answer.missing()).containsExactly(new Missing("inventory", Reason.UNMODELLED));
    assertThat(answer.context().unmodelled().toString()).contains("attachment(");
  }

  @Test
  void soIsOneThatHasItsRackInItsValue() {
    plug(0, "tor-1");
    Tuple bySwitch = Tuple.of("attachment", Map.of("switch", "tor-1"), Map.of("rack", 0));
    fabric.insert("inventory", bySwitch, Source.INVENTORY);
    denyAt(10, "tor-1", 12);

    Answer answer = ask(0, 30);

    assertThat(answer.verdict()).isNotEqualTo(Verdict.NO_FAULT);
    assertThat(answer.missing()).containsExactly(new Missing("inventory", Reason.UNMODELLED));
    assertThat(answer.context().unmodelled().toString()).contains("'rack' is not in its key");
  }

  @Test
  void alsoIfItCameAfterAnEarlierQuestion() {
    Diagnoser diagnoser = new Diagnoser();
    Question question = Question.of("0", "2");
    assertThat(diagnoser.why(fabric.through(10), question).complete()).isTrue();

    Tuple bySwitch = Tuple.of("attachment", Map.of("switch", "tor-1"), Map.of("rack", 0));
    fabric.at(20).insert("inventory", bySwitch, Source.INVENTORY);

    assertThat(diagnoser.why(fabric.through(30), question).missing())
        .containsExactly(new Missing("inventory", Reason.UNMODELLED));
  }

  @Test
  void anotherRacksMiswrittenAttachmentCastsNoDoubt() {
    Tuple bySwitch = Tuple.of("attachment", Map.of("switch", "tor-0"), Map.of("rack", 1));
    fabric.insert("inventory", bySwitch, Source.INVENTORY);

    assertThat(ask(0, 30).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aSecondSwitchThatNeverRecordedLeavesTheAnswerIncomplete() {
    fabric.insert("inventory", attachment(0, "ghost"), Source.INVENTORY);

    assertThat(ask(0, 30).missing()).map(Missing::device).contains("ghost");
  }

  @Test
  void theCountsOfAllItsSwitchesAddUp() {
    attachBothEnds();
    denyAt(10, "tor-1", 12);
    for (int second = 0; second < 40; second++) {
      fabric.count("tor-0", second, null, 100);
      fabric.count("tor-1", second, null, 100);
      fabric.count("tor-2", second, Outcome.DELIVERED, second < 10 ? 100 : 50);
      fabric.count("tor-3", second, Outcome.DELIVERED, second < 10 ? 100 : 50);
      if (second >= 10) {
        fabric.count("tor-1", second, Outcome.ACL_DENY, 100);
      }
    }

    Answer answer = ask(0, 30);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.context().unexplained()).isNull();
    assertThat(answer.loss().share()).isEqualTo(0.5);
  }

  @Test
  void theCountsOfADeadSwitchAreNotMissed() {
    attach(0, "tor-1");
    for (int second = 0; second < 60; second++) {
      fabric.count("tor-0", second, null, second < 10 ? 100 : 200);
      fabric.count("tor-2", second, Outcome.DELIVERED, 200);
      if (second < 10) {
        fabric.count("tor-1", second, null, 100);
      }
    }
    kill(10, "tor-1");

    assertThat(ask(20, 40).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  private void listRackZeroOn(String device) {
    plug(0, device);
    Map<String, Object> key = Map.of("rack", 0, "prefix", rack(0));
    fabric.insert("inventory", Tuple.of("rack", key, Map.of("switch", device)), Source.INVENTORY);
  }

  @Test
  void aSecondListingDoesNotHideASwitchThatStillHasTheRack() {
    listRackZeroOn("tor-1");
    denyAt(10, "tor-0", 12);

    Answer answer = ask(5, 30);

    assertThat(answer.loss().at()).containsExactly("tor-0");
    assertThat(answer.missing()).contains(new Missing("inventory", Reason.UNMODELLED));
  }

  @Test
  void itIsAMoveOnceThatSwitchLetsTheRackGo() {
    listRackZeroOn("tor-1");
    Tuple attached = Tuple.of("attached", Map.of("prefix", rack(0)), Map.of());
    fabric.add("tor-0", Op.DELETE, attached, Source.INVENTORY);
    denyAt(10, "tor-0", 12);

    assertThat(ask(5, 30).verdict()).isEqualTo(Verdict.NO_FAULT);
  }
}
