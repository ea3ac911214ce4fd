package io.fabricwise.recorder.query;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;

class DoubtTest {
  private static final long NOW = 100 * SECOND;

  private final Doubt doubt = new Doubt();
  private final Read<?> read = ClusterHistory.coverageOf("samples", NOW);

  @Test
  void aCheckThatFoundNoSuchDeviceHoldsBriefly() {
    assertThat(doubt.wasJustChecked(Coverage.NOTHING, read, NOW)).isFalse();

    doubt.checked(read, Coverage.NOTHING, NOW);

    assertThat(doubt.wasJustChecked(Coverage.NOTHING, read, NOW + 50 * MILLISECOND)).isTrue();
    assertThat(doubt.wasJustChecked(Coverage.UNREACHABLE, read, NOW)).isFalse();
    assertThat(doubt.wasJustChecked(Coverage.NOTHING, read, NOW + SECOND)).isFalse();
  }

  @Test
  void onlyAGapBeforeTheLastIncarnationCanBeFilled() {
    var between = new Coverage.Hole(11, 20, Reason.GAP);
    var stated = new Coverage.Hole(25, 30, Reason.GAP);
    var lives = List.of(new Coverage.Life(1, 1, 10, 5), new Coverage.Life(2, 20, 40, 5));

    assertThat(Doubt.withoutStatedGaps(new Coverage(lives, List.of(between, stated), true)).holes())
        .containsExactly(between);
  }

  @Test
  void aSlowCheckDoesNotReplaceALaterOne() {
    doubt.checked(read, Coverage.NOTHING, NOW);
    doubt.checked(read, Coverage.NOTHING, NOW - SECOND);

    assertThat(doubt.wasJustChecked(Coverage.NOTHING, read, NOW)).isTrue();
  }
}
