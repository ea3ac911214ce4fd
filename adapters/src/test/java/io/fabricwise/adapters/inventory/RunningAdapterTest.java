package io.fabricwise.adapters.inventory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.adapters.AdapterLoop;
import io.fabricwise.adapters.LiveHistory;
import io.fabricwise.adapters.openflow.OpenFlowAdapter;
import io.fabricwise.agent.Agent;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.history.Coverage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RunningAdapterTest {
  private final LiveHistory live = new LiveHistory();
  @TempDir Path folder;

  private RunningAdapter start(Agent agent) throws Exception {
    String text = "rack 1 10.0.1.0/24 a:1\nswitch a openflow=unix:" + folder.resolve("absent");
    Inventory inventory = Inventory.parse("inventory", text.getBytes(UTF_8));
    return RunningAdapter.start(
        agent, true, () -> OpenFlowAdapter.start(agent, inventory, null, _ -> {}));
  }

  private Coverage inventory() {
    return live.history.coverage("inventory", StreamKind.STATE);
  }

  @Test
  void theInventoryLagsUntilTheFileIsSeenToBeIt() throws Exception {
    try (Agent agent = live.newAgent();
        RunningAdapter running = start(agent)) {
      long later = live.awaitKnownAfter(agent.now() + 1, List.of(OpenFlowAdapter.MONITOR_DEVICE));
      agent.flush(Duration.ofSeconds(30));
      assertThat(inventory().completeThrough()).isLessThan(later);

      running.beforeLook().run();
      live.awaitKnownAfter(later, List.of("inventory"));
    }
  }

  @Test
  void anAdapterBeginsAgainUnlessItWasReplacedInBetween() throws Exception {
    try (Agent first = live.newAgent();
        Agent second = live.newAgent()) {
      start(first).close();
      start(first).close();
      try (RunningAdapter _ = start(second)) {
        assertThatThrownBy(() -> start(first)).isInstanceOf(AdapterLoop.ReplacedException.class);
        assertThat(inventory().lives()).hasSize(3);
      }
    }
  }
}
