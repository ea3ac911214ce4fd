package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Losses that begin where no mark vouches for the time, or end by a slow clock. */
class UnsureTimesTest extends FilterCase {
  @Test
  void aLossThatBeganInTheSourcesGapIsNotDatedFromTheWindow() {
    RecordId line = fabric.at(7).addLine(12);
    fabric.derive("tor-2", deny(rack(2), 0), line);
    fabric.at(11).restartWith("tor-0", Tuple.of("attached", Map.of("prefix", rack(0)), Map.of()));
    for (String peer : List.of("agg-0-0", "agg-0-1")) {
      fabric.insert("tor-0", Tuple.of("link", Map.of("peer", peer), Map.of()), Source.INVENTORY);
    }
    for (int rack = 0; rack < 4; rack++) {
      fabric.install("tor-0", rack, new RecordId("config", 1, rack + 1));
    }
    fabric.at(11.5).add("tor-0", Op.RESTATED, Gaps.RESTATED, null);

    assertThat(whySince(14).loss().began()).isIn(null, instant(7));
  }

  @Test
  void aDenyThatIsEditedWithinASlowClocksLagOfItsRemovalHasACause() {
    RuleApp app = new RuleApp(fabric, FILTERS);
    fabric.slowClock("tor-2", 0.5);
    app.put(50, filter("x", 300, 443, "deny"));
    app.put(89.6, filter("x", 310, 443, "deny"));
    app.remove(90, filter("x", 310, 443, "deny"));

    assertThat(whySince(5).causes()).isNotEmpty();
  }
}
