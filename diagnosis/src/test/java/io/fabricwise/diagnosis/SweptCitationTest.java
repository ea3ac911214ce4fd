package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.micros;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Cause;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.history.Reason;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Causes cited by key from before the retention floor, which is at second 10. */
class SweptCitationTest {
  private static final Cause POLICY = new Cause.ByKey("app", fact("policy", 0).key());

  private final TinyFabric fabric = new TinyFabric();
  private final RecordId first = fabric.at(1).insert("app", fact("policy", 1), null);

  @Test
  void anOlderVersionIsNotTakenForOneThatWasSwept() {
    // The version of second 2 is gone, and the one that outlived it stays.
    RecordId late = fabric.at(3).derive("tor-0", fact("entry", 1), POLICY);
    fabric.at(4).insert("app", fact("policy", 3), null);

    Explanation explanation = explain(late);

    assertThat(explanation.missing()).containsExactly(new Missing("app", Reason.EXPIRED));
    assertThat(explanation.vertices()).extracting(Vertex::id).containsExactly(late);
  }

  @Test
  void aVersionThatWasLiveAtTheFloorIsStillTheCause() {
    RecordId effect = fabric.at(3).derive("tor-0", fact("entry", 1), POLICY);
    fabric.at(11).insert("app", fact("policy", 3), null);

    assertExplainedByFirst(effect);
  }

  @Test
  void aReplacedVersionThatItsOwnDeviceCitesIsStillTheCause() {
    RecordId effect = fabric.at(3).derive("app", fact("decision", 1), POLICY);
    fabric.at(4).insert("app", fact("policy", 3), null);

    assertExplainedByFirst(effect);
  }

  private void assertExplainedByFirst(RecordId effect) {
    Explanation explanation = explain(effect);
    assertThat(explanation.complete()).isTrue();
    assertThat(explanation.vertices()).extracting(Vertex::id).containsExactly(first, effect);
  }

  private Explanation explain(RecordId id) {
    return new Diagnoser()
        .explain(new SweptHistory(fabric.through(12), _ -> true, micros(10)), id.toString());
  }

  private static Tuple fact(String name, int value) {
    return Tuple.of("fact", Map.of("name", name), Map.of("value", value));
  }
}
