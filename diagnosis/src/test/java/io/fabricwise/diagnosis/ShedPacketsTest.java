package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A list of packets names each switch that gave up packets which may have been the pair's. */
class ShedPacketsTest {
  private final TinyFabric fabric = new TinyFabric();

  private List<Missing> missingOnceShed(String device, double at) {
    fabric
        .at(8)
        .add(
            device,
            Op.GAP,
            Gaps.gap(StreamKind.PACKETS, micros(at - 1), micros(at + 1), "overloaded"),
            null);
    var history = fabric.through(10);
    Question then = Question.of("0", "2").during(instant(at), instant(at));
    return new Diagnoser().packets(history, history.devices(), then, 10).missing();
  }

  @Test
  void oneWhoseWayWasCutWhilePacketsWereInFlight() {
    fabric.derive("tor-0", route("pinned", rack(2), "discard", ""), fabric.at(5).addLine(20));
    fabric.traffic(5, 1, 1);

    assertThat(missingOnceShed("tor-2", 5.05)).containsExactly(new Missing("tor-2", Reason.GAP));
  }

  @Test
  void oneOffTheWayThatCountedSome() {
    fabric.traffic(2, 1, 0);
    fabric.count("tor-3", 2, Outcome.NO_ROUTE, 1);

    assertThat(missingOnceShed("tor-3", 2.5)).containsExactly(new Missing("tor-3", Reason.GAP));
  }

  @Test
  void butNoneWhoseCountsRuleThatOut() {
    fabric.traffic(2, 1, 1);

    assertThat(missingOnceShed("tor-3", 2.5)).isEmpty();
  }
}
