package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.answer.PairTraces;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.PairTrace;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.packet.Outcome;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Rack 2's address 10.0.2.9 is a virtual one, of a server in rack 3. */
class RewrittenRepliesTest extends CauseCase {
  RewrittenRepliesTest() {
    Map<String, Object> key = Map.of("name", "vip", "dst", rack(2).host(9));
    fabric.derive(
        "tor-0", Tuple.of("rewrite", key, Map.of("to", rack(3).host(9))), fabric.addLine(9));
  }

  private static Question to(String dst) {
    return Question.of("0", dst).during(instant(2), instant(100));
  }

  private Loss wayBack(String dst) {
    return new Diagnoser().why(fabric.through(110), to(dst)).context().wayBack();
  }

  @Test
  void repliesStartWhereThePacketsWereDelivered() {
    fabric.derive("tor-3", deny(rack(0), 0), fabric.at(10).addLine(12));

    PairTrace trace = PairTraces.of(fabric.through(110), to("10.0.2.9"));

    assertThat(trace.missing()).isEmpty();
    assertThat(trace.reply()).map(PairTrace.Way::outcome).containsExactly(Outcome.ACL_DENY);
    assertThat(wayBack("10.0.2.9").at()).containsExactly("tor-3");
    assertThat(wayBack("2").share()).isEqualTo(1.0 / 256);
  }

  @Test
  void theRackThatGotNothingSendsNone() {
    fabric.derive("tor-2", deny(rack(0), 0), fabric.at(10).addLine(12));

    assertThat(wayBack("10.0.2.9")).isNull();
    assertThat(wayBack("2").share()).isEqualTo(255.0 / 256);
  }
}
