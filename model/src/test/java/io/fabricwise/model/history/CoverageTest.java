package io.fabricwise.model.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoverageTest {
  private static StateRecord marker(long seq, long time, Op op, Tuple tuple) {
    return new StateRecord(new RecordId("tor-1", 1, seq), time, op, tuple, "", List.of(), null);
  }

  @Test
  void stateIsUnknownFromAGapUntilItIsRestated() {
    List<Coverage.Life> lives = List.of(new Coverage.Life(1, 10, 100, 2));
    StateRecord gap = marker(1, 40, Op.GAP, Gaps.gap(StreamKind.STATE, 30, 40, "overload"));

    Coverage open = Coverage.of(StreamKind.STATE, lives, List.of(gap), 0);
    Coverage restated =
        Coverage.of(
            StreamKind.STATE, lives, List.of(gap, marker(2, 60, Op.RESTATED, Gaps.RESTATED)), 0);

    assertThat(open.unknownDuring(10, 29)).isEmpty();
    assertThat(open.unknownDuring(90, 90)).contains(Reason.GAP);
    assertThat(restated.unknownDuring(59, 59)).contains(Reason.GAP);
    assertThat(restated.unknownDuring(60, 100)).isEmpty();
    assertThat(restated.unknownDuring(60, 101)).contains(Reason.LAGGING);
    assertThat(Coverage.of(StreamKind.COUNTS, lives, List.of(gap), 0).unknownDuring(10, 100))
        .isEmpty();
  }

  @Test
  void timeThatNoMarkCoversIsAGap() {
    Coverage coverage =
        Coverage.of(
            StreamKind.STATE,
            List.of(new Coverage.Life(1, 10, 50, 3), new Coverage.Life(2, 70, 100, 3)),
            List.of(),
            0);

    assertThat(coverage.unknownDuring(10, 50)).isEmpty();
    assertThat(coverage.unknownDuring(51, 51)).contains(Reason.GAP);
    assertThat(coverage.unknownDuring(70, 100)).isEmpty();
    assertThat(coverage.whyMissing(1)).isEqualTo(Reason.LOST);
    assertThat(coverage.whyMissing(2)).isEqualTo(Reason.IN_FLIGHT);
  }

  @Test
  void twoReadsTogetherHaveTheLowerMarkAndTheHolesOfBoth() {
    StateRecord gap = marker(1, 70, Op.GAP, Gaps.gap(StreamKind.COUNTS, 60, 69, "overload"));
    StateRecord late = marker(2, 160, Op.GAP, Gaps.gap(StreamKind.COUNTS, 150, 159, "overload"));
    Coverage early =
        Coverage.of(StreamKind.COUNTS, List.of(new Coverage.Life(1, 10, 100, 2)), List.of(), 20);
    Coverage swept =
        Coverage.of(
            StreamKind.COUNTS, List.of(new Coverage.Life(1, 10, 200, 9)), List.of(gap, late), 40);

    for (Coverage both : List.of(early.lesser(swept), swept.lesser(early))) {
      assertThat(both.expiredBefore()).isEqualTo(40);
      assertThat(both.unknownDuring(39, 39)).contains(Reason.EXPIRED);
      assertThat(both.unknownDuring(40, 59)).isEmpty();
      assertThat(both.unknownDuring(65, 65)).contains(Reason.GAP);
      assertThat(both.unknownDuring(70, 100)).isEmpty();
      assertThat(both.unknownDuring(70, 155)).contains(Reason.LAGGING);
    }
    assertThat(early.lesser(Coverage.UNREACHABLE).reachable()).isFalse();
  }
}
