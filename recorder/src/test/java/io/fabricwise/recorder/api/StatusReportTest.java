package io.fabricwise.recorder.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.api.Status;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import java.util.List;
import java.util.Map;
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

  /** W6409. */
  @Test
  void aRelationThatOnlySharesTheNameRetiresNothing() {
    Tuple namesake = Tuple.of("retired", Map.of("switch", "leaf-9"), Map.of());
    Source line = new Source.Line("net.conf", 9, "", "", "");
    StateRecord record =
        new StateRecord(new RecordId("repo", 1, 1), 1, Op.INSERT, namesake, "", List.of(), line);
    Coverage silent = new Coverage(List.of(new Coverage.Life(1, 1, 2, 1)), List.of(), true);

    Status.Device device =
        StatusReport.device(
            "repo", new Result<>(List.of(record), silent), silent, silent, Times.HOUR, 2);

    assertThat(device.retired()).isFalse();
    assertThat(device.lagging()).isTrue();
  }
}
