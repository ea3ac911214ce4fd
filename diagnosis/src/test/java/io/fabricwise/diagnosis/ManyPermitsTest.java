package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.rack;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.CauseRelation;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** C9006. */
class ManyPermitsTest extends CauseCase {
  @Test
  void aDenyIsFoundAfterAThousandPermitsOfOnePortEach() {
    for (int n = 0; n < 1_000; n++) {
      Map<String, ?> key =
          Map.of(
              "name",
              "p" + n,
              "priority",
              100,
              "src",
              Prefix.ANY_V4,
              "dst",
              rack(2),
              "port",
              1_000 + n);
      RecordId line = fabric.at(10 + n * 0.05).addLine(100 + n);
      fabric.derive("tor-2", Tuple.of("acl", key, Map.of("action", "permit")), line);
    }
    RecordId line = fabric.at(90).addLine(11);
    fabric.derive("tor-0", deny(rack(2), 0), line);

    assertComplete(why(), CauseRelation.SINGLE, line);
  }
}
