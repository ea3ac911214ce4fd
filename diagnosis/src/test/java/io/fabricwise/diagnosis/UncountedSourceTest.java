package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Other switches count a pair's drops, and nothing counts what was sent. */
class UncountedSourceTest extends FilterCase {
  private static final Missing SOURCE = new Missing("tor-0", Reason.UNRECORDED);

  @BeforeEach
  void stopCounting() {
    fabric.keepNoCounts("tor-0");
  }

  private void count(String device, int from, int to, Outcome outcome, long packets) {
    for (int second = from; second < to; second++) {
      fabric.count(device, second, outcome, packets);
    }
  }

  private void probesArriveUntil(int end) {
    fabric.startProbes();
    for (int second = 0; second < 110; second++) {
      fabric.count("probe-0", second, null, 200);
    }
    count("probe-2", 0, end, Outcome.DELIVERED, 200);
  }

  private void shutAPortForAWhile() {
    fabric.derive("tor-2", deny(rack(2), 22), fabric.at(5).addLine(12));
    fabric.underive("tor-2", deny(rack(2), 22), fabric.at(15).removeLine(12));
    count("tor-2", 5, 15, Outcome.ACL_DENY, 10);
  }

  private static void assertLostSince(Answer answer, Outcome symptom, int second) {
    assertThat(answer.loss())
        .extracting(Loss::symptom, Loss::began, Loss::ended)
        .containsExactly(symptom, instant(second), null);
  }

  /** W7185. */
  @Test
  void dropsThatTheTablesExplainDoNotHideLostProbes() {
    probesArriveUntil(30);
    shutAPortForAWhile();

    assertLostSince(whySince(2), Outcome.SILENT, 30);
  }

  @Test
  void norDoOtherDrops() {
    probesArriveUntil(30);
    count("tor-2", 5, 15, Outcome.ACL_DENY, 100);

    assertLostSince(whySince(2), Outcome.SILENT, 30);
  }

  @Test
  void probesThatArriveDoNotHideDropsThatNothingExplains() {
    probesArriveUntil(110);
    count("tor-2", 0, 30, Outcome.DELIVERED, 100);
    count("tor-2", 30, 110, Outcome.ACL_DENY, 100);

    assertLostSince(whySince(2), Outcome.ACL_DENY, 30);
    assertThat(whySince(2).missing()).contains(SOURCE);
  }

  /** W7180. */
  @Test
  void aShareIsPredicted() {
    fabric.keepNoCounts("tor-2");
    fabric.derive("agg-0-0", deny(rack(2), 0), fabric.at(20).addLine(12));
    count("agg-0-0", 20, 110, Outcome.ACL_DENY, 500);

    assertThat(whySince(5).loss())
        .extracting(Loss::share, Loss::evidence)
        .containsExactly(0.5, Loss.Evidence.PREDICTED);
  }

  @Test
  void anAnswerThatListsEarlierDropsLacksWhatWasSent() {
    count("tor-2", 0, 110, Outcome.DELIVERED, 100);
    count("tor-2", 10, 20, Outcome.ACL_DENY, 100);
    fabric.derive("tor-0", deny(rack(2), 0), fabric.at(99.5).addLine(12));

    Answer answer = whySince(5);

    assertThat(answer.causes()).hasSize(1);
    assertThat(answer.context().earlier()).map(Loss::began).containsExactly(instant(10));
    assertThat(answer.missing()).containsExactly(SOURCE);
  }

  /** W7182. */
  @Test
  void dropsOnTheWayAreALoss() {
    count("tor-2", 0, 20, Outcome.DELIVERED, 1_000);
    count("agg-0-0", 20, 110, Outcome.ACL_DENY, 500);
    count("agg-0-1", 20, 110, Outcome.ACL_DENY, 500);

    Answer answer = whySince(5);

    assertLostSince(answer, Outcome.ACL_DENY, 20);
    assertThat(answer.loss().at()).containsExactly("agg-0-0", "agg-0-1");
    assertThat(answer.missing()).contains(SOURCE);
    assertLostSince(whySince(50), Outcome.ACL_DENY, 20);
  }

  @Test
  void soCountsOnTheWayAreWaitedFor() {
    count("tor-2", 0, 110, Outcome.DELIVERED, 1_000);
    fabric.keepNoCounts("agg-0-0");
    fabric.history.mark(new StreamId("agg-0-0", 1, StreamKind.COUNTS), micros(-10), micros(60.3));

    assertThat(whySince(5).missing()).containsExactly(new Missing("agg-0-0", Reason.LAGGING));
  }
}
