package io.fabricwise.adapters.openflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.adapters.inventory.LinkMonitor;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.Device;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Read;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Flows that stop packets below IP, and spare the probes. */
class BelowIpTest {
  private static final String PASS =
      "priority=30,ipv6,ipv6_dst=ff02::/16,in_port=1,actions=output:2";
  private static final String ADDRESS = "02:00:00:00:00:99";

  private final MemoryHistory history = new MemoryHistory();
  private final Agent agent = Agent.into(history, Times.parse("2027-01-04T10:00:00Z"));
  private final Device device = agent.device("a");
  private final Bridge bridge =
      new Bridge(
          "a",
          Inventory.parse("inventory", "rack 1 fd00:1::/64 a:1\nlink a:2 b:1".getBytes(UTF_8)),
          new FlowFiles(),
          new LinkMonitor(agent.device("monitor")),
          _ -> {});

  /** N7051. */
  @Test
  void anActionSetWritesItsEthernetAddressBeforeItsOutput() {
    String line = "ip,actions=write_actions(output:1,set_field:" + ADDRESS + "->eth_dst)";
    String output = "00000010" + "00000001" + "ffff000000000000";
    String setField = "00190010" + "80000606" + ADDRESS.replace(":", "") + "0000";
    ByteBuffer wire =
        ByteBuffer.wrap(HexFormat.of().parseHex("0003002800000000" + output + setField));

    assertThat(flow(line).effect().ethernetTo()).isEqualTo(ADDRESS);
    assertThat(FlowWire.instructions(wire).ethernetTo()).isEqualTo(ADDRESS);
  }

  /** N7050. */
  @Test
  void aWayForSolicitationsIsMissedUntilItIsBack() {
    start(PASS);
    assertThat(selective()).isEmpty();

    apply(PASS, true);
    assertThat(selective()).singleElement().asString().contains("from port 1 no longer go");

    apply(PASS.replace("priority=30", "priority=31"), false);
    assertThat(selective()).isEmpty();
  }

  @Test
  void aDropOfSolicitationsCountsUnlessItIsBelowTheFlowsThatPassThem() {
    start(PASS);
    apply("priority=20,ipv6,ipv6_dst=ff00::/8,actions=drop", false);
    assertThat(selective()).isEmpty();

    apply("priority=40,ipv6,ipv6_dst=ff02::/16,actions=drop", false);
    assertThat(selective()).singleElement().asString().contains("drops IPv6 neighbour");
  }

  /** N7272. */
  @Test
  void aWayIsMissedWhileAHigherFlowSendsThemElsewhere() {
    String higher = "priority=40,ipv6,ipv6_dst=ff02::/16,in_port=1,actions=output:3";
    start(PASS);
    apply(higher, false);
    assertThat(selective()).singleElement().asString().contains("from port 1 no longer go");
  }

  @ParameterizedTest
  @ValueSource(strings = {"in_port=1,", ""})
  void aFlowForAnotherPortExcusesNoDrop(String port) {
    start(PASS);
    apply("priority=45,ipv6,ipv6_dst=ff02::/16,in_port=2,actions=output:1", false);
    assertThat(selective()).isEmpty();

    apply("priority=40,ipv6,ipv6_dst=ff02::/16," + port + "actions=drop", false);
    assertThat(selective()).singleElement().asString().contains("drops IPv6 neighbour");
  }

  @ParameterizedTest
  @ValueSource(strings = {PASS, "priority=0,actions=normal", "icmp6,actions=output:2"})
  void aWayThatWentBeforeTheFirstListingIsMissedBesideThatForArp(String way) {
    start("priority=30,arp,in_port=1,actions=output:2");
    assertThat(selective()).singleElement().asString().contains("no flow passes IPv6 neighbour");

    apply(way, false);
    assertThat(selective()).isEmpty();
  }

  /** Nothing tells this switch from one whose hosts are told their neighbours. */
  @Test
  @ExpectedToFail(value = "N7050, before the adapter starts", withExceptions = AssertionError.class)
  void soIsOneWhereThereIsNoArp() {
    start("priority=30,ipv6,ipv6_dst=fd00:2::/64,actions=output:2");

    assertThat(selective()).isNotEmpty();
  }

  private static Flow flow(String line) {
    return new FlowSyntax(port -> port).flow(line).orElseThrow();
  }

  private void start(String line) {
    News news = new News();
    for (String number : List.of("1", "2")) {
      news.ports.add(new Port(number, "p" + number, true, true, false, false, false, true));
    }
    news.flows.add(new News.Update(flow(line), false, false));
    bridge.restate(device, news);
  }

  private void apply(String line, boolean removed) {
    News news = new News();
    news.flows.add(new News.Update(flow(line), removed, false));
    bridge.apply(device, news, agent::now);
  }

  private List<String> selective() {
    agent.advanceTo(agent.now() + Times.SECOND);
    assertThat(agent.flush(Duration.ofMinutes(1))).isTrue();
    return history
        .read(Read.Select.at("a", Relations.UNMODELLED, KeyFilter.ALL, agent.now()))
        .items()
        .stream()
        .filter(record -> record.tuple().find(Relations.SELECTIVE) != null)
        .map(record -> record.tuple().text("text"))
        .toList();
  }
}
