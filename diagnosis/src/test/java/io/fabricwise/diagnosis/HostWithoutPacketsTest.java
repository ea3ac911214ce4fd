package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.History;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A pair's counts lack a few packets, and only delivered ones show that they are not a host's. */
class HostWithoutPacketsTest {
  private final TinyFabric fabric = new TinyFabric();

  @BeforeEach
  void loseAFew() {
    for (int second = 0; second < 120; second++) {
      fabric.traffic(second, 5_000, second < 50 ? 5_000 : 4_999);
    }
    Header header = new Header(rack(0).host(1), rack(2).host(7), 6, 999, 443);
    Hop hop = new Hop(new RecordId("tor-2", 1, 1), List.of());
    Flow flow = new Flow(TinyFabric.PAIR, header, List.of(hop), Outcome.DELIVERED);
    fabric.history.addPacket(
        new Packet(new PacketId("tor-2", 1, 1, 0), micros(109.5), 66, 1, flow));
  }

  @Test
  void aCopyWithoutThemClearsNoHost() {
    assertThat(ask(fabric.through(300)).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(ask(withoutPackets()).complete()).isFalse();
  }

  @Test
  @ExpectedToFail(value = "W707", withExceptions = AssertionError.class)
  void itAnswersAsItsSourceDoes() {
    assertThat(ask(withoutPackets()).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  /** What a backup without packets keeps of a switch that counted no drops. */
  private History withoutPackets() {
    var _ = fabric.through(300);
    return Withheld.expiredPackets(fabric.history, "tor-2", 300);
  }

  private static Answer ask(History history) {
    return new Diagnoser()
        .why(history, Question.of("0", "10.0.2.7").during(instant(1), instant(110)));
  }
}
