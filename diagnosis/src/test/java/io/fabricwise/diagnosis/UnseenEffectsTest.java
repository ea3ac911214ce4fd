package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Changes whose effect shows in no record, or at another time than it came. */
class UnseenEffectsTest extends CauseCase {
  private void deploy(double seconds, String version) {
    fabric
        .at(seconds)
        .insert(
            "app",
            Tuple.of("deploy", Map.of("app", "routing"), Map.of("version", version)),
            new Source.Deploy("routing", version));
  }

  @Test
  void aVersionWithoutRulesThatCameWhileItsEntryWasAwayIsTakenOnTrust() {
    Tuple plan = line("plan", "p");
    Tuple pinned = route("pinned", rack(2), "group", "to-2");
    fabric.derive("tor-0", pinned, fabric.at(1).derive("app", plan, fabric.addLine(12)));
    fabric.at(2).insert("tor-0", route("main", rack(2), "discard", ""), Source.INVENTORY);
    deploy(5, "2.0");
    RecordId removal = fabric.at(10).removeLine(12);
    fabric.underive("tor-0", pinned, fabric.underive("app", plan, removal));
    deploy(20, "3.0");

    assertThat(why().context().untried())
        .extracting(Answer.Untried::version)
        .containsExactly("3.0");
  }

  @Test
  void aRepairThatASlowClockDatesEarlyLeavesTheWholeLossDescribed() {
    RecordId line = fabric.at(10).addLine(12);
    fabric.derive("agg-0-0", deny(rack(2), 0), line);
    fabric.derive("agg-0-1", deny(rack(2), 0), line);
    RecordId repair = fabric.at(20).removeLine(12);
    fabric.at(19.99).underive("agg-0-0", deny(rack(2), 0), repair);
    fabric.at(20.01).underive("agg-0-1", deny(rack(2), 0), repair);

    assertComplete(why(), SINGLE, line);
    assertThat(why().loss().share()).isEqualTo(1);
  }
}
