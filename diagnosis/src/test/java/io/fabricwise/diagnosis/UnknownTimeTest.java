package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.member;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StreamKind;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Time that no record vouches for: of monitors, the inventory, and switches that come and go. */
class UnknownTimeTest {
  private static final Question WHY = Question.of("0", "2");
  private static final RecordId ANNOUNCED = new RecordId("config", 1, 3);
  private static final Tuple SPINE_DOWN =
      Tuple.of("switch_down", Map.of("device", "spine-1-1"), Map.of());

  private final TinyFabric fabric = new TinyFabric();

  private Answer ask(double since, double until) {
    return new Diagnoser().why(fabric.through(100), WHY.during(instant(since), instant(until)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"monitor", "inventory"})
  void whatALaggingMonitorOrInventoryHasNotSaidIsMissing(String device) {
    fabric.at(20).silence(device);

    assertThat(ask(1, 50).missing()).containsExactly(new Missing(device, Reason.LAGGING));
    assertThat(ask(1, 20).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(
            new Diagnoser()
                .lossSearch(fabric.history, fabric.history.devices())
                .losses(instant(1), instant(50), 10)
                .missing())
        .containsExactly(new Missing(device, Reason.LAGGING));
  }

  @ParameterizedTest
  @ValueSource(strings = {"monitor", "inventory"})
  void soIsAGapInEither(String device) {
    Tuple gap =
        Gaps.gap(StreamKind.STATE, TinyFabric.micros(20), TinyFabric.micros(30), "overload");
    fabric.at(30).add(device, Op.GAP, gap, null);
    fabric.add(device, Op.RESTATED, Gaps.RESTATED, null);

    assertThat(ask(1, 50).missing()).containsExactly(new Missing(device, Reason.GAP));
    assertThat(ask(30, 50).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void theMomentsBeforeADeathAreUnknownWhereverTheWindowEnds() {
    fabric.loseSpineAtFiveSeconds();

    assertThat(ask(1, 4.9).missing()).containsExactly(new Missing("spine-1-1", Reason.LAGGING));
    assertThat(ask(1, 50).missing()).containsExactly(new Missing("spine-1-1", Reason.LAGGING));
    assertThat(ask(1, 4.8).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "997, true", "950, false"})
  void unlessTheirPacketsWereCountedAndArrived(long delivered, boolean healthy) {
    fabric.traffic(3, 1_000, 1_000);
    fabric.traffic(4, 1_000, delivered);
    fabric.loseSpineAtFiveSeconds();

    assertThat(ask(1, 50).verdict()).isEqualTo(healthy ? Verdict.NO_FAULT : Verdict.UNKNOWN);
  }

  @Test
  void soAreThoseAfterItsReturn() {
    fabric.loseSpineAtFiveSeconds();
    Source up = new Source.Event("switch_up", List.of("spine-1-1"), "");
    RecordId back = fabric.at(20).add("monitor", Op.DELETE, SPINE_DOWN, up);
    fabric.at(20.1).derive("agg-0-1", member(2, "spine-1-1"), back);

    assertThat(ask(10, 22).missing()).containsExactly(new Missing("spine-1-1", Reason.LAGGING));
  }

  /** Rack 2's packets also take spine-9 from second 10, which records from second 40. */
  private void addSpineThatRecordsLate() {
    fabric.at(10).insert("agg-0-0", link("spine-9"), Source.INVENTORY);
    fabric.derive("agg-0-0", member(2, "spine-9"), ANNOUNCED);
    fabric.at(40).insert("spine-9", link("agg-1-0"), Source.INVENTORY);
    fabric.derive("spine-9", route("main", rack(2), "next", "agg-1-0"), ANNOUNCED);
  }

  private static Tuple link(String peer) {
    return Tuple.of("link", Map.of("peer", peer), Map.of());
  }

  @Test
  void aSwitchIsUnknownBeforeItsFirstRecord() {
    addSpineThatRecordsLate();

    assertThat(ask(1, 50).loss()).isNull();
    assertThat(ask(1, 50).missing()).containsExactly(new Missing("spine-9", Reason.UNRECORDED));
    assertThat(ask(40, 50).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aRealOutageMeanwhileKeepsItsOwnBeginning() {
    addSpineThatRecordsLate();
    RecordId line = fabric.at(20).addLine(12);
    fabric.derive("tor-0", deny(rack(2), 0), line);

    assertThat(ask(1, 50).causes()).extracting(RootCause::vertex).containsExactly(line);
    assertThat(ask(1, 50).loss().began()).isIn(instant(20), null);
    assertThat(ask(1, 50).context().earlier()).isEmpty();
  }

  @Test
  void aRestartThatIsNeverSaidToBeOverHidesNoFaultWhileItRestates() {
    RecordId line = fabric.at(10).addLine(12);
    fabric.derive("tor-2", deny(rack(2), 0), line);
    fabric.through(29);
    fabric.at(30).restartWith("tor-2", Tuple.of("attached", Map.of("prefix", rack(2)), Map.of()));
    fabric.install("tor-2", 2, ANNOUNCED);
    fabric.at(33).derive("tor-2", deny(rack(2), 0), line);

    assertThat(ask(31, 32).missing()).contains(new Missing("tor-2", Reason.GAP));
    assertThat(ask(1, 50).loss().began()).isEqualTo(instant(10));
    assertThat(ask(1, 50).complete()).isTrue();
  }

  @Test
  void norDoesASecondThatComesBeforeTheFirstHadRestated() {
    RecordId line = fabric.at(10).addLine(12);
    fabric.derive("tor-2", deny(rack(2), 0), line);
    Tuple attached = Tuple.of("attached", Map.of("prefix", rack(2)), Map.of());
    fabric.through(19);
    fabric.at(20).restartWith("tor-2", attached);
    fabric.through(29);
    fabric.at(30).restartWith("tor-2", attached);
    fabric.install("tor-2", 2, ANNOUNCED);
    fabric.at(33).derive("tor-2", deny(rack(2), 0), line);

    assertThat(ask(31, 32).missing()).contains(new Missing("tor-2", Reason.GAP));
    assertThat(ask(40, 50).loss().began()).isEqualTo(instant(10));
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 40})
  void anOutageThatOutlastsItsControllersListingKeepsItsCause(double since) {
    RecordId deploy =
        fabric
            .at(10)
            .insert(
                "app",
                Tuple.of("deploy", Map.of("app", "routing"), Map.of("version", "2.0")),
                new Source.Deploy("routing", "2.0"));
    fabric.underive("tor-0", route("main", rack(2), "group", "to-2"), deploy);
    Tuple listed = Tuple.of("controller", Map.of("device", "app"), Map.of("app", "routing"));
    fabric.at(30).add("inventory", Op.DELETE, listed, Source.INVENTORY);

    assertThat(ask(since, 50).causes()).extracting(RootCause::vertex).containsExactly(deploy);
  }

  @Test
  void andOneThatOutlastsItsMonitorItsBeginning() {
    Source down = new Source.Event("switch_down", List.of("spine-1-1"), "");
    fabric.at(10).insert("monitor", SPINE_DOWN, down);
    Tuple old = Tuple.of("monitor", Map.of("device", "monitor"), Map.of());
    fabric.at(30).add("inventory", Op.DELETE, old, Source.INVENTORY);
    fabric.insert(
        "inventory", Tuple.of("monitor", Map.of("device", "new"), Map.of()), Source.INVENTORY);
    fabric.insert("new", SPINE_DOWN, down);

    assertThat(ask(40, 50).loss().began()).isEqualTo(instant(10));
  }

  @Test
  void twoLossesOnEitherSideOfARestartAreNotOne() {
    RecordId first = fabric.at(10).addLine(12);
    fabric.derive("tor-2", deny(rack(2), 0), first);
    fabric.through(15);
    fabric.underive("tor-2", deny(rack(2), 0), fabric.at(20).removeLine(12));
    RecordId second = fabric.at(30).addLine(13);
    fabric.derive("tor-2", deny(rack(2), 0), second);
    fabric.at(40).restart("tor-2", 40);
    fabric.insert(
        "tor-2", Tuple.of("attached", Map.of("prefix", rack(2)), Map.of()), Source.INVENTORY);
    fabric.install("tor-2", 2, ANNOUNCED);
    fabric.derive("tor-2", deny(rack(2), 0), second);
    fabric.at(41).add("tor-2", Op.RESTATED, Gaps.RESTATED, null);

    assertThat(ask(60, 70).causes()).extracting(RootCause::vertex).containsExactly(second);
    assertThat(ask(60, 70).loss().began()).isNull();
  }

  @Test
  void aRetiredMonitorStillExplainsItsOutageAndItsWordEndsWithIt() {
    Source down = new Source.Event("switch_down", List.of("spine-1-1"), "");
    RecordId death = fabric.at(10).insert("monitor", SPINE_DOWN, down);
    Tuple listed = Tuple.of("monitor", Map.of("device", "monitor"), Map.of());
    fabric.at(30).add("inventory", Op.DELETE, listed, Source.INVENTORY);
    fabric.silence("monitor");

    Answer answer = ask(1, 50);

    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(death);
    assertThat(answer.loss().symptom()).isEqualTo(Outcome.DEAD_NEXT_HOP);
    assertThat(answer.loss().ended()).isEqualTo(instant(30));
    assertThat(answer.complete()).isTrue();
  }

  @Test
  void aRetiredControllersDeployIsStillBlamed() {
    Tuple route = route("main", rack(2), "group", "to-2");
    RecordId deploy =
        fabric
            .at(10)
            .insert(
                "app",
                Tuple.of("deploy", Map.of("app", "routing"), Map.of("version", "2.0")),
                new Source.Deploy("routing", "2.0"));
    fabric.underive("tor-0", route, deploy);
    fabric.at(20).derive("tor-0", route, fabric.addLine(12));
    Tuple listed = Tuple.of("controller", Map.of("device", "app"), Map.of("app", "routing"));
    fabric.at(30).add("inventory", Op.DELETE, listed, Source.INVENTORY);

    assertThat(ask(1, 25).causes()).extracting(RootCause::vertex).containsExactly(deploy);
    assertThat(ask(1, 50).causes()).isEqualTo(ask(1, 25).causes());
  }
}
