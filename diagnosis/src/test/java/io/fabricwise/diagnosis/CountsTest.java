package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the counts add to the tables. */
class CountsTest {
  private final TinyFabric fabric = new TinyFabric();

  private Answer askAt(double seconds) {
    return new Diagnoser().why(fabric.through(seconds), Question.of("0", "2"));
  }

  @Test
  void silentLossIsPlacedWhereABucketDoesNotAddUp() {
    for (int second = 0; second < 20; second++) {
      long lost = second >= 8 && second < 14 ? 500 : 0;
      fabric.traffic(second, 2_000, 1_999 - lost);
      fabric.transit("spine-1-0", second, 600, 600 - lost);
      // A busy switch loses more in the background than the bad one does.
      fabric.transit("agg-0-0", second, 2_000_000, 1_999_000);
    }

    Answer answer = askAt(21);

    assertThat(answer.verdict()).isEqualTo(Verdict.UNEXPLAINED);
    assertThat(answer.loss())
        .isEqualTo(
            new Loss(
                Outcome.SILENT,
                List.of("spine-1-0"),
                0.25,
                instant(8),
                instant(14),
                Loss.Evidence.OBSERVED,
                List.of()));
  }

  @Test
  void secondsOfLossShowInAWindowOfDays() {
    int end = 2 * 86_400 + 600;
    // The loss lies across the edge between two of the days that are read.
    for (int second = 0; second < end - 1; second++) {
      fabric.traffic(second, 100, second >= 598 && second < 603 ? 50 : 100);
    }

    Answer answer = askAboutAllOf(end);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.loss())
        .extracting(Loss::symptom, Loss::share, Loss::began, Loss::ended)
        .containsExactly(Outcome.SILENT, 0.5, instant(598), instant(603));
    assertThat(answer.context().traffic().sent()).isEqualTo(100L * (end - 1));
    assertThat(answer.context().traffic().delivered()).isEqualTo(100L * (end - 1) - 250);
  }

  @Test
  void aLongSilentLossIsPlacedWhereItIsAtTheEnd() {
    for (int second = 0; second < 4_000; second += 2) {
      fabric.traffic(second, 100, 50);
      fabric.transit(second < 2_000 ? "spine-0-0" : "spine-1-0", second, 50, 0);
    }

    assertThat(askAboutAllOf(4_001).loss().at()).containsExactly("spine-1-0");
  }

  @Test
  void aWindowWithTooManyLossySecondsIsIncomplete() {
    int end = 6 * 86_400;
    for (int second = 0; second < end - 1; second++) {
      fabric.traffic(second, 10_000, 9_999);
    }

    assertThat(askAboutAllOf(end).missing())
        .containsExactly(new Missing("tor-0", Reason.TOO_LARGE));
  }

  private Answer askAboutAllOf(double seconds) {
    return new Diagnoser()
        .why(fabric.through(seconds), Question.of("0", "2").during(instant(0), instant(seconds)));
  }

  @Test
  void aShortFaultInsideASilentLossDoesNotLendItItsSymptom() {
    Tuple discard = TinyFabric.route("pinned", rack(2), "discard", "");
    fabric.derive("tor-0", discard, fabric.at(4.2).addLine(13));
    fabric.underive("tor-0", discard, fabric.at(4.9).removeLine(13));
    fabric.count("tor-0", 4, Outcome.DISCARD, 1_400);
    for (int second = 0; second < 10; second++) {
      fabric.traffic(second, 2_000, second == 4 ? 590 : 1_960);
      fabric.transit("tor-2", second, 2_000, 1_960);
    }

    Answer answer = askAt(11);

    assertThat(answer.loss().symptom()).isEqualTo(Outcome.SILENT);
    assertThat(answer.loss().at()).containsExactly("tor-2");
    assertThat(answer.context().earlier())
        .extracting(Loss::symptom)
        .containsExactly(Outcome.SILENT, Outcome.DISCARD);
  }

  /** Two links fail and are routed around, which leaves seconds 3 to 6 unsteady. */
  private void rerouteTwice() {
    for (int plane = 0; plane < 2; plane++) {
      String agg = "agg-0-" + plane;
      String spine = "spine-" + plane + "-1";
      RecordId cut = fabric.at(4 + 2 * plane).link(Op.INSERT, agg, spine);
      fabric.at(4.1 + 2 * plane).underive(agg, TinyFabric.member(2, spine), cut);
    }
  }

  @Test
  void transientsDoNotHideASilentLoss() {
    rerouteTwice();
    for (int second = 0; second < 12; second++) {
      fabric.traffic(second, 1_000, second >= 3 && second <= 6 ? 700 : 1_000);
    }

    assertThat(askAt(13).loss())
        .extracting(Loss::symptom, Loss::began, Loss::ended)
        .containsExactly(Outcome.SILENT, instant(3), instant(7));
  }

  @Test
  void whatTransientsLoseUncountedIsNoSilentLoss() {
    rerouteTwice();
    for (int second = 0; second < 12; second++) {
      // A large flow meets the first failure, and an even share of the packets the second.
      fabric.traffic(second, 1_000, second == 4 ? 600 : second == 6 ? 970 : 1_000);
    }

    assertThat(askAt(13).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void oneSecondOfSilentLossShowsThroughATransient() {
    rerouteTwice();
    fabric.traffic(3, 1_000, 1_000);
    fabric.traffic(4, 1_000, 400);
    fabric.transit("agg-1-0", 4, 700, 100);

    assertThat(askAbout(0, 5).loss())
        .extracting(Loss::symptom, Loss::at, Loss::began)
        .containsExactly(Outcome.SILENT, List.of("agg-1-0"), instant(4));
  }

  @Test
  void lossIsPutDownToATransientOnlyIfEverySwitchHasCounted() {
    rerouteTwice();
    fabric.traffic(4, 1_000, 400);
    loseCounts("agg-1-0", 4);

    assertThat(askAbout(0, 10).missing()).containsExactly(new Missing("agg-1-0", Reason.GAP));
  }

  private void loseCounts(String device, int second) {
    long from = TinyFabric.micros(second);
    long to = TinyFabric.micros(second + 1) - 1;
    fabric.at(second + 10).add(device, Op.GAP, Gaps.gap(StreamKind.COUNTS, from, to, "lost"), null);
  }

  /** The records are the same whether that switch lost all of the second's packets or none. */
  @ParameterizedTest
  @CsvSource({"tor-0,tor-2,DELIVERED", "tor-2,tor-0,"})
  void aSecondThatEitherEndDidNotCountMayHideTheLatestLoss(
      String restarted, String other, Outcome counted) {
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(1).addLine(12));
    fabric.underive("tor-2", deny(rack(2), 0), fabric.at(2).removeLine(12));
    fabric.traffic(4, 1_000, 1_000);
    fabric.count(other, 5, counted, 1_000);
    fabric.traffic(6, 1_000, 1_000);
    loseCounts(restarted, 5);

    assertThat(askAbout(0, 8).missing()).containsExactly(new Missing(restarted, Reason.GAP));
    assertThat(askAbout(0, 5.1).complete()).isFalse();
    assertThat(askAbout(0, 4.9).complete()).isTrue();
    assertThat(askAbout(6, 8).complete()).isTrue();
  }

  @Test
  void theDestinationsCountsAreNotNeededWhileNothingIsSent() {
    fabric.traffic(4, 1_000, 1_000);
    loseCounts("tor-2", 5);

    assertThat(askAbout(0, 8).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(askAbout(0, 8).context().traffic().delivered()).isEqualTo(1_000);
  }

  @Test
  void aRestartTakesTheSecondThatItsLastMarkHadNotClosed() {
    fabric.traffic(3, 1_000, 1_000);
    fabric.count("tor-2", 4, Outcome.DELIVERED, 1_000);
    fabric.at(5.2).silence("tor-0");
    fabric.at(5.25).restart("tor-0", 5.2);

    assertThat(askAbout(0, 4).complete()).isTrue();
    assertThat(askAbout(0, 4.5).missing()).containsExactly(new Missing("tor-0", Reason.GAP));
  }

  private Answer askAbout(double since, double until) {
    return new Diagnoser()
        .why(fabric.through(100), Question.of("0", "2").during(instant(since), instant(until)));
  }

  @Test
  void aWindowLeavesOutASecondWhoseLossMayLieOutsideIt() {
    for (int second = 0; second < 30; second++) {
      fabric.traffic(second, 2_000, second >= 8 && second < 20 ? 1_400 : 2_000);
    }

    assertThat(askAbout(0, 8.4).window().until()).isEqualTo(instant(8));
    assertThat(askAbout(0, 8.4).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(askAbout(0, 9).verdict()).isEqualTo(Verdict.UNEXPLAINED);
    assertThat(askAbout(19.5, 30).window().since()).isEqualTo(instant(20));
    assertThat(askAbout(12.5, 13.5).verdict()).isEqualTo(Verdict.UNEXPLAINED);
    assertThat(askAbout(8.2, 8.7).complete()).isFalse();
  }

  @Test
  void dropsToAnUnknownNextHopAfterTheWindowDoNotShortenIt() {
    Tuple stray = TinyFabric.route("pinned", rack(2), "next", "nowhere");
    fabric.derive("tor-0", stray, fabric.at(5.8).addLine(13));
    fabric.traffic(5, 1_000, 800);
    fabric.count("tor-0", 5, Outcome.DEAD_NEXT_HOP, 200);

    assertThat(askAbout(0, 5.5).window().until()).isEqualTo(instant(5.5));
    assertThat(askAbout(0, 5.5).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(askAbout(0, 5.9).missing()).containsExactly(new Missing("tor-0", Reason.UNMODELLED));
  }

  @Test
  void aLiveWindowEndsWithTheLastClosedSecond() {
    fabric.traffic(8, 1_000, 1_000);

    assertThat(askAt(10.2).window().until()).isEqualTo(instant(9));
  }

  @ParameterizedTest
  @CsvSource({"14.0, 14.6", "14.3, 14.6", "14.3, 15.2"})
  void silentLossThatOutlastsARepairedFaultIsTheLatest(double repaired, double until) {
    fabric.derive("tor-2", deny(rack(2), 8080), fabric.at(8).addLine(12));
    fabric.underive("tor-2", deny(rack(2), 8080), fabric.at(repaired).removeLine(12));
    for (int second = 0; second < 30; second++) {
      long denied = second >= 8 && second < repaired ? 100 : 0;
      fabric.traffic(second, 1_000, (second < 3 ? 1_000 : 670) - denied);
      fabric.count("tor-2", second, Outcome.ACL_DENY, denied);
    }

    assertThat(askAbout(0, until).verdict()).isEqualTo(Verdict.UNEXPLAINED);
    assertThat(askAbout(0, 12).context().unexplained().began()).isEqualTo(instant(3));
  }

  @Test
  void oneLossySecondSoonAfterARepairIsTheLatestLoss() {
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(2).addLine(12));
    fabric.underive("tor-2", deny(rack(2), 0), fabric.at(3.85).removeLine(12));
    fabric.traffic(4, 2_000, 1_000);

    assertThat(askAbout(0, 5).verdict()).isEqualTo(Verdict.UNEXPLAINED);
  }

  @Test
  void aLossThatHasHadQuietSecondsIsNotOverAfterTwoMore() {
    for (int second = 0; second < 120; second++) {
      fabric.traffic(second, 200, second % 10 == 4 || second >= 98 ? 200 : 150);
    }

    assertThat(askAt(100.3).loss().ended()).isNull();
    assertThat(askAt(110).loss().ended()).isEqualTo(instant(98));
  }

  @Test
  void deniesOnEveryPortInUseLoseAllThePackets() {
    fabric.derive("tor-2", deny(rack(2), 443), fabric.at(2).addLine(12));
    for (int second = 2; second < 9; second++) {
      fabric.traffic(second, 1_000, 0);
      fabric.count("tor-2", second, Outcome.ACL_DENY, 1_000);
    }

    assertThat(askAt(10).loss().share()).isEqualTo(1);
  }

  @Test
  void oneFlowToAShutPortDoesNotShowThatAllAreLost() {
    fabric.derive("tor-2", deny(rack(2), 443), fabric.at(2).addLine(12));
    fabric.traffic(3, 25, 0);
    fabric.count("tor-2", 3, Outcome.ACL_DENY, 25);

    assertThat(askAt(10).loss().share()).isEqualTo(0.5);
  }

  @Test
  void aShareHasTheCountedDropsOfBothSymptoms() {
    fabric.derive("agg-0-0", deny(rack(2), 443), fabric.at(1).addLine(12));
    Tuple discard = TinyFabric.route("pinned", rack(2), "discard", "");
    fabric.derive("agg-0-0", discard, fabric.at(1).addLine(13));
    fabric.traffic(3, 1_000, 400);
    fabric.count("agg-0-0", 3, Outcome.ACL_DENY, 100);
    fabric.count("agg-0-0", 3, Outcome.DISCARD, 500);

    assertThat(askAt(10).loss().share()).isEqualTo(0.6);
  }

  @Test
  void aTransientDoesNotChangeAFaultsShare() {
    fabric.derive("tor-2", deny(rack(2), 443), fabric.at(2).addLine(12));
    for (int second = 2; second < 9; second++) {
      fabric.traffic(second, 1_000, 750);
      fabric.count("tor-2", second, Outcome.ACL_DENY, 250);
    }
    RecordId cut = fabric.at(9).link(Op.INSERT, "tor-0", "agg-0-0");
    fabric.at(12).underive("tor-0", TinyFabric.member(2, "agg-0-0"), cut);

    assertThat(askAbout(0, 9.4).loss().share()).isEqualTo(0.25);
  }

  @Test
  void countsThatAreNotKnownChangeNoProofAndAreNotGivenAsZero() {
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(2).addLine(12));
    fabric.traffic(1, 1_000, 1_000);
    Answer known = askAbout(0, 10);

    fabric.add(
        "tor-0",
        Op.GAP,
        Gaps.gap(StreamKind.COUNTS, TinyFabric.micros(0), TinyFabric.micros(50), "lost"),
        null);
    Answer unknown = askAbout(0, 10);

    assertThat(known.context().traffic().sent()).isEqualTo(1_000);
    assertThat(unknown.context().traffic()).isNull();
    assertThat(unknown.complete()).isTrue();
    assertThat(unknown.vertices()).isEqualTo(known.vertices());
  }

  @Test
  void aGapInTheCountsOfASwitchThatOnlyForwardsChangesNothing() {
    fabric.traffic(1, 1_000, 1_000);
    fabric
        .at(5)
        .add(
            "spine-0-0",
            Op.GAP,
            Gaps.gap(StreamKind.COUNTS, TinyFabric.micros(1), TinyFabric.micros(2), "lost"),
            null);
    RecordId cut = fabric.at(20).link(Op.INSERT, "spine-0-0", "agg-1-0");
    fabric.at(20.1).underive("agg-0-0", TinyFabric.member(2, "spine-0-0"), cut);

    assertThat(askAbout(0, 30).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aFewPacketsLostByChanceAreNoSpell() {
    for (int second = 0; second < 20; second++) {
      fabric.traffic(second, 100, second % 9 == 0 ? 99 : 100);
    }

    assertThat(askAt(21).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aQuietSecondDoesNotEndALossThatComesInFlows() {
    long[] lost = {0, 0, 20, 70, 5, 0, 55, 12, 80, 0};
    for (int second = 0; second < lost.length; second++) {
      fabric.traffic(second, 100, 100 - lost[second]);
    }

    Loss loss = askAt(10.5).loss();

    assertThat(loss.began()).isEqualTo(instant(2));
    assertThat(loss.ended()).isNull();
  }

  @Test
  void packetsOfAnOpenIntervalAreNotLost() {
    fabric.traffic(8, 1_000, 1_000);
    fabric.traffic(9, 1_000, 0);

    assertThat(askAt(10.2).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aSourceThatStopsSendingLosesNothing() {
    for (int second = 0; second < 5; second++) {
      fabric.traffic(second, 100, 100);
    }

    Answer answer = askAt(20);

    assertThat(answer.verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(answer.context().traffic())
        .isEqualTo(new Answer.Traffic(500, 500, 0, instant(5), false));
  }

  @Test
  void countsThatHaveNotArrivedAreMissingRatherThanLost() {
    fabric.traffic(0, 1_000, 1_000);
    fabric.at(2).silence("tor-2");
    fabric.history.mark(
        new StreamId("tor-2", 1, StreamKind.STATE), TinyFabric.micros(-10), TinyFabric.micros(20));
    fabric.count("tor-0", 5, null, 1_000);

    Answer answer = askAt(20);

    assertThat(answer.loss()).isNull();
    assertThat(answer.missing()).containsExactly(new Missing("tor-2", Reason.LAGGING));
  }

  @Test
  void theShareOfOnePortIsTheObservedOne() {
    fabric.derive("tor-2", deny(rack(2), 5432), fabric.at(2.5).addLine(12));
    for (int second = 2; second < 9; second++) {
      long denied = second == 2 ? 100 : 250;
      fabric.traffic(second, 1_000, 1_000 - denied);
      fabric.count("tor-2", second, Outcome.ACL_DENY, denied);
    }

    assertThat(askAt(10).loss().share()).isEqualTo(0.25);
  }

  @Test
  void aShutPortThatNobodyUsesIsListedAndNotBlamed() {
    fabric.derive("tor-2", deny(rack(2), 23), fabric.at(2).addLine(12));
    for (int second = 0; second < 9; second++) {
      fabric.traffic(second, 1_000, 1_000);
    }

    Answer answer = askAt(10);

    assertThat(answer.verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(answer.context().unused().getFirst().headers())
        .containsExactly("10.0.0.0/24 to 10.0.2.0/24, port 23");
  }

  @Test
  void aPortThatWasUnusedBeforeTheWindowIsNoSecondCause() {
    fabric.derive("tor-2", deny(rack(2), 23), fabric.at(0).addLine(12));
    for (int second = 0; second < 5; second++) {
      fabric.traffic(second, 1_000, 1_000);
    }
    RecordId line = fabric.at(5).addLine(13);
    fabric.derive("tor-0", TinyFabric.route("pinned", rack(2), "discard", ""), line);

    Answer answer =
        new Diagnoser().why(fabric.through(10), Question.of("0", "2").during(instant(6), null));

    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(line);
    assertThat(answer.loss().began()).isEqualTo(instant(5));
  }

  @Test
  void dropsThatTheTablesDoNotPredictAreUnexplained() {
    for (int second = 0; second < 9; second++) {
      fabric.traffic(second, 1_000, 500);
      fabric.count("agg-1-1", second, Outcome.NO_ROUTE, 500);
    }

    Answer answer = askAt(10);

    assertThat(answer.verdict()).isEqualTo(Verdict.UNEXPLAINED);
    assertThat(answer.loss().symptom()).isEqualTo(Outcome.NO_ROUTE);
    assertThat(answer.loss().at()).containsExactly("agg-1-1");
  }
}
