package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.model.StreamKind.COUNTS;
import static io.fabricwise.model.StreamKind.PACKETS;
import static io.fabricwise.model.StreamKind.STATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fabricwise.diagnosis.lists.LossSearch;
import io.fabricwise.diagnosis.lists.TrafficSearch;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.TrafficChart;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts and packets that are unknown or unread are taken neither for silence nor for health. */
class UnknownCountsTest extends FilterCase {
  private static final Tuple SECOND_SWITCH =
      Tuple.of("attachment", Map.of("rack", 0, "switch", "tor-1"), Map.of());

  private static Question since(int second) {
    return Question.of("0", "2").during(instant(second), instant(50));
  }

  private static Answer why(History history, int since) {
    return new Diagnoser().why(history, since(since));
  }

  private LossList losses(History history, int since) {
    return new Diagnoser()
        .lossSearch(history, fabric.history.devices())
        .losses(instant(since), instant(50), 100);
  }

  private static List<Long> lost(LossList list) {
    return list.pairs().stream()
        .filter(pair -> pair.racks().equals(TinyFabric.PAIR))
        .map(LossList.Pair::lost)
        .toList();
  }

  /** A switch loses half of the packets. Those of a silent loss go in and do not come out. */
  private void loseHalf(String device, Outcome how, int from, int to) {
    for (int second = from; second < to; second++) {
      fabric.traffic(second, 1_000, 500);
      if (how == Outcome.SILENT) {
        fabric.transit(device, second, 500, 0);
      } else {
        fabric.count(device, second, how, 500);
      }
    }
  }

  private void deliverAll(int from, int to) {
    drop("tor-2", from, to, 0);
    IntStream.range(from, to).forEach(second -> fabric.transit("spine-0-0", second, 500, 500));
  }

  private void killTheSecondSwitch(double second) {
    fabric.insert("inventory", SECOND_SWITCH, Source.INVENTORY);
    fabric.at(second).silence("tor-1");
    fabric.insert(
        "monitor",
        Tuple.of("switch_down", Map.of("device", "tor-1"), Map.of()),
        new Source.Event("switch_down", List.of("tor-1"), ""));
  }

  @Test
  void aSourcesDeadSecondSwitchHidesNoCounts() {
    deliverAll(0, 30);
    loseHalf("spine-0-0", Outcome.SILENT, 30, 55);
    killTheSecondSwitch(10);
    History history = fabric.through(60);

    assertThat(why(history, 20).verdict()).isEqualTo(Verdict.UNEXPLAINED);
    assertThat(why(history, 20).loss().at()).containsExactly("spine-0-0");
    assertThat(lost(losses(history, 20))).containsExactly(10_000L);
    assertThat(TrafficSearch.chart(history, since(20)).missing()).isEmpty();
    assertThat(TrafficSearch.chart(history, since(20)).spans()).hasSize(30);
  }

  /** W1060. The other source's counts show the first loss, and only the spine's the second. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLastSecondOfASourcesSecondSwitchHidesNoLoss(boolean inThePairsCounts) {
    deliverAll(0, 9);
    fabric.traffic(9, 500, inThePairsCounts ? 0 : 500);
    fabric.transit("spine-0-0", 9, inThePairsCounts ? 0 : 500, 0);
    deliverAll(10, 55);
    killTheSecondSwitch(10);

    assertThat(why(fabric.through(60), 2).missing()).map(Missing::device).containsOnly("tor-1");
  }

  /** W1142. The packets that were lost are those whose sending was never reported. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesItFromAListOfManyRacks(boolean lost) {
    for (int rack = 4; rack <= LossSearch.MAX_RACKS; rack++) {
      Map<String, Object> key = Map.of("rack", rack, "prefix", TinyFabric.rack(rack));
      fabric.insert(
          "inventory", Tuple.of("rack", key, Map.of("switch", "tor-3")), Source.INVENTORY);
    }
    deliverAll(0, 55);
    fabric.transit("spine-0-0", 9, 500, lost ? 0 : 500);
    killTheSecondSwitch(10);

    assertThat(losses(fabric.through(60), 2).missing())
        .isEqualTo(lost ? List.of(new Missing("tor-1", Reason.LAGGING)) : List.of());
  }

  /** W1063. */
  @Test
  void aStandingDenyHidesNoCountedLossFromAQuestionAboutAPort() {
    TinyFabric fresh = new TinyFabric(0);
    fresh.derive("tor-2", TinyFabric.deny(TinyFabric.rack(2).host(66), 0), fresh.addLine(11));
    IntStream.range(0, 55).forEach(it -> fresh.traffic(it, 400, it / 10 == 3 ? 0 : 400));

    assertThat(new Diagnoser().why(fresh.through(60), since(2).narrowed(443, null, null)).missing())
        .contains(new Missing("tor-0", Reason.UNRECORDED));
  }

