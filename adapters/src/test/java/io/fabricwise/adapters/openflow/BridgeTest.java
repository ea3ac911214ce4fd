package io.fabricwise.adapters.openflow;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.adapters.LiveHistory;
import io.fabricwise.adapters.config.ConfigSource;
import io.fabricwise.adapters.config.ConfigWatcher;
import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.adapters.inventory.LinkMonitor;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.Device;
import io.fabricwise.model.StateRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A switch's news, round by round. */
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
      bridge.apply(device, flow(RIGHT, true), agent::now);
      List<StateRecord> atOnce = removals(live);
      bridge.apply(device, unusedPortDown, agent::now);
      bridge.apply(device, flow(MISTYPED, false), agent::now);
      List<StateRecord> all = removals(live);
      assertThat(agent.flush(Duration.ofMinutes(1))).isTrue();

      assertThat(atOnce).isNotEmpty().allMatch(record -> record.causes().isEmpty());
      assertThat(all.subList(atOnce.size(), all.size()))
          .allMatch(record -> record.causes().equals(List.of(withdrawal(live).id())))
          .extracting(record -> record.tuple().key())
          .isEqualTo(atOnce.stream().map(record -> record.tuple().key()).toList());
    }
  }

  private static List<StateRecord> removals(LiveHistory live) {
    live.awaitKnownAfter(LiveHistory.now(), List.of("a"));
    return live.history.export("a").stream().filter(record -> record.op().removes()).toList();
  }

  private static StateRecord withdrawal(LiveHistory live) {
    return live.history.export("files").stream()
        .filter(record -> record.op().removes())
        .collect(onlyElement());
  }
}
