package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An open fault, once the counts have expired, as all have in a copy from exports. */
class ExpiredCountsTest {
  private final TinyFabric fabric = new TinyFabric();

  /** W1446. */
  @ParameterizedTest
  @ValueSource(strings = {"probe-0", "probe-2"})
  void probesThatRefutedALossLeaveNoCompleteAnswerBehind(String probe) {
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(20).addLine(12));
    MemoryHistory whole = probed(60);
    assertThat(ask(whole).complete()).isFalse();

    Answer later = ask(Withheld.expiredCounts(whole, probe, 50));

    assertThat(later.missing()).containsExactly(new Missing(probe, Reason.EXPIRED));
    assertThat(later.causes()).hasSize(1);
  }

  @Test
  void onlyThoseOfTheWindowsEndAreNeeded() {
    fabric.derive("tor-2", deny(rack(2), 0), fabric.at(20).addLine(12));

    assertThat(ask(Withheld.expiredCounts(probed(0), "probe-2", 30)).missing()).isEmpty();
  }

  @Test
  void andNoneForAFaultThatNoProbeMeets() {
    fabric.derive("tor-2", deny(rack(2).upperHalf(), 0), fabric.at(20).addLine(12));

    assertThat(ask(Withheld.expiredCounts(probed(60), "probe-2", 50)).missing()).isEmpty();
  }

  @Test
  void aSilentLossBesideItIsNoLongerShownButItsCauseStands() {
    fabric.derive("agg-0-0", deny(rack(2), 0), fabric.at(10).addLine(12));
    for (int second = 0; second < 45; second++) {
      long denied = second < 10 ? 0 : 500;
      fabric.traffic(second, 1_000, (second < 25 ? 1_000 : 700) - denied);
      fabric.count("agg-0-0", second, Outcome.ACL_DENY, denied);
    }
    MemoryHistory whole = fabric.through(50);
    Answer before = ask(whole);
    assertThat(before.context().unexplained()).isNotNull();
    assertThat(before.complete()).isFalse();

    Answer later = ask(Withheld.expiredCounts(whole, "tor-0", 50));

    assertThat(later.missing()).isEmpty();
    assertThat(later.causes()).isEqualTo(before.causes());
    assertThat(later.loss().evidence()).isEqualTo(Loss.Evidence.PREDICTED);
    assertThat(later.context().traffic()).isNull();
  }

  private MemoryHistory probed(long arrivingSinceTheFault) {
    for (int rack : List.of(0, 2)) {
      Map<String, Object> key = Map.of("rack", rack, "address", rack(rack).host(20));
      fabric
          .at(0)
          .insert(
              "inventory",
              Tuple.of("probe", key, Map.of("device", "probe-" + rack, "port", 7784)),
              Source.INVENTORY);
      fabric.insert("probe-" + rack, Tuple.of("hello", Map.of(), Map.of()), Source.INVENTORY);
    }
    for (int second = 0; second < 45; second++) {
      fabric.count("probe-0", second, null, 60);
      fabric.count("probe-2", second, Outcome.DELIVERED, second < 20 ? 60 : arrivingSinceTheFault);
    }
    return fabric.through(50);
  }

  private static Answer ask(History history) {
    return new Diagnoser().why(history, Question.of("0", "2").during(instant(5), instant(40)));
  }
}
