package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.history.Reason;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** What {@code explain} says of an entry whose first reason may be gone. */
class CurrentReasonsTest extends CauseCase {
  @Test
  void aDeployThatTakesTheCitedRuleLeavesTheOtherRuleAndItsLine() {
    String other = BLOCKING.replace("block(", "isolate(").replace("place:", "quarantine:");
    RuleApp app = new RuleApp(fabric, BLOCKING);
    app.put(1, line("block", "a"));
    RecordId added = app.deploy(2, "1.1", BLOCKING + other);
    RecordId holder = app.put(3, line("isolate", "b"));
    RecordId removed = app.deploy(4, "1.2", other);

    assertThat(explain(instant(3.5)).current()).isNull();
    assertThat(explain(instant(50)).current().vertices())
        .extracting(Vertex::id)
        .contains(added, holder, removed);
  }

  @Test
  void aRepositorysGapIsNamed() {
    new RuleApp(fabric, BLOCKING).put(1, line("block", "a"));
    fabric.at(40).silence("config");
    fabric.at(60).restart("config", 40);

    assertThat(explain(instant(30)).missing()).isEmpty();
    assertThat(explain(instant(50)).missing()).containsExactly(new Missing("config", Reason.GAP));
  }

  @Test
  void aRepositoryThatIsAMomentBehindIsMissedOnlyIfThatMomentIsAskedFor() {
    new RuleApp(fabric, BLOCKING).put(1, line("block", "a"));
    fabric.at(109.5).silence("config");

    assertThat(explain(null).missing()).isEmpty();
    assertThat(explain(instant(110)).missing())
        .containsExactly(new Missing("config", Reason.LAGGING));
  }

  private Explanation explain(Instant at) {
    return new Diagnoser()
        .explain(fabric.through(110), "tor-2", TinyFabric.deny(rack(2), 0).key(), at);
  }
}
