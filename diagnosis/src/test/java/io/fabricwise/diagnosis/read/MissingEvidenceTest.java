package io.fabricwise.diagnosis.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.history.Reason;
import org.junit.jupiter.api.Test;

class MissingEvidenceTest {
  /** C7901. */
  @Test
  void whatWasInFlightAtAPastMomentIsNotWaitedFor() {
    MissingEvidence ofAReplay = MissingEvidence.of("leaf-1", Reason.IN_FLIGHT);

    assertThat(ofAReplay.avoidedBy(2_000).isOnItsWayFor(2_000)).isFalse();
    assertThat(ofAReplay.avoidedBy(1_000).isOnItsWayFor(2_000)).isTrue();
    assertThat(MissingEvidence.of("leaf-1", Reason.LAGGING, 2_000).isOnItsWayFor(2_000)).isTrue();
  }
}
