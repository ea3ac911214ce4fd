package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static io.fabricwise.model.answer.CauseRelation.EACH_SUFFICIENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Reason;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One line says which switch denies the pair. The switches take a moment to follow it. */
class RemovedFaultTest extends CauseCase {
  private static final Tuple DENY = deny(rack(2), 0);

  private final RecordId rule =
      fabric
          .declare(
              Map.of(
                  "block",
                  "relation block(name: text | on: text).",
                  "acl",
                  RuleApp.OUTPUTS.lines().findFirst().orElseThrow()),
              """
              place: acl(@S, "block", 500, 0.0.0.0/0, 10.0.2.0/24, 0, "deny") :-
                  block(@"config", _, S).""")
          .get("place");

  private RecordId write(double at, Op op, String on) {
    return fabric
        .at(at)
        .add(
            "config",
            op,
            Tuple.of("block", Map.of("name", "b"), Map.of("on", on)),
            new Source.Line("net.conf", 7, "r" + at, "ops", on));
  }

  private void follow(double at, Op op, String on, RecordId line) {
    fabric.at(at).by("place").add(on, op, DENY, null, line, rule);
  }

  @Test
  void bothFaultyTextsOfALineAreStillNamedOnceItIsRemoved() {
    RecordId added = write(10, Op.INSERT, "agg-0-0");
    follow(10.1, Op.DERIVE, "agg-0-0", added);
    RecordId moved = write(20, Op.INSERT, "tor-2");
    follow(20.1, Op.DERIVE, "tor-2", moved);
    follow(20.2, Op.UNDERIVE, "agg-0-0", moved);
    follow(30.1, Op.UNDERIVE, "tor-2", write(30, Op.DELETE, "tor-2"));

    assertComplete(why(), EACH_SUFFICIENT, added, moved);
  }

  @Test
  void anUndoIsNotConfirmedByARemovalThatMayNotHaveArrived() {
    follow(10.1, Op.DERIVE, "agg-0-0", write(10, Op.INSERT, "agg-0-0"));
    RecordId moved = write(20, Op.INSERT, "tor-2");
    follow(20.1, Op.DERIVE, "tor-2", moved);
    follow(20.2, Op.UNDERIVE, "agg-0-0", moved);
    RecordId removal = write(30, Op.DELETE, "tor-2");
    fabric
        .at(31)
        .by("pin")
        .derive("tor-0", route("pinned", rack(2), "next", "agg-0-0"), fabric.addLine(40));
    follow(32, Op.UNDERIVE, "tor-2", removal);

    assertThat(why().missing()).extracting(Missing::reason).containsExactly(Reason.IN_FLIGHT);
  }
}
