package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.model.StreamKind.COUNTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.History;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Silent loss that began before the window, that changes, or that may be another port's. */
class SilentLossTurnsTest {
  private static final Question WHY = Question.of("0", "2");

  private final TinyFabric fabric = new TinyFabric();

  /** Of 5,000 packets a second, the two racks' switches lose so many. */
  private void send(int from, int end, long atSource, long atDestination) {
    for (int second = from; second < end; second++) {
      long left = 5_000 - atSource;
      fabric.traffic(second, 5_000, left - atDestination);
      fabric.transit("tor-0", second, 5_000, left);
      fabric.transit("tor-2", second, left, left - atDestination);
    }
  }

  private Answer ask(Question question, double since, double until) {
    return new Diagnoser()
        .why(fabric.through(300), question.during(instant(since), instant(until)));
  }

  @ParameterizedTest
  @ValueSource(doubles = {5, 40, 150})
  void itsBeginningIsTheSameInEveryWindow(double since) {
    send(0, 20, 0, 0);
    send(20, 200, 0, 500);

    assertThat(ask(WHY, since, 190).loss().began()).isEqualTo(instant(20));
  }

  @Test
  void aMendedSwitchIsNoPlaceOfWhatGoesOn() {
    send(0, 5, 0, 0);
    send(5, 10, 100, 0);
    send(10, 80, 100, 4_900);
    send(80, 120, 100, 0);

    Answer answer = ask(WHY, 1, 110);

    assertThat(answer.verdict()).isEqualTo(Verdict.UNEXPLAINED);
    assertThat(answer.loss())
        .extracting(Loss::at, Loss::share, Loss::began, Loss::ended)
        .containsExactly(List.of("tor-0"), 0.02, instant(5), null);
    assertThat(answer.context().earlier())
        .extracting(Loss::at, Loss::began, Loss::ended)
        .containsExactly(tuple(List.of("tor-2"), instant(10), instant(80)));
  }

  /** W1504 and W1505. Both lose packets from 10, and tor-2 is mended at 40. */
  private Answer withAGapInTheCountsOf(String device, int from) {
    send(0, 10, 0, 0);
    send(10, 40, 1_000, 2_000);
    send(40, 120, 1_000, 0);
    History history = Withheld.gap(fabric.through(300), device, COUNTS, from, from + 2);
    return new Diagnoser().why(history, WHY.during(instant(1), instant(110)));
  }

  /** Both are ends of the pair, so the loss may have paused in the gap. */
  @ParameterizedTest
  @ValueSource(strings = {"tor-0", "tor-2"})
  void aGapWhileBothLosePacketsNeitherPlacesNorDatesTheLoss(String device) {
    assertThat(withAGapInTheCountsOf(device, 20).loss())
        .extracting(Loss::at, Loss::share, Loss::began)
        .containsExactly(List.of("tor-0"), 0.2, null);
  }

  @Test
  void oneAfterASwitchWasMendedIsNamed() {
    Answer answer = withAGapInTheCountsOf("tor-2", 60);

    assertThat(answer.loss().at()).containsExactly("tor-0");
    assertThat(answer.missing()).map(Missing::device).containsExactly("tor-2");
  }

  /** W1561. */
  @Test
  void aSwitchThatJoinedAndLeftUnheardDoesNotDateTheLoss() {
    for (int second = 0; second < 60; second++) {
      long first = second >= 12 ? 1_000 : 0;
      long other = second >= 27 && second < 42 ? 1_000 : 0;
      fabric.traffic(second, 5_000, 5_000 - first - other);
      fabric.transit("agg-0-0", second, 2_500, 2_500 - first);
      fabric.transit("agg-0-1", second, 2_500, 2_500 - other);
    }
    History history = Withheld.gap(fabric.through(300), "agg-0-1", COUNTS, 32, 49);

    Loss loss = new Diagnoser().why(history, WHY.during(instant(43), instant(49))).loss();

    assertThat(loss.began()).isIn(instant(12), null);
  }

  @Test
  void aSecondSwitchBeginsAnotherSpell() {
    send(0, 5, 0, 0);
    send(5, 80, 100, 0);
    send(80, 120, 100, 4_900);

    assertThat(ask(WHY, 1, 110).loss())
        .extracting(Loss::share, Loss::began)
        .containsExactly(1.0, instant(80));
  }

  @Test
  void theShareIsThatOfItsEnd() {
    send(0, 5, 0, 0);
    send(5, 80, 0, 5_000);
    send(80, 120, 0, 100);

    assertThat(ask(WHY, 1, 110).loss().share()).isEqualTo(0.02);
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 2_500})
  void thePairsCountsNeitherClearNorBlameOneOfItsHosts(long lost) {
    send(0, 50, 0, 0);
    send(50, 120, 0, lost);
    Question host = Question.of("0", "10.0.2.7");

    assertThat(ask(host, 1, 40).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(ask(host, 1, 110).verdict()).isEqualTo(Verdict.UNKNOWN);
  }
}
