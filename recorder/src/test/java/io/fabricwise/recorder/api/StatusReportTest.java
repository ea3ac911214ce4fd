package io.fabricwise.recorder.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.api.Status;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusReportTest {
  private static Status.Gap gap(long from, long to) {
    return new Status.Gap("state", Times.instant(from), Times.instant(to));
  }

  @Test
  void gapsBeyondTheLimitAreJoinedAndNeverLeftOut() {
    List<Coverage.Hole> holes =
        List.of(
            new Coverage.Hole(10, 35, Reason.GAP),
            new Coverage.Hole(20, 25, Reason.GAP),
            new Coverage.Hole(40, 45, Reason.GAP));
    Coverage coverage = new Coverage(List.of(), holes, true);

    assertThat(StatusReport.gaps(StreamKind.STATE, coverage, 3)).hasSize(3);
    assertThat(StatusReport.gaps(StreamKind.STATE, coverage, 2))
        .containsExactly(gap(10, 35), gap(40, 45));
  }
}
