package io.fabricwise.adapters.openflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.adapters.inventory.LinkMonitor;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.Device;
import io.fabricwise.fuzz.FuzzSuite;
import io.fabricwise.fuzz.Target;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.MemoryHistory;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

class OpenFlowFuzzTest extends FuzzSuite {
  private static final String INVENTORY =
      """
      rack 1 10.0.1.0/24 a:1
      rack 1 2001:db8::/64 a:1
      link a:p2 b:1
      link a:3 c:1
      switch a openflow=unix:a.mgmt controller=app
      switch b openflow=tcp:[::1]:6653
      """;

  /** A flow monitor's reply, a list of groups and a port's status. */
  private static final List<String> MESSAGES =
      List.of(
          """
          051300b0 00000009 00100000 00000000 00a00001 01000000 00000007 00000000 00000000 00000005
          00010029 80000004 00000001 80000a02 08008000 17080a01 0000ffff 00008000 14010680 001c0200
          50000000 00000000 00040058 00000000 00180008 00000000 00190010 80001804 0a000009 00000000
          ffff0018 00002320 0007001f 00010004 00000000 00000003 00190010 80000606 00000000 00010000
          ffff0010 00002320 000efff8 03000000
          """,
          """
          05130058 00000002 00070000 00000000 00480100 00000001 00200001 ffffffff ffffffff 00000000
          00000010 00000002 00000000 00000000 00200001 00000003 ffffffff 00000000 00000010 00000003
          00000000 00000000
          """,
          """
          050c0038 00000000 02000000 00000000 00000002 00280000 aa55aa55 000e0000 70320000 00000000
          00000000 00000000 00000004 00000004
          """);

  @Override
  protected List<Target> targets() {
    RandomFlows draws = new RandomFlows(new Random(1));
    return List.of(
        Target.of(
            "openflow",
            OpenFlowFuzzTest::record,
            () ->
                MESSAGES.stream()
                    .map(hex -> HexFormat.of().parseHex(hex.replaceAll("\\s", "")))
                    .toList()),
        Target.ofText(
            "flow-file",
            text ->
                Stream.of("a.flows", "a.groups")
                    .forEach(file -> FlowFiles.read(file, text.lines().toList())),
            Stream.concat(draws.flows().stream().limit(30), draws.groups().stream())
                .toArray(String[]::new)),
        Target.ofText("inventory", OpenFlowFuzzTest::wire, INVENTORY));
  }

  /** Takes a message all the way into records, as a change and then as a whole table. */
  private static void record(byte[] message) {
    News news = new News();
    Messages.read(message, news);
    Agent agent = Agent.into(new MemoryHistory(), Times.DAY);
    Device device = agent.device("a");
    Inventory inventory = Inventory.parse("inventory", INVENTORY.getBytes(UTF_8));
    Bridge bridge =
        new Bridge(
            "a", inventory, new FlowFiles(), new LinkMonitor(agent.device("links")), _ -> {});
    bridge.apply(device, news, agent::now);
    bridge.restate(device, news);
    agent.abort();
  }

  private static void wire(String text) {
    Inventory inventory = Inventory.parse("inventory", text.getBytes(UTF_8));
    for (String name : inventory.switches().keySet()) {
      inventory.setting(name, OpenFlowAdapter.ADDRESS).ifPresent(Connection::address);
      new Translation(inventory, new Wiring(name, inventory)).outlets();
    }
  }
}
