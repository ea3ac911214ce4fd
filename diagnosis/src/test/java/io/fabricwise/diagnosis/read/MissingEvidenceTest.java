package io.fabricwise.diagnosis.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.history.Reason;
import org.junit.jupiter.api.Test;

class MissingEvidenceTest {
  /** C7901. */
  @Test
  void whatWasInFlightAtAPastMomentIsNotWaitedFor() {
    MissingEvidence ofAReplay = MissingEvidence.of("leaf-1", Reason.IN_FLIGHT);

    assertThat(ofAReplay.isOnItsWay()).isFalse();
    assertThat(ofAReplay.avoidedBy(1_000).isOnItsWay()).isTrue();
    assertThat(MissingEvidence.of("leaf-1", Reason.LAGGING).isOnItsWay()).isTrue();
  }
}
