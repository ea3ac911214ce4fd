package io.fabricwise.adapters.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.fabricwise.adapters.LiveHistory;
import io.fabricwise.adapters.inventory.Inventory;
import io.fabricwise.agent.Agent;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class KernelListingTest {
  private static final Inventory INVENTORY =
      Inventory.parse(
          "fabric.txt", "rack 1 10.1.1.0/24 leaf\nrack 2 10.1.2.0/24 other".getBytes(UTF_8));

  private static final String USUAL =
      """
      == RULE
      0:\tfrom all lookup local
      1000:\tfrom all lookup [l3mdev-table]
      == ROUTE
      default via 192.0.2.1 dev mgmt
      10.1.2.0/24 nhid 7 via 10.255.0.0 dev up proto bgp metric 20
      local 10.1.1.1 dev hosts table local proto kernel scope host src 10.1.1.1
      broadcast 10.1.1.255 dev hosts table local proto kernel scope link src 10.1.1.1
      == NEIGHBOUR
      169.254.0.1 dev up lladdr 02:00:00:00:00:01 PERMANENT proto zebra
      10.1.1.8 dev hosts lladdr 02:00:00:00:00:08 REACHABLE
      10.1.1.7 dev hosts FAILED
      == QDISC
      qdisc fq_codel 0: dev up root refcnt 2 limit 10240p
      == NETCONF
      inet all forwarding on rp_filter loose mc_forwarding off
      """;

  /** Beside an {@code rp_filter}, a route that discards gives a second entry. */
  private static final String UNFILTERED = USUAL.replace("rp_filter loose", "rp_filter off");

  private static List<String> selective(String listing) {
    return new KernelListing(listing)
        .selective("leaf", INVENTORY, new FormerPorts(), new FormerGateways()).stream()
            .map(entry -> entry.text("text"))
            .toList();
  }

  @Test
  void whatTreatsAWholeRackAlikeIsLeftToTheProbes() {
    assertThat(selective(USUAL)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "RULE, 100: from all ipproto icmp prohibit",
    "ROUTE, blackhole 10.1.2.96/27 proto bgp",
    "ROUTE, 10.1.2.0/24 tos 0x10 via 10.255.0.0 dev up",
    "ROUTE, local 10.1.1.9 dev hosts table local proto kernel scope host",
    "ROUTE, local 10.1.2.9 dev lo table local proto kernel scope host",
    "ROUTE, broadcast 10.1.1.127 dev hosts table local proto kernel scope link",
    "NEIGHBOUR, 10.1.1.9 dev hosts lladdr 02:00:00:00:00:99 PERMANENT",
    "QDISC, qdisc clsact ffff: dev up parent ffff:fff1",
    "XDP, '4: up: <UP> mtu 1500 xdpgeneric qdisc noqueue'",
    "IPSEC, src 10.1.1.0/24 dst 10.1.2.9/32 dir fwd action block",
    "NETCONF, inet up forwarding on rp_filter strict mc_forwarding off",
    "FDB, 02:00:00:00:00:99 dev eth3 master br0 static",
    "FDB, 02:00:00:00:00:99 dev eth3 master br0 permanent",
    "FDB, 02:00:00:00:00:99 dev eth3 extern_learn master br0",
    "ROUTE, blackhole default tos 0x10",
    "ROUTE, default from fd00::/64 via fd01::1 dev up",
    "NEIGHBOUR, 10.1.1.9 dev hosts lladdr ff:ff:ff:ff:ff:ff PERMANENT",
    "LEGACY_IPTABLES, filter"
  })
  void anythingElseIsSelective(String part, String line) {
    assertThat(selective(UNFILTERED + "== " + part + "\n" + line)).hasSize(1);
  }

  @Test
  void aBridgesOwnAndLearnedAddressesAreNotSelective() {
    String listing =
        """
        == XDP
        4: swp1: <UP> mtu 1500 master br0 \\    link/ether 02:00:00:00:00:01 brd ff:ff:ff:ff:ff:ff
        == FDB
        02:00:00:00:00:01 dev swp1 vlan 1 master br0 permanent
        02:00:00:00:00:99 dev swp1 master br0
        33:33:00:00:00:01 dev swp1 self permanent
        """;

    assertThat(selective(listing)).isEmpty();
  }

  @Test
  void aGatewayThatHasGoneIsSelectiveWhileHostsMayStillKnowIt() {
    FormerGateways former = new FormerGateways();
    List<Prefix> right = new KernelListing(USUAL).gateways("leaf", INVENTORY);
    List<Prefix> mistyped =
        new KernelListing(USUAL.replace("10.1.1.1 ", "10.1.1.254 ")).gateways("leaf", INVENTORY);

    assertThat(former.gone(right, 0)).isEmpty();
    assertThat(former.gone(mistyped, 59 * Times.SECOND))
        .extracting(entry -> entry.text("text"))
        .containsExactly("address 10.1.1.1 has gone, and may be a gateway");
    assertThat(former.gone(mistyped, 61 * Times.SECOND)).isEmpty();
  }

  private static final Inventory IPV6 =
      Inventory.parse("fabric.txt", "rack 1 fd00:1::/64 leaf".getBytes(UTF_8));

  private static KernelListing withIpv6(String... addresses) {
    StringBuilder routes = new StringBuilder("== ROUTE\nfd00:1::/64 dev hosts proto kernel\n");
    for (String address : addresses) {
      routes.append("local " + address + " table local proto kernel metric 0 pref medium\n");
    }
    return new KernelListing(routes.toString());
  }

  /** N7057. */
  @Test
  void soIsALinkLocalOneOnARacksInterface() {
    FormerGateways former = new FormerGateways();
    former.gone(withIpv6("fe80::1 dev hosts", "fe80::2 dev up").gateways("leaf", IPV6), 0);

    assertThat(former.gone(withIpv6().gateways("leaf", IPV6), Times.SECOND))
        .extracting(entry -> entry.text("text"))
        .containsExactly("address fe80::1 has gone, and may be a gateway");
  }

  /** N7058. */
  @Test
  void aLowerAddressThanTheGatewaysMayBeAServers() {
    String secondary = "local 10.1.1.0 dev hosts table local proto kernel scope host src 10.1.1.1";
    assertThat(selective(USUAL.replace("local 10.1.1.1 ", secondary + "\nlocal 10.1.1.1 ")))
        .containsExactly("route " + secondary);

    KernelListing both = withIpv6("fd00:1::25 dev hosts", "fd00:1::ff dev hosts");
    FormerGateways former = new FormerGateways();
    assertThat(both.selective("leaf", IPV6, new FormerPorts(), former)).hasSize(2);

    former.gone(withIpv6("fd00:1::ff dev hosts").gateways("leaf", IPV6), 0);
    former.gone(both.gateways("leaf", IPV6), Times.SECOND);
    assertThat(both.selective("leaf", IPV6, new FormerPorts(), former))
        .extracting(entry -> entry.get("prefix"))
        .containsExactly(Prefix.parse("fd00:1::25"));
  }

  @Test
  void aNextHopThatDoesNotAnswerIsSelectiveIfItServesAPartOfARack() {
    String silent = "== NEIGHBOUR\n10.255.0.0 dev up FAILED\n";
    assertThat(selective(USUAL + silent)).isEmpty();

    assertThat(selective(USUAL + silent + "== ROUTE\n10.1.2.96/27 via 10.255.0.0 dev up"))
        .contains("neighbour 10.255.0.0, a next hop, does not answer");
  }

  @ParameterizedTest
  @CsvSource({
    "10.255.9.0, PERMANENT, 1",
    "10.255.9.0, extern_learn REACHABLE, 1",
    "10.255.9.0, REACHABLE, 0",
    "10.255.0.0, PERMANENT, 0"
  })
  void soIsOneThatIsPinnedUnlessWholeRacksGoByItToo(String hop, String state, int entries) {
    String listing =
        "== NEIGHBOUR\n%s dev up lladdr 02:00:00:00:00:99 %s\n== ROUTE\n10.1.2.96/27 via %s dev up"
            .formatted(hop, state, hop);

    assertThat(selective(USUAL + listing).stream().filter(text -> text.startsWith("neighbour")))
        .hasSize(entries);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "XDP | 4: %s@if2: <BROADCAST,NOARP,UP> mtu 1500 link/ether 02:00:00:00:00:01",
        "ARP_IGNORE | /proc/sys/net/ipv4/conf/%s/arp_ignore:8",
        "NETCONF | inet %s forwarding off rp_filter off"
      })
  void aSettingThatStopsOtherHostsIsSelectiveOnARacksInterface(String part, String line) {
    String listing =
        USUAL
            + "== ROUTE\n10.1.1.0/24 dev hosts scope link\n10.1.1.0/24 dev more scope link\n== "
            + part
            + "\n";

    assertThat(selective(listing + line.formatted("hosts"))).hasSize(1);
    assertThat(selective(listing + line.formatted("mgmt"))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"loose, 1", "off, 0"})
  void aRouteThatDiscardsStopsWhatItsHostsSendIfSourcesAreChecked(String check, int entries) {
    String listing = USUAL.replace("loose", check) + "== ROUTE\nblackhole 10.1.2.96/27 proto 196";

    assertThat(
            new KernelListing(listing)
                .selective("leaf", INVENTORY, new FormerPorts(), new FormerGateways()))
        .filteredOn(entry -> entry.find("by_source") != null)
        .hasSize(entries);
  }

  @ParameterizedTest
  @CsvSource({"100, true", "32767, false"})
  void aRuleBehindTheMainTableDivertsNothingThatIsRouted(int priority, boolean diverts) {
    String rules = "== RULE\n32766:\tfrom all lookup main\n" + priority + ":\tfrom all lookup 7\n";

    assertThat(
            diverts(rules + "== ROUTE\ndefault via 192.0.2.1 dev up table 7\n10.1.0.0/16 dev up"))
        .isEqualTo(diverts);
  }

  @Test
  void oneThatForwardsDoesNot() {
    String route = "10.1.2.96/27 via 10.255.0.0 dev up";

    assertThat(selective(USUAL + "== ROUTE\n" + route)).containsExactly("route " + route);
  }

  private static boolean diverts(String listing) {
    return new KernelListing(listing)
        .selective("leaf", INVENTORY, new FormerPorts(), new FormerGateways()).stream()
            .anyMatch(entry -> entry.find("diverts") != null);
  }

  @ParameterizedTest
  @CsvSource({
    "from all lookup 100, default via 10.255.0.0 dev up, true",
    "from all iif hosts lookup 100, 10.1.0.0/16 via 10.255.0.0 dev up, true",
    "not from 192.0.2.5 lookup 100, default via 10.255.0.0 dev up, true",
    "from 192.0.2.5 lookup 100, default via 192.0.2.1 dev mgmt, false",
    "from all iif lo lookup 100, default via 192.0.2.1 dev mgmt, false",
    "from all lookup [l3mdev-table], default via 192.0.2.1 dev mgmt, false",
    "from all lookup 100, 192.0.2.0/24 dev mgmt, false",
    "from all lookup 100, blackhole default, false"
  })
  void aRuleDivertsIfItsTableHasAWayForARacksPackets(String rule, String route, boolean diverts) {
    assertThat(diverts(USUAL + "== RULE\n100:\t%s\n== ROUTE\n%s table 100".formatted(rule, route)))
        .isEqualTo(diverts);
  }

  @ParameterizedTest
  @CsvSource({"10.1.2.96/27, true", "192.0.2.5, false"})
  void soDoesATranslationOfARacksAddressInAChainOfAnyName(String dst, boolean diverts) {
    String listing =
        """
        == NFTABLES
        table ip nat {
        \tchain pre {
        \t\ttype nat hook prerouting priority 0; policy accept;
        \t\tjump web:old
        \t}
        \tchain web:old {
        \t\tip daddr %s dnat to 10.1.2.9
        \t}
        }
        """
            .formatted(dst);

    assertThat(selective(listing)).isNotEmpty();
    assertThat(diverts(listing)).isEqualTo(diverts);
  }

  private static final String BRIDGE =
      """
      == BRIDGE_PORT
      4: swp1@h1: <UP,LOWER_UP> mtu 1500 master br0 state forwarding priority 32 cost 2 \\    flood on isolated off
      5: swp2: <UP,LOWER_UP> mtu 1500 master br0 state forwarding priority 32 cost 4 \\    flood on isolated off
      6: swp3: <UP,LOWER_UP> mtu 1500 master br0 state forwarding priority 32 cost 2 \\    flood on isolated off
      7: only: <BROADCAST> mtu 9000 master br1 state disabled priority 32 cost 2 \\    flood off isolated off
      == BRIDGE_VLAN
      port              vlan-id
      swp1              7 PVID Egress Untagged
      swp2              7 PVID Egress Untagged
      swp3              7 PVID Egress Untagged
      br0               1 PVID Egress Untagged
      """;

  @ParameterizedTest
  @CsvSource({
    "state forwarding, state disabled, is disabled",
    "mtu 1500, mtu 1400, differs from the others: mtu 1400",
    "isolated off, isolated on, differs from the others: isolated on",
    "7 PVID, 8 PVID, differs from the others: vlans 8 PVID Egress Untagged",
    "Untagged, 'Untagged\n  9', differs from the others: vlans 7 PVID Egress Untagged 9"
  })
  void aBridgesPortIsSelectiveUnlessItForwardsLikeTheOthers(String was, String is, String text) {
    assertThat(selective(BRIDGE)).isEmpty();

    assertThat(selective(BRIDGE.replaceFirst(was, is)))
        .containsExactly("bridge port swp1 of br0 " + text);
  }

  @Test
  void soAreAllIfNoneFloods() {
    assertThat(selective(BRIDGE.replace("flood on", "flood off")))
        .containsExactly("bridge port most of br0 have flood off");
  }

  @ParameterizedTest
  @CsvSource({"REACHABLE, 99, 1", "REACHABLE, 08, 0", "STALE, 99, 0"})
  void anAddressThatIsTakenFromAMachineWhichJustAnsweredIsSelectiveForAMinute(
      String state, String next, int entries) {
    FormerNeighbours former = new FormerNeighbours();
    var first = new KernelListing(USUAL.replace("REACHABLE", state)).hosts("leaf", INVENTORY);
    var then = new KernelListing(USUAL.replace(":08", ":" + next)).hosts("leaf", INVENTORY);

    assertThat(former.taken(first, 0)).isEmpty();
    assertThat(former.taken(then, Times.SECOND)).hasSize(entries);
    assertThat(former.taken(then, 60 * Times.SECOND)).hasSize(entries);
    assertThat(former.taken(then, 62 * Times.SECOND)).isEmpty();
  }

  @Test
  void besideARacksBridgeACabledPortThatBelongsToNothingIsSelective() {
    String links =
        """
        == XDP
        1: lo: <LOOPBACK,UP,LOWER_UP> mtu 65536
        2: up: <UP,LOWER_UP> mtu 1500
        3: hosts: <UP,LOWER_UP> mtu 1500
        4: swp1: <UP,LOWER_UP> mtu 1500 master hosts state UP
        5: swp2@if9: <UP,LOWER_UP> mtu 1500 state UP
        6: empty: <NO-CARRIER,UP> mtu 1500
        7: trunk: <UP,LOWER_UP> mtu 1500
        8: mgmt@trunk: <UP,LOWER_UP> mtu 1500
        == ROUTE
        fe80::/64 dev swp2 proto kernel metric 256
        local fe80::1 dev swp2 table local proto kernel metric 0
        multicast ff00::/8 dev swp2 table local proto kernel metric 256
        """;
    String bridged = "== BRIDGE_PORT\n4: swp1: <UP> mtu 1500 master hosts state forwarding\n";

    assertThat(selective(USUAL + links)).isEmpty();
    assertThat(selective(USUAL + links + bridged))
        .containsExactly("bridge port swp2 has a cable, but is on no bridge and has no route");
  }

  private static final String TWO_BRIDGES =
      """
      == XDP
      3: hosts@br0: <UP,LOWER_UP> mtu 1500
      4: swp1: <UP,LOWER_UP> mtu 1500 master br0 state UP
      5: swp2@if9: <UP,LOWER_UP> mtu 1500 master br1 state UP
      6: br0: <UP,LOWER_UP> mtu 1500
      7: br1: <UP,LOWER_UP> mtu 1500
      == ROUTE
      192.0.2.0/24 dev br1 proto kernel scope link
      198.51.100.0/24 dev hosts proto kernel scope link
      == BRIDGE_PORT
      4: swp1: <UP,LOWER_UP> mtu 1500 master br0 state forwarding
      5: swp2@if9: <UP,LOWER_UP> mtu 1500 master br1 state forwarding
      """;

  @ParameterizedTest
  @ValueSource(strings = {"hosts", "br0"})
  void besideARacksBridgeAPortOfAnotherIsSelective(String gateway) {
    assertThat(selective(TWO_BRIDGES)).isEmpty();

    assertThat(selective(USUAL.replace("dev hosts", "dev " + gateway) + TWO_BRIDGES))
        .containsExactly("bridge port swp2 is on br1, and not on br0, which has a rack");
  }

  @Test
  void aPortThatHasLeftARacksBridgeIsSelectiveUntilItIsBack() {
    String both = USUAL + TWO_BRIDGES.replace("master br1", "master br0");
    String one = both.replaceAll("5: swp2.*\n", "");
    FormerPorts former = new FormerPorts();
    Function<String, List<String>> look =
        text ->
            new KernelListing(text)
                .selective("leaf", INVENTORY, former, new FormerGateways()).stream()
                    .map(entry -> entry.text("text"))
                    .toList();

    assertThat(look.apply(both)).isEmpty();
    assertThat(look.apply(one)).containsExactly("bridge port swp2 has gone from a rack's bridge");
    assertThat(look.apply(one + "== XDP\n5: swp2@if9: <BROADCAST> mtu 1500")).hasSize(1);
    assertThat(look.apply(both)).isEmpty();
    assertThat(look.apply(both.replace("swp2", "renamed"))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "leaf:up, 10.1.2.96/27 via 10.255.0.0 dev up proto bgp, spine",
    "leaf:up, 10.1.2.96/27 nexthop via 10.255.0.0 dev up nexthop dev mgmt, (outside) spine",
    "leaf:up, blackhole 10.1.2.96/27 proto bgp, (nowhere)",
    "leaf:up, throw 10.1.2.96/27, (nowhere)",
    "leaf:up, 10.1.2.96/27 dev up proto bgp, (outside)",
    "leaf:7, 10.1.2.96/27 via 10.255.0.0 dev up, (somewhere)",
    "leaf, 10.1.2.96/27 via 10.255.0.0 dev up, (somewhere)"
  })
  void aRouteSaysWhereItLeads(String end, String route, String leadsTo) {
    String text = "rack 1 10.1.1.0/24 leaf\nrack 2 10.1.2.0/24 spine\nlink spine:1 " + end;
    Inventory cabled = Inventory.parse("fabric.txt", text.getBytes(UTF_8));

    assertThat(
            new KernelListing(UNFILTERED + "== ROUTE\n" + route)
                .selective("leaf", cabled, new FormerPorts(), new FormerGateways()))
        .extracting(entry -> entry.text("leads_to"))
        .containsExactly(leadsTo);
  }

  @ParameterizedTest
  @ValueSource(strings = {"drop", "meta l4proto != tcp drop"})
  void theSwitchsOwnChainsCountWhereTheyCouldStopTheNeighbourDiscoveryOfItsRacks(String rule) {
    KernelListing listing =
        new KernelListing(
            """
            == NFTABLES
            table inet f {
            \tchain own {
            \t\ttype filter hook input priority filter; policy accept;
            \t\ttcp dport 23 drop
            \t\tip saddr 10.1.1.9 drop
            \t\tjump bans
            \t}
            \tchain bans {
            \t\tip6 saddr fd00::100/124 %s
            \t}
            }
            """
                .formatted(rule));
    Inventory v6 = Inventory.parse("fabric.txt", "rack 1 fd00::/64 leaf".getBytes(UTF_8));

    assertThat(listing.selective("leaf", INVENTORY, new FormerPorts(), new FormerGateways()))
        .isEmpty();
    assertThat(listing.selective("leaf", v6, new FormerPorts(), new FormerGateways()))
        .extracting(entry -> entry.text("text"), entry -> entry.find("prefix"))
        .containsExactly(
            tuple("nftables inet f bans: ip6 saddr fd00::100/124 " + rule, Prefix.ANY_V6));
  }

  @Test
  void aPartThatCannotBeReadIsNotTakenForEmpty() {
    assertThat(selective("== NFTABLES\nsh: 2: nft: not found\n== failed"))
        .containsExactly("nftables cannot be read: sh: 2: nft: not found");
  }

  @Test
  void onlyRulesThatCanActOnForwardedPacketsCountAndTheirCommentsAreLeftOut() {
    String ruleset =
        """
        == NFTABLES
        table inet f {
        \tset banned {
        \t\ttype ipv4_addr
        \t}
        \tchain own {
        \t\ttype filter hook input priority filter; policy drop;
        \t\ttcp dport 23 drop
        \t}
        \tchain through {
        \t\ttype filter hook forward priority filter; policy accept;
        \t\tcounter jump bans
        \t\ttcp dport 80 meta mark set 0x1 accept
        \t}
        \tchain bans {
        \t\tct state established accept
        \t\tip saddr @banned drop comment "swordfish accept"
        \t}
        \tchain unused {
        \t\tdrop
        \t}
        }
        table arp a {
        \tchain own {
        \t\ttype filter hook input priority filter; policy drop;
        \t}
        }
        """;

    assertThat(selective(ruleset))
        .containsExactlyInAnyOrder(
            "nftables inet f through: tcp dport 80 meta mark set 0x1 accept",
            "nftables inet f bans: ip saddr @banned drop",
            "nftables arp a own: type filter hook input priority filter; policy drop;");
  }

  @Test
  void theAdapterRecordsWhatComesAndGoesUnlessItIsCalledHarmless() {
    LiveHistory live = new LiveHistory();
    AtomicReference<String> listing =
        new AtomicReference<>("== RULE\n7: from 10.1.1.9 prohibit\n8: from all iif mgmt lookup 9");
    List<Pattern> harmless = List.of(Pattern.compile("iif mgmt"));
    try (Agent agent = live.newAgent();
        var _ =
            new KernelAdapter(
                agent,
                INVENTORY,
                List.of("leaf"),
                _ -> listing.get(),
                harmless,
                new KernelAdapter.Memory(),
                _ -> {})) {
      await().until(() -> recorded(live).contains("INSERT rule 7: from 10.1.1.9 prohibit"));
      listing.set(USUAL);

      await().until(() -> recorded(live).size() > 1);
      assertThat(recorded(live).getLast()).isEqualTo("DELETE rule 7: from 10.1.1.9 prohibit");
    }
  }

  private static List<String> recorded(LiveHistory live) {
    return live.history.export("leaf.kernel").stream()
        .filter(record -> record.op().adds() || record.op().removes())
        .filter(record -> record.tuple().relation().equals("unmodelled"))
        .map((StateRecord record) -> record.op().name() + " " + record.tuple().text("text"))
        .toList();
  }

  @Test
  void aNewEntryCountsFromTheLastListingThatLackedIt() {
    LiveHistory live = new LiveHistory();
    AtomicInteger listings = new AtomicInteger();
    AtomicLong came = new AtomicLong();
    try (Agent agent = live.newAgent()) {
      KernelAdapter.Host host =
          _ -> {
            int number = listings.incrementAndGet();
            if (number == 3) {
              came.set(agent.now());
            }
            return number <= 3 ? USUAL : "== RULE\n7: from 10.1.1.9 prohibit";
          };
      try (var _ =
          new KernelAdapter(
              agent,
              INVENTORY,
              List.of("leaf"),
              host,
              List.of(),
              new KernelAdapter.Memory(),
              _ -> {})) {
        await().atMost(Duration.ofSeconds(60)).until(() -> !recorded(live).isEmpty());
        live.awaitKnownAfter(LiveHistory.now(), List.of("leaf.kernel"));
      }
    }

    long after = came.get() + Times.MILLISECOND;
    boolean gap =
        live.history
            .coverage("leaf.kernel", StreamKind.STATE)
            .unknownDuring(after, after)
            .isPresent();
    assertThat(live.history.export("leaf.kernel"))
        .anyMatch(record -> record.op().adds() && (gap || record.time() <= after));
  }

  @Test
  void aRouteStaysRecordedWhenItIsFoundToLeadElsewhere() {
    Inventory cabled =
        Inventory.parse(
            "fabric.txt",
            "rack 2 10.1.2.0/24 other\nlink leaf:up a\nlink leaf:down b".getBytes(UTF_8));
    String route = "== ROUTE\n10.1.2.96/27 via 10.255.0.0 dev up\n";
    AtomicReference<String> listing = new AtomicReference<>(route + "10.255.1.0/31 dev down");
    LiveHistory live = new LiveHistory();
    try (Agent agent = live.newAgent();
        var _ =
            new KernelAdapter(
                agent,
                cabled,
                List.of("leaf"),
                _ -> listing.get(),
                List.of(),
                new KernelAdapter.Memory(),
                _ -> {})) {
      live.awaitKnownAfter(LiveHistory.now(), List.of("leaf.kernel"));
      listing.set(route);
      live.awaitKnownAfter(LiveHistory.now(), List.of("leaf.kernel"));
    }

    assertThat(live.history.export("leaf.kernel"))
        .noneMatch(record -> record.op().removes())
        .anyMatch(
            record -> record.op().adds() && record.tuple().toString().contains("(somewhere)"));
  }

  private static final String TWO_PORTS = USUAL + TWO_BRIDGES.replace("master br1", "master br0");

  /** Runs an adapter until its first listing is known, and returns what that held. */
  private static List<String> firstRecords(String listing, KernelAdapter.Memory memory) {
    return recorded(firstListing(listing, memory));
  }

  private static List<String> assumed(String listing) {
    return firstListing(listing, new KernelAdapter.Memory()).history.export("leaf.kernel").stream()
        .filter(record -> record.op().adds() && record.tuple().relation().equals("assumed"))
        .map(record -> record.tuple().text("that"))
        .toList();
  }

  private static List<Tuple> digests(LiveHistory live, String device) {
    return live.history.export(device).stream()
        .map(StateRecord::tuple)
        .filter(tuple -> tuple.relation().equals("inventory_part"))
        .toList();
  }

  @Test
  void aListingSaysWhichInventoryItWentBy() {
    LiveHistory live = firstListing(USUAL, new KernelAdapter.Memory());
    try (Agent agent = live.newAgent()) {
      INVENTORY.recordRacks(agent.device("inventory"));
    }

    assertThat(digests(live, "leaf.kernel"))
        .isSubsetOf(digests(live, "inventory"))
        .extracting(tuple -> tuple.text("part"))
        .containsExactly("rack 1", "rack 2", "switch leaf");
  }

  private static LiveHistory firstListing(String listing, KernelAdapter.Memory memory) {
    LiveHistory live = new LiveHistory();
    try (Agent agent = live.newAgent();
        var _ =
            new KernelAdapter(
                agent, INVENTORY, List.of("leaf"), _ -> listing, List.of(), memory, _ -> {})) {
      live.awaitKnownAfter(LiveHistory.now(), List.of("leaf.kernel"));
    }
    return live;
  }

  static Stream<String> afterAPortOrAGatewayWent() {
    return Stream.of(
        TWO_PORTS.replaceAll("5: swp2.*\n", ""),
        TWO_PORTS.replaceAll("5: swp2.*\n", "") + "== XDP\n5: swp2@if9: <BROADCAST> mtu 1500",
        TWO_PORTS.replace("10.1.1.1 ", "10.1.1.254 "));
  }

  @ParameterizedTest
  @MethodSource("afterAPortOrAGatewayWent")
  void anAdapterThatBeginsAgainForAnEditedInventoryKnowsWhatHasGone(String listing) {
    KernelAdapter.Memory memory = new KernelAdapter.Memory();
    assertThat(firstRecords(TWO_PORTS, memory)).isEmpty();

    assertThat(firstRecords(listing, memory)).anyMatch(text -> text.contains("has gone"));
  }

  @ParameterizedTest
  @MethodSource("afterAPortOrAGatewayWent")
  void oneThatIsStartedAfterwardsSaysThatItCannotKnow(String listing) {
    assertThat(assumed(listing))
        .anyMatch(that -> that.contains("no server's port or gateway went"));
  }

  private static List<String> selectiveWithTheRackOn(String port, String listing) {
    Inventory named =
        Inventory.parse("fabric.txt", ("rack 1 10.1.1.0/24 leaf:" + port).getBytes(UTF_8));
    return new KernelListing(listing)
        .selective("leaf", named, new FormerPorts(), new FormerGateways()).stream()
            .map(entry -> entry.text("text"))
            .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "== XDP\n5: swp2@if9: <BROADCAST> mtu 1500"})
  void butItMissesAPortThatTheInventoryNames(String leftOfIt) {
    String whole = TWO_PORTS + "== ROUTE\n10.1.1.0/24 dev hosts proto kernel scope link\n";
    String listing = whole.replaceAll("5: swp2.*\n", "") + leftOfIt;

    assertThat(selectiveWithTheRackOn("swp2", listing))
        .containsExactly("bridge port swp2, which the inventory gives a rack, is missing or down");
    assertThat(selectiveWithTheRackOn("swp2", whole)).isEmpty();
    assertThat(List.of("swp1", "br0", "hosts"))
        .allMatch(port -> selectiveWithTheRackOn(port, listing).isEmpty());
  }

  @Test
  void aRoutedPortIsLeftToTheProbesWhateverItIsCalled() {
    assertThat(selectiveWithTheRackOn("eth1", USUAL)).isEmpty();
  }

  @Test
  void norCanItKnowWhoAnsweredForAServerOrWhatNoListingShows() {
    String usurped = USUAL.replace("02:00:00:00:00:08 REACHABLE", "02:00:00:00:00:99 REACHABLE");

    assertThat(assumed(usurped))
        .anyMatch(that -> that.contains("no other machine answers"))
        .anyMatch(that -> that.contains("BPF"));
  }

  private static String forwardChain(String tableFlags, String rule) {
    return "== NFTABLES\ntable inet f {\n%s\tchain c {\n\t\ttype filter hook forward priority 0; policy accept;\n\t\t%s\n\t}\n}"
        .formatted(tableFlags, rule);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "log level info",
        "log group 2 snaplen 64 queue-threshold 5",
        "ip saddr 10.1.1.9 log prefix \"x\" flags all",
        "log flags tcp sequence,options flags ip options accept",
        "counter name \"n\"",
        "tcp dport 22 meta nftrace set 1"
      })
  void aRuleThatOnlyTellsOfPacketsIsNotSelectiveWhateverItsOptions(String rule) {
    assertThat(selective(forwardChain("", rule))).isEmpty();
    assertThat(selective(forwardChain("", rule + " drop"))).hasSize(1);
    assertThat(selective(forwardChain("", "ip ttl set 1 " + rule))).hasSize(1);
  }

  @Test
  void norIsOneInADormantTable() {
    assertThat(selective(forwardChain("\tflags dormant\n", "drop"))).isEmpty();
  }

  @Test
  void aFilterOnAPortsDefaultQdiscIsSelective(@TempDir Path programs) throws Exception {
    String tc =
        """
        #!/bin/sh
        case "$*" in
          "qdisc show") echo "qdisc fq_codel 0: dev hosts root refcnt 2"; echo "qdisc fq_codel 0: dev up root" ;;
          "filter show dev hosts") echo "filter parent 0: protocol ip pref 1 u32 chain 0" ;;
        esac
        """;
    assertThat(Files.writeString(programs.resolve("tc"), tc).toFile().setExecutable(true)).isTrue();

    String listing =
        KernelAdapter.Host.LOCAL.run(
            "sh", "-c", "PATH=" + programs + ":$PATH\n" + KernelListing.SCRIPT);

    assertThat(selective(listing)).contains("filter on hosts").doesNotContain("filter on up");
  }

  @Test
  void aBridgesOnlyPortIsSelectiveIfItFloodsNothing() {
    assertThat(selective(BRIDGE.replace("br1 state disabled", "br1 state forwarding")))
        .containsExactly("bridge port most of br1 have flood off");
  }

  @Test
  void aRuleBehindTheMainTableDivertsWhatThatHasNoRouteFor() {
    String listing =
        """
        == RULE
        32766:\tfrom all lookup main
        40000:\tfrom all lookup 100
        == ROUTE
        10.1.2.0/24 via 10.255.0.2 dev spare table 100
        """;

    assertThat(diverts(listing)).isTrue();
    assertThat(diverts(listing + "10.1.0.0/16 via 10.255.0.0 dev up")).isFalse();
  }

  @Test
  @ExpectedToFail(value = "No fix is possible: N69", withExceptions = AssertionError.class)
  void aServersPortThatWentBeforeTheFirstListingIsSelective() {
    assertThat(selective(TWO_PORTS.replaceAll("5: swp2.*\n", ""))).isNotEmpty();
  }

  @Test
  @ExpectedToFail(value = "No fix is possible: N71", withExceptions = AssertionError.class)
  void aNeighbourThatWasWronglyLearnedBeforeTheFirstListingIsSelective() {
    assertThat(selective(USUAL.replace(":08 REACHABLE", ":99 REACHABLE"))).isNotEmpty();
  }
}
