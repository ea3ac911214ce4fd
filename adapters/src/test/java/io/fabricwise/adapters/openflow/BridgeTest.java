package io.fabricwise.adapters.openflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.adapters.LiveHistory;
import io.fabricwise.adapters.config.ConfigSource;
import io.fabricwise.adapters.config.ConfigWatcher;
import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.adapters.inventory.LinkMonitor;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.Device;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A switch's news, round by round. No wait for a removal's origin runs out in between. */
class BridgeTest {
  private static final Inventory INVENTORY =
      Inventory.parse("inventory", "rack 1 10.0.1.0/24 a:1".getBytes(UTF_8));
  private static final String RIGHT = "priority=10,ip,nw_dst=10.0.1.0/24,actions=output:1";
  private static final String MISTYPED = RIGHT.replace("10.0.1.0", "10.0.3.0");

  private static final class FlowFile implements ConfigSource {
    String text = RIGHT;

    @Override
    public List<Edit> edits() {
      return List.of(new Edit("a.flows", text.getBytes(UTF_8), new Revision("r", "ops")));
    }
  }

  private static News flow(String line, boolean removed) {
    News news = new News();
    Flow flow = new FlowSyntax(port -> port).flow(line).orElseThrow();
    news.flows.add(new News.Update(flow, removed, false));
    return news;
  }

  private static Port port(String number, boolean up) {
    return new Port(number, "p" + number, up, up, false, false, false, true);
  }

  @Test
  void aPortThatGoesDownInTheMiddleOfADeployLeavesTheEditAsTheOrigin() throws IOException {
    LiveHistory live = new LiveHistory();
    FlowFile file = new FlowFile();
    FlowFiles files = new FlowFiles();
    News first = flow(RIGHT, false);
    first.ports.addAll(List.of(port("1", true), port("9", true)));
    News unusedPortDown = new News();
    unusedPortDown.ports.add(port("9", false));
    try (Agent agent = live.newAgent()) {
      files.follow(
          ConfigWatcher.begin(() -> agent.device("files"), file, FlowFiles::read, agent::now));
      LinkMonitor links = new LinkMonitor(agent.device("monitor"));
      Bridge bridge = new Bridge("a", INVENTORY, files, links, _ -> {});
      Device device = agent.device("a");
      bridge.restate(device, first);

      file.text = MISTYPED;
      files.refresh();
      for (News news : List.of(flow(RIGHT, true), unusedPortDown, flow(MISTYPED, false))) {
        bridge.apply(device, news, agent::now);
      }
      live.awaitKnownAfter(LiveHistory.now(), List.of("a"));
    }

    assertThat(live.history.export("a"))
        .filteredOn(record -> record.op().removes())
        .isNotEmpty()
        .allMatch(record -> !record.causes().isEmpty());
  }
}
