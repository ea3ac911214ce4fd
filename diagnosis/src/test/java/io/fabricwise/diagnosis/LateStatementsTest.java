package io.fabricwise.diagnosis;

import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.memory.Effort;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Reason;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The app and the switches make their last statements at second 5, before the loss. */
class LateStatementsTest extends CauseCase {
  private static final String NOTED =
      """
      relation block(name: text | ticket: int).
      place: acl(@"tor-2", "block", 500, 0.0.0.0/0, 10.0.2.0/24, 0, "deny") :-
          block(@"config", _, _).
      """;

  private final RuleApp app = new RuleApp(fabric, NOTED, false, false);

  LateStatementsTest() {
    fabric.at(5).settle("tor-0", "tor-2");
  }

  private static Tuple block(String name, int ticket) {
    return Tuple.of("block", Map.of("name", name), Map.of("ticket", ticket));
  }

  private int replays() {
    Effort effort = new Effort();
    var _ = effort.of(this::why);
    return effort.replays();
  }

  @Test
  void aLoneCauseCostsNoMoreThanIfItHadBeenStated() {
    RecordId line = app.put(10, block("a", 1));
    LateStatementsTest onTime = new LateStatementsTest();
    onTime.app.put(10, block("a", 1));
    onTime.fabric.at(11).settle("tor-0", "tor-2");

    assertConfirmed(why(), SINGLE, line);
    assertThat(replays()).isEqualTo(onTime.replays());
  }

  @Test
  void anotherLineThatCameAndWentSinceMayStillBeThere() {
    app.put(10, block("a", 1));
    app.put(12, block("b", 1));
    app.remove(14, block("b", 1));

    assertThat(why().missing()).contains(new Missing("tor-2", Reason.IN_FLIGHT));
  }
}
