package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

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
                0.2505,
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
        .containsExactly(Outcome.DISCARD);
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
    assertThat(answer.context().traffic()).isEqualTo(new Answer.Traffic(500, 500, 0, instant(5)));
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