  /** W1091. */
  @Test
  void aPairThatCountedNoReplyDoesNotShowThatNoneIsDenied() {
    TinyFabric fresh = new TinyFabric(0);
    Map<String, Object> key = new HashMap<>(TinyFabric.deny(TinyFabric.rack(0), 0).keyFields());
    key.put("protocol", 6);
    fresh.derive("tor-0", Tuple.of("acl", key, Map.of("action", "deny")), fresh.addLine(11));
    IntStream.range(0, 55).forEach(second -> fresh.traffic(second, 1_000, 1_000));

    assertThat(why(fresh.through(60), 2).context().wayBack().at()).containsExactly("tor-0");
  }

  @Test
  void aChartThatLeavesOutTheSecondOfItsDeathIsIncomplete() {
    deliverAll(0, 55);
    killTheSecondSwitch(10);

    assertThat(TrafficSearch.chart(fabric.through(60), since(2)).missing())
        .map(Missing::device)
        .containsExactly("tor-1");
    assertThat(why(fabric.history, 2).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aSwitchThatWasDetachedIsNoLongerNeeded() {
    deliverAll(0, 30);
    drop("tor-2", 30, 55, 1_000);
    fabric.insert("inventory", SECOND_SWITCH, Source.INVENTORY);
    fabric.at(10).add("inventory", Op.DELETE, SECOND_SWITCH, Source.INVENTORY);
    fabric.at(20).silence("tor-1");
    shut(30, "tor-2", 0);
    History history = fabric.through(60);

    assertThat(TrafficSearch.chart(history, since(2)).missing()).isEmpty();
    assertThat(lost(losses(history, 2))).containsExactly(20_000L);
  }

  @Test
  void aPortWhoseDropsMayLieInAGapIsNotUnused() {
    shut(0, "tor-2", 23);
    shut(15, "tor-2", 443);
    deliverAll(0, 15);
    drop("tor-2", 15, 21, 500);
    deliverAll(21, 55);
    History history = Withheld.gap(fabric.through(60), "tor-2", COUNTS, 13, 24);

    assertThat(why(history, 28).missing()).contains(new Missing("tor-2", Reason.GAP));
    assertThat(losses(history, 28).missing()).contains(new Missing("tor-2", Reason.GAP));
  }

  @Test
  void norIfTheSourceShedTheSameSeconds() {
    shut(15, "tor-2", 443);
    deliverAll(0, 13);
    deliverAll(24, 55);
    for (String device : List.of("tor-0", "tor-2")) {
      fabric.at(24).add(device, Op.GAP, Gaps.gap(COUNTS, micros(13), micros(23), "shed"), null);
    }

    assertThat(why(fabric.through(60), 28).missing()).contains(new Missing("tor-2", Reason.GAP));
  }

  @ParameterizedTest
  @CsvSource({"tor-0, 0", "tor-0, 500", "tor-2, 0", "tor-2, 500"})
  void aShortGapOfAFiltersSwitchMayHoldItsOnlyUse(String filtering, int dropped) {
    shut(0, filtering, 23);
    deliverAll(0, 20);
    drop(filtering, 20, 22, dropped);
    deliverAll(22, 55);

    Answer whole = why(fabric.through(60), 40);

    assertThat(whole.missing()).isEmpty();
    assertThat(whole.verdict()).isEqualTo(dropped == 0 ? Verdict.NO_FAULT : Verdict.CAUSE);
    assertThat(why(Withheld.gap(fabric.history, filtering, COUNTS, 20, 22), 40).missing())
        .containsExactly(new Missing(filtering, Reason.GAP));
  }

  /** C975. */
  @Test
  void itPutsOnlyThatFiltersHeadersInDoubtAndOnlyForAnHour() {
    shut(0, "tor-0", 23);
    deliverAll(0, 5_005);
    History whole = fabric.through(5_010);
    History restarted = Withheld.gap(fabric.history, "tor-0", COUNTS, 1_000, 1_002);
    Question soon = Question.of("0", "2").during(instant(1_180), instant(1_198));
    Function<History, List<Missing>> lackedByLosses =
        history ->
            new Diagnoser()
                .lossSearch(history, fabric.history.devices())
                .losses(instant(1_180), instant(1_198), 100)
                .missing();
    Missing gap = new Missing("tor-0", Reason.GAP);

    assertThat(new Diagnoser().why(restarted, soon).missing()).containsExactly(gap);
    assertThat(lackedByLosses.apply(restarted)).containsExactly(gap);
    assertThat(lackedByLosses.apply(whole)).isEmpty();
    assertThat(
            List.of(
                new Diagnoser().why(whole, soon),
                new Diagnoser().why(restarted, soon.narrowed(443, null, null)),
                new Diagnoser().why(restarted, soon.during(instant(4_982), instant(5_000)))))
        .map(Answer::verdict, Answer::missing)
        .containsOnly(tuple(Verdict.NO_FAULT, List.of()));
  }

  @Test
  void dropsUnderTablesThatAreNotKnownMakeNoShare() {
    shut(10, "tor-2", 443);
    drop("tor-2", 10, 20, 100);
    drop("tor-2", 20, 40, 900);
    drop("tor-2", 40, 55, 100);

    Answer answer = why(Withheld.gap(fabric.through(60), "tor-2", STATE, 20, 40), 2);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.loss().share()).isEqualTo(0.1);
  }

  @ParameterizedTest
  @CsvSource({"agg-0-0, false", "agg-0-0, true", "tor-0, false", "tor-0, true"})
  void oneSwitchsShedOrLateCountsDoNotMoveAShare(String device, boolean late) {
    RecordId line = fabric.at(10).addLine(100);
    List<String> droppers = List.of("agg-0-0", "agg-0-1");
    droppers.forEach(agg -> fabric.derive(agg, TinyFabric.deny(TinyFabric.rack(2), 443), line));
    for (int second = 10; second < 55; second++) {
      fabric.traffic(second, 1_000, 700);
      for (String agg : droppers) {
        fabric.count(agg, second, Outcome.ACL_DENY, 150);
      }
    }

    History history =
        late
            ? Withheld.late(fabric.through(60), device, COUNTS, 30)
            : Withheld.gap(fabric.through(60), device, COUNTS, 20, 40);

    assertThat(why(history, 2).loss().share()).isEqualTo(0.3);
  }

  @Test
  void theImpactOfARecordThatMayStillComeIsIncomplete() {
    RecordId line = shut(10, "tor-2", 0);
    History history = Withheld.late(fabric.through(60), "config", STATE, 5);

    LossList impact =
        new Diagnoser()
            .lossSearch(history, fabric.history.devices())
            .impact(line.toString(), null, null, 100);

    assertThat(impact.missing()).map(Missing::device).containsOnly("config");
  }

  @ParameterizedTest
  @CsvSource({"0, NO_FAULT, true", "500, CAUSE, false"})
  void anotherSwitchsGapMattersOnlyIfTheFilterDroppedSomeInIt(
      int dropped, Verdict verdict, boolean complete) {
    shut(15, "tor-2", 443);
    deliverAll(0, 15);
    drop("tor-2", 15, 21, dropped);
    deliverAll(21, 55);

    Answer answer = why(Withheld.gap(fabric.through(60), "tor-0", COUNTS, 13, 24), 28);

    assertThat(answer.verdict()).isEqualTo(verdict);
    assertThat(answer.complete()).isEqualTo(complete);
  }

  @ParameterizedTest
  @CsvSource({"tor-0, 2", "tor-2, 2", "tor-2, 30"})
  void aSilentLossThatBeganInAGapHasNoKnownBeginning(String shedding, int since) {
    deliverAll(0, 10);
    loseHalf("spine-0-0", Outcome.SILENT, 10, 55);

    Answer answer = why(Withheld.gap(fabric.through(60), shedding, COUNTS, 8, 24), since);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.loss().began()).isNull();
  }

