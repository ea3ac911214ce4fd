package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Question;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** 10.0.2.9 is sent to a server in rack 3, which is denied. */
class WorkingAddressTest extends CauseCase {
  private RecordId addTheAddress(double second) {
    RecordId line = fabric.at(second).addLine(9);
    Map<String, Object> key = Map.of("name", "vip", "dst", rack(2).host(9));
    fabric.derive("tor-0", Tuple.of("rewrite", key, Map.of("to", rack(3).host(9))), line);
    return line;
  }

  private RecordId denyTheServer(double second) {
    RecordId line = fabric.at(second).addLine(12);
    fabric.derive("tor-3", deny(rack(3), 0), line);
    return line;
  }

  private Answer ask(String dst) {
    return new Diagnoser()
        .why(fabric.through(110), Question.of("0", dst).during(instant(50), instant(100)));
  }

  @Test
  void aVirtualAddressThatWorkedIsToBeKept() {
    RecordId address = addTheAddress(10);
    RecordId deny = denyTheServer(20);

    Answer answer = ask("10.0.2.9");

    assertComplete(answer, CauseRelation.JOINT, address, deny);
    assertThat(answer.context().keep()).containsExactly(address);
    assertThat(answer.chain()).startsWith(deny);
    assertThat(ask("2").context().keep()).containsExactly(address);
  }

  @Test
  void aRewriteThatBeganTheLossIsNot() {
    RecordId deny = denyTheServer(10);
    RecordId address = addTheAddress(20);

    Answer answer = ask("10.0.2.9");

    assertComplete(answer, CauseRelation.JOINT, deny, address);
    assertThat(answer.context().keep()).isEmpty();
  }
}
