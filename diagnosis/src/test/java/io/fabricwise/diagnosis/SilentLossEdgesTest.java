package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.member;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.packet.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a silent loss at spine-1-0 begins and ends, while the tables change around it. */
class SilentLossEdgesTest {
  private static final String SPINE = "spine-1-0";

  private final TinyFabric fabric = new TinyFabric();

  private Answer askUntil(double seconds) {
    return new Diagnoser()
        .why(fabric.through(200), Question.of("0", "2").during(instant(0), instant(seconds)));
  }

  /** In each second of {@code [from, end)} a thousand are sent, and some pass the spine. */
  private void send(int from, int end, long passing, long lost) {
    for (int second = from; second < end; second++) {
      fabric.traffic(second, 1_000, 1_000 - lost);
      fabric.transit(SPINE, second, passing, passing - lost);
    }
  }

  private void drain(double from, double to) {
    fabric.underive("agg-0-1", member(2, SPINE), fabric.at(from).addLine(20));
    fabric.derive("agg-0-1", member(2, SPINE), fabric.at(to).removeLine(20));
  }

  private void loseCounts(String device, int second) {
    Tuple gap =
        Gaps.gap(
            StreamKind.COUNTS,
            TinyFabric.micros(second),
            TinyFabric.micros(second + 1) - 1,
            "lost");
    fabric.at(40).add(device, Op.GAP, gap, null);
  }

  @ParameterizedTest
  @CsvSource({"5, 2", "250, 11"})
  void quietSecondsAreABreakOnlyIfPacketsPassedTheSwitch(long passing, int began) {
    send(2, 8, 250, 250);
    send(8, 11, passing, 0);
    send(11, 15, 250, 250);

    assertThat(askUntil(11).loss().ended()).isEqualTo(began == 2 ? null : instant(8));
    assertThat(askUntil(15).loss().began()).isEqualTo(instant(began));
  }

  @Test
  void aDetourOfUnderASecondEndsOneSpellAndItsEndBeginsAnother() {
    drain(7.6, 8.4);
    send(2, 15, 250, 100);

    Answer answer = askUntil(15);

    assertThat(answer.loss().began()).isEqualTo(instant(8.4));
    assertThat(answer.context().earlier())
        .extracting(Loss::began, Loss::ended)
        .containsExactly(tuple(instant(2), instant(7.6)));
  }

  @Test
  void anOutageThatInterruptsItLeavesItsShare() {
    fabric.derive("tor-0", deny(rack(2), 0), fabric.at(20.007).addLine(12));
    fabric.underive("tor-0", deny(rack(2), 0), fabric.at(30.007).removeLine(12));
    send(2, 20, 250, 100);
    fabric.traffic(20, 1_000, 6);
    fabric.transit(SPINE, 20, 2, 1);
    fabric.count("tor-0", 20, Outcome.ACL_DENY, 993);
    for (int second = 21; second < 30; second++) {
      fabric.traffic(second, 1_000, 0);
      fabric.count("tor-0", second, Outcome.ACL_DENY, 1_000);
    }
    send(30, 50, 250, 100);

    assertThat(askUntil(50).context().earlier()).extracting(Loss::share).containsExactly(0.1, 1.0);
  }

  @Test
  void aReturnToTheSwitchAfterTheWindowIsNoPartOfIt() {
    drain(7.6, 12.5);
    send(2, 8, 250, 250);
    send(8, 12, 0, 0);
    send(12, 15, 250, 250);

    assertThat(askUntil(12.4).loss())
        .extracting(Loss::began, Loss::ended)
        .containsExactly(instant(2), instant(7.6));
  }

  @Test
  void aLossIsNotCalledOverOncePacketsAreBackOnItsSwitch() {
    drain(7.6, 12.5);
    send(2, 8, 250, 250);
    send(8, 13, 0, 0);

    assertThat(askUntil(12.4).complete()).isTrue();
    assertThat(askUntil(12.6).complete()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"700, 700, 3, 0.25", "50, 50, 3, 0.25", "250, 100, 3, 0.1", "400, 400, 150, 0.4"})
  void aFewUnevenSecondsDoNotSetTheShare(long passing, long lost, int seconds, double share) {
    send(0, seconds, passing, lost);

    assertThat(askUntil(seconds).loss().share()).isEqualTo(share);
  }

  @Test
  void cleanSecondsEndALossThoughALinkFailedInThem() {
    RecordId cut = fabric.at(7.1).link(Op.INSERT, "agg-0-0", "spine-0-1");
    fabric.at(7.2).underive("agg-0-0", member(2, "spine-0-1"), cut);
    send(2, 6, 250, 250);
    send(6, 8, 250, 0);

    assertThat(askUntil(8).loss().ended()).isEqualTo(instant(6));
  }

  @Test
  void aLittleLossInsideTheWindowBelongsToWhatFollowsInTheSecondThatItCuts() {
    send(2, 4, 250, 0);
    send(4, 5, 250, 7);
    send(5, 8, 250, 250);

    assertThat(askUntil(5.3).verdict()).isEqualTo(Verdict.UNEXPLAINED);
    assertThat(askUntil(5.3).window().until()).isEqualTo(instant(5.3));
  }