  @Test
  void norHasOneThatMayHavePausedInIt() {
    deliverAll(0, 10);
    loseHalf("spine-0-0", Outcome.SILENT, 10, 20);
    deliverAll(20, 30);
    loseHalf("spine-0-0", Outcome.SILENT, 30, 55);

    assertThat(why(Withheld.gap(fabric.through(60), "tor-2", COUNTS, 18, 32), 2).loss().began())
        .isNull();
    assertThat(why(Withheld.gap(fabric.history, "tor-2", COUNTS, 18, 25), 2).loss().began())
        .isEqualTo(instant(30));
  }

  @ParameterizedTest
  @ValueSource(strings = {"spine-0-0", "tor-3"})
  void shedDropsAreNoSilentLoss(String dropper) {
    deliverAll(0, 10);
    loseHalf(dropper, Outcome.NO_ROUTE, 10, 55);
    History history = Withheld.gap(fabric.through(60), dropper, COUNTS, 8, 40);

    assertThat(why(history, 2).missing()).containsExactly(new Missing(dropper, Reason.GAP));
    assertThat(losses(history, 2).missing()).containsExactly(new Missing(dropper, Reason.GAP));
  }

  @ParameterizedTest
  @CsvSource({"tor-3, 0, true", "tor-3, 2, true", "tor-3, 21, false", "spine-0-0, 0, false"})
  void aGapOffTheWayMattersToASilentLossOnlyIfItCouldChangeTheSymptom(
      String unheard, int secondsOfDrops, boolean complete) {
    deliverAll(0, 10);
    IntStream.range(10, 55).forEach(second -> fabric.traffic(second, 1_000, 500));
    IntStream.range(20, 20 + secondsOfDrops)
        .forEach(second -> fabric.count(unheard, second, Outcome.NO_ROUTE, 500));
    Answer whole = why(fabric.through(60), 2);
    History history = Withheld.gap(fabric.history, unheard, COUNTS, 20, 22);

    List<Missing> missing = complete ? List.of() : List.of(new Missing(unheard, Reason.GAP));
    assertThat(why(history, 2).missing()).isEqualTo(missing);
    if (complete) {
      assertThat(why(history, 2).verdict()).isEqualTo(Verdict.UNEXPLAINED);
      assertThat(why(history, 2).loss()).isEqualTo(whole.loss());
    }
  }

