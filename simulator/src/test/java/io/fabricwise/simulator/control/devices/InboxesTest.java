package io.fabricwise.simulator.control.devices;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.simulator.scenario.Seconds;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboxesTest {
  private final List<String> applied = new ArrayList<>();
  private final Inboxes<String> inboxes = new Inboxes<>(2, applied::addAll);

  /** W6840. A step is noted as applied once this call has returned. */
  @Test
  void aChangeThatIsDueIsAppliedThoughALaterOneGotAheadOfIt() {
    inboxes.add(0, 1.01, "ahead");
    inboxes.add(1, 1.005, "elsewhere");
    inboxes.add(0, 1.0, "repair");
    inboxes.add(0, 1.02, "behind");

    inboxes.applyAll(0.999);
    assertThat(applied).isEmpty();

    inboxes.applyAll(1.0);
    assertThat(applied).containsExactly("ahead", "repair");

    inboxes.applySome(1.02);
    assertThat(applied).containsExactly("ahead", "repair", "elsewhere", "behind");
    assertThat(inboxes.nextSeconds()).isEqualTo(Seconds.NEVER);
  }
}