  /** W9029. */
  @Test
  void packetsThatMeetALaterDenyMoveAnOldWindowsEndByUnderASecond() {
    send(2, 5, 250, 0);
    for (int second = 5; second < 9; second++) {
      fabric.traffic(second, 1_000, 0);
      fabric.count("tor-2", second, Outcome.ACL_DENY, 1_000);
    }
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(7.5).addLine(12));

    assertThat(askUntil(5.5))
        .extracting(Answer::verdict, Answer::complete, it -> it.window().until())
        .containsExactly(Verdict.NO_FAULT, true, instant(5));
  }

  @ParameterizedTest
  @CsvSource({"250, UNEXPLAINED, true", "0, CAUSE, false"})
  void aLossThatAFaultHidIsNotTakenToHaveEndedWithIt(
      long lostAfterwards, Verdict verdict, boolean complete) {
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(5).addLine(12));
    fabric.underive("tor-2", deny(rack(2), 0), fabric.at(9.9).removeLine(12));
    send(2, 5, 250, 250);
    for (int second = 5; second < 10; second++) {
      fabric.traffic(second, 1_000, 0);
      fabric.count("tor-2", second, Outcome.ACL_DENY, 1_000);
    }
    send(10, 12, 250, lostAfterwards);

    assertThat(askUntil(9.95))
        .extracting(Answer::verdict, Answer::complete)
        .containsExactly(verdict, complete);
  }

  @Test
  void secondsInWhichAFaultTookEveryPacketAreNoLullOfTheLoss() {
    fabric.derive("tor-0", deny(rack(2), 0), fabric.at(3).addLine(12));
    fabric.underive("tor-0", deny(rack(2), 0), fabric.at(9).removeLine(12));
    send(1, 3, 250, 250);
    for (int second = 3; second < 9; second++) {
      fabric.traffic(second, 1_000, 0);
      fabric.count("tor-0", second, Outcome.ACL_DENY, 1_000);
    }
    send(9, 12, 250, 250);
    send(12, 15, 250, 0);

    assertThat(askUntil(15).loss().ended()).isEqualTo(instant(12));
  }

  @Test
  void aLossWithLullsOfItsOwnIsNeitherOverNorOpenSoonAfterItLastShowed() {
    for (int second = 2; second < 12; second += 2) {
      send(second, second + 1, 0, 0);
      send(second + 1, second + 2, 250, 250);
    }
    send(12, 30, 250, 0);

    assertThat(askUntil(13).complete()).isTrue();
    assertThat(askUntil(16).complete()).isFalse();
    assertThat(askUntil(30).loss().ended()).isEqualTo(instant(12));
  }

  @Test
  void aLaterGapAtTheSwitchMakesNoBreakOfALull() {
    send(2, 8, 250, 250);
    send(8, 11, 0, 0);
    send(11, 20, 250, 250);
    loseCounts(SPINE, 14);

    assertThat(askUntil(20).loss().began()).isEqualTo(instant(2));
  }

  @Test
  void anotherPairsLossInTheBucketIsNoPlaceOfThisOne() {
    send(2, 8, 250, 250);
    fabric.transit("agg-0-0", 6, 900, 500);

    assertThat(askUntil(8).loss().at()).containsExactly(SPINE);
  }

  @ParameterizedTest
  @CsvSource({"150, 100, ''", "400, 100, agg-0-0", "400, 300, agg-0-0 spine-1-0"})
  void aSwitchThatMayHaveLostOnlyOtherPairsPacketsIsMissing(
      long atSpine, long atAgg, String missing) {
    for (int second = 2; second < 8; second++) {
      fabric.traffic(second, 1_000, 750);
      fabric.transit(SPINE, second, 1_000, 1_000 - atSpine);
      fabric.transit("agg-0-0", second, 1_000, 1_000 - atAgg);
    }

    assertThat(askUntil(8).loss().at()).containsExactly("agg-0-0", SPINE);
    assertThat(String.join(" ", askUntil(8).missing().stream().map(Missing::device).toList()))
        .isEqualTo(missing);
  }

  @Test
  void oneStrayPacketMakesNoPlace() {
    fabric.traffic(3, 200, 192);
    fabric.transit(SPINE, 3, 50, 43);
    fabric.transit("agg-0-0", 3, 100, 99);

    assertThat(askUntil(4).loss().at()).containsExactly(SPINE);
  }

  @Test
  void aGapEarlyInALossDoesNotMatterOnceLaterSecondsShowIt() {
    send(2, 10, 250, 250);
    loseCounts("agg-0-0", 4);

    assertThat(askUntil(10).missing()).isEmpty();
    assertThat(askUntil(10).loss().at()).isEqualTo(List.of(SPINE));
    assertThat(askUntil(5).complete()).isFalse();
  }
}