  @Test
  void gapsOffTheWayAreAddedUp() {
    deliverAll(0, 10);
    IntStream.range(10, 55).forEach(second -> fabric.traffic(second, 1_000, 500));
    fabric.at(22).add("tor-1", Op.GAP, Gaps.gap(COUNTS, micros(10), micros(22), "shed"), null);
    fabric.at(34).add("tor-3", Op.GAP, Gaps.gap(COUNTS, micros(22), micros(34), "shed"), null);

    assertThat(why(fabric.through(60), 2).missing())
        .map(Missing::device)
        .containsOnly("tor-1", "tor-3");
  }

  @Test
  void aGapIsNoLackWhileAnotherSwitchAccountsForTheLoss() {
    deliverAll(0, 10);
    loseHalf("spine-0-0", Outcome.SILENT, 10, 55);
    History history = Withheld.gap(fabric.through(60), "spine-1-1", COUNTS, 8, 40);

    assertThat(why(history, 2).missing()).isEmpty();
    assertThat(TrafficSearch.chart(history, since(2)).missing()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSwitchOffTheWayThatCountedPacketsIsNeededToListThem(boolean statesAGap) {
    loseHalf("tor-3", Outcome.NO_ROUTE, 0, 55);
    if (statesAGap) {
      fabric.at(40).add("tor-3", Op.GAP, Gaps.gap(PACKETS, micros(30), micros(40), "shed"), null);
    }
    History history = Withheld.late(fabric.through(60), "tor-3", PACKETS, 5);

    assertThat(new Diagnoser().packets(history, fabric.history.devices(), since(20), 9).missing())
        .containsExactly(new Missing("tor-3", statesAGap ? Reason.GAP : Reason.LAGGING));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void silenceDoesNotStandInForPacketsThatAreShedOrLate(boolean shed) {
    shut(3, "tor-2", 873);
    RecordId innocent = shut(20, "tor-2", 23);
    deliverAll(0, 23);
    drop("tor-2", 23, 33, 200);
    recordDenied(873, 23, 33);
    deliverAll(33, 55);
    History history =
        shed
            ? Withheld.gap(fabric.through(60), "tor-2", PACKETS, 18, 37)
            : Withheld.late(fabric.through(60), "tor-2", PACKETS, 18);

    LossList impact =
        new Diagnoser()
            .lossSearch(history, fabric.history.devices())
            .impact(innocent.toString(), instant(1), instant(50), 100);

    assertThat(why(history, 1).missing()).map(Missing::device).containsOnly("tor-2");
    assertThat(impact.missing()).map(Missing::device).containsOnly("tor-2");
    assertThat(lost(impact)).isEmpty();
  }

  @Test
  void aPortWhoseClientsGaveUpIsNotClearedByTheReopeningOfAnother() {
    assertTheShutPortMayBeInUse(320);
  }

  @Test
  void norIfTheOthersDropsTookOverInThatVerySecond() {
    assertTheShutPortMayBeInUse(300);
  }

  private void assertTheShutPortMayBeInUse(int droppedAtFirst) {
    RuleApp app = new RuleApp(fabric, FILTERS);
    app.put(10, filter("backup", 900, 873, "deny"));
    app.put(10, filter("web", 900, 443, "deny"));
    app.remove(30, filter("web", 900, 443, "deny"));
    deliverAll(0, 10);
    drop("tor-2", 10, 12, droppedAtFirst);
    drop("tor-2", 12, 30, 300);
    deliverAll(30, 55);

    Answer answer = why(Withheld.expiredPackets(fabric.through(60), "tor-2", 55), 40);

    assertThat(answer.missing()).map(Missing::device).containsExactly("tor-2");
    assertThat(answer.context().unused()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 15, 30, 42, 48})
  void anOutageThatOutlastsAGapHasOneBeginningInEveryWindow(int since) {
    shut(10, "tor-2", 0);

    Answer answer = why(Withheld.gap(fabric.through(60), "tor-2", STATE, 20, 40), since);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.loss().began()).isEqualTo(instant(10));
  }

  @ParameterizedTest
  @ValueSource(strings = {"spine-0-0", "tor-3"})
  void aChartHasTheDropsOfASwitchWhereTheTablesEndNone(String dropper) {
    loseHalf(dropper, Outcome.NO_ROUTE, 0, 55);

    TrafficChart chart = TrafficSearch.chart(fabric.through(60), since(20));

    assertThat(chart.missing()).isEmpty();
    assertThat(chart.spans()).hasSize(30).map(TrafficChart.Span::dropped).containsOnly(500L);
    assertThat(
            TrafficSearch.chart(Withheld.late(fabric.history, dropper, COUNTS, 5), since(20))
                .missing())
        .containsExactly(new Missing(dropper, Reason.LAGGING));
  }

  @Test
  void packetsThatArriveAgainstTheTablesAreCountedAsDelivered() {
    shut(0, "tor-0", 0);
    deliverAll(0, 55);

    assertThat(TrafficSearch.chart(fabric.through(60), since(20)).spans())
        .map(TrafficChart.Span::sent, TrafficChart.Span::delivered)
        .containsOnly(tuple(1_000L, 1_000L));
    assertThat(why(fabric.history, 20).context().traffic().delivered()).isEqualTo(29_000);
    assertThat(losses(fabric.history, 20).complete()).isFalse();
  }
}
