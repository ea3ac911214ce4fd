package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.member;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static io.fabricwise.model.packet.IpProtocol.ICMP;
import static io.fabricwise.model.packet.IpProtocol.TCP;
import static io.fabricwise.model.packet.IpProtocol.UDP;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A field that could change forwarding is modelled, or leaves the answer incomplete. */
class EntryFieldsTest {
  private static final Question PAIR = Question.of("0", "2").during(instant(0), instant(30));

  private final TinyFabric fabric = new TinyFabric();

  private static Tuple with(Tuple tuple, boolean inKey, String field, Object content) {
    Map<String, Object> key = new HashMap<>(tuple.keyFields());
    Map<String, Object> value = new HashMap<>(tuple.valueFields());
    (inKey ? key : value).put(field, content);
    return Tuple.of(tuple.relation(), key, value);
  }

  private static Tuple acl(int priority, int port, String action) {
    return Tuple.of(
        "acl",
        Map.of(
            "name", "f", "priority", priority, "src", Prefix.ANY_V4, "dst", rack(2), "port", port),
        Map.of("action", action));
  }

  private static Tuple acl(int priority, Object protocol, int port, String action) {
    return with(acl(priority, port, action), true, "protocol", protocol);
  }

  private RecordId add(double second, String device, Tuple entry, int line) {
    RecordId cause = fabric.at(second).addLine(line);
    fabric.derive(device, entry, cause);
    return cause;
  }

  private Answer ask(Question question) {
    return new Diagnoser().why(fabric.through(40), question);
  }

  private static Question onPort(int port) {
    return PAIR.narrowed(port, null, null);
  }

  private static void assertBlames(Answer answer, RecordId cause) {
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.causes()).map(RootCause::vertex).containsExactly(cause);
  }

  @ParameterizedTest
  @CsvSource({"true, protocol, udp", "true, protocol, 17", "false, only_protocol, UDP"})
  void aPermitOfUdpLetsNoOtherProtocolPass(boolean inKey, String field, String word) {
    Object protocol = word.equals("17") ? 17 : word;
    add(0, "tor-2", with(acl(9, 0, "permit"), inKey, field, protocol), 11);
    RecordId deny = add(10, "tor-2", acl(1, 0, "deny"), 12);

    assertBlames(ask(onPort(80)), deny);
    assertThat(ask(onPort(80)).loss().headers())
        .containsExactly("10.0.0.0/24 to 10.0.2.0/24, port 80, any protocol but UDP");
    assertThat(ask(onPort(80).forProtocol(TCP)).loss().share()).isEqualTo(1);
    assertThat(ask(PAIR.forProtocol(UDP)).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aDenyOfOneProtocolsPortSparesTheSamePortOfAnother() {
    RecordId line = add(10, "tor-0", acl(1, "udp", 53, "deny"), 12);

    assertBlames(ask(PAIR), line);
    assertBlames(ask(onPort(53).forProtocol(UDP)), line);
    assertThat(ask(onPort(53).forProtocol(TCP)).verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(ask(onPort(54).forProtocol(UDP)).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aDenyOfIcmpStopsNoPort() {
    RecordId line = add(10, "tor-0", acl(1, "icmp", 0, "deny"), 12);

    assertBlames(ask(PAIR.forProtocol(ICMP)), line);
    assertThat(ask(PAIR).loss().headers()).containsExactly("10.0.0.0/24 to 10.0.2.0/24, ICMP");
    assertThat(ask(onPort(1)).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aDenyOfAPortStopsNoIcmp() {
    add(10, "tor-0", acl(1, 1, "deny"), 12);

    assertThat(ask(PAIR.forProtocol(ICMP)).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aFilterThatIsWidenedToAnotherProtocolBeginsItsLossThen() {
    add(5, "tor-0", with(acl(1, 0, "deny"), false, "only_protocol", "UDP"), 11);
    add(10, "tor-0", acl(1, 0, "deny"), 12);

    assertThat(ask(PAIR.forProtocol(TCP)).loss().began()).isEqualTo(instant(10));
  }

  @ParameterizedTest
  @CsvSource({"quic, 0", "300, 0", "icmp, 8"})
  void aProtocolThatIsNotUnderstoodIsNamed(String protocol, int port) {
    add(10, "tor-0", acl(1, protocol, port, "deny"), 12);

    assertThat(ask(PAIR).missing()).containsExactly(new Missing("tor-0", Reason.UNMODELLED));
    assertThat(ask(PAIR).context().unmodelled().toString()).contains("'protocol' is '" + protocol);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiscardInAnotherVrfLosesNothing(boolean inKey) {
    add(10, "tor-0", with(route("pinned", rack(2), "discard", ""), inKey, "vrf", "red"), 12);

    assertThat(ask(PAIR).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "Default", "", "0"})
  void oneInTheDefaultVrfDoes(String vrf) {
    Tuple discard = with(route("pinned", rack(2), "discard", ""), true, "vrf", vrf);

    RecordId line = add(10, "tor-0", discard, 12);

    assertBlames(ask(PAIR), line);
  }

  @Test
  void aRouteThatMovesToAnotherVrfIsMissed() {
    add(10, "tor-0", with(route("main", rack(2), "group", "to-2"), false, "vrf", "red"), 12);

    Answer answer = ask(PAIR);

    assertThat(answer.loss().symptom()).isEqualTo(Outcome.NO_ROUTE);
    assertThat(answer.loss().began()).isEqualTo(instant(10));
  }

  @Test
  void unlessTheSourceHasMovedWithIt() {
    add(10, "tor-0", with(route("main", rack(2), "group", "to-2"), false, "vrf", "red"), 12);
    add(10, "tor-0", with(route("main", rack(0), "local", ""), false, "vrf", "red"), 13);

    assertThat(ask(PAIR).missing()).contains(new Missing("tor-0", Reason.UNMODELLED));
  }

  private static Tuple inRed(Tuple entry) {
    return with(entry, false, "vrf", "red");
  }

  @Test
  void orASwitchOnTheWayHasBothEndsOnlyInAnotherVrf() {
    add(10, "agg-0-0", inRed(route("main", rack(2), "group", "to-2")), 12);
    add(10, "agg-0-0", inRed(route("main", rack(0), "group", "to-0")), 13);

    assertThat(ask(PAIR).missing()).contains(new Missing("agg-0-0", Reason.UNMODELLED));
  }

  static List<Arguments> waysIntoAnotherVrf() {
    return List.of(
        Arguments.of("tor-0", Tuple.of("attached", Map.of("prefix", rack(0)), Map.of())),
        Arguments.of("tor-0", route("pinned", rack(0).upperHalf(), "local", "")),
        Arguments.of("agg-0-0", Tuple.of("link", Map.of("peer", "tor-0"), Map.of())));
  }

  @ParameterizedTest
  @MethodSource("waysIntoAnotherVrf")
  void aDiscardInTheVrfThatThePacketsComeInByIsNotPassedOver(String device, Tuple wayIn) {
    add(0, device, inRed(wayIn), 11);
    add(10, device, inRed(route("pinned", rack(2), "discard", "")), 12);

    assertThat(ask(PAIR).missing()).containsExactly(new Missing(device, Reason.UNMODELLED));
  }

  @Test
  void aManagementVrfWithADefaultRouteRaisesNoDoubt() {
    Tuple port = Tuple.of("link", Map.of("peer", "console"), Map.of());
    for (String device : List.of("tor-0", "agg-0-0", "tor-2")) {
      add(0, device, inRed(route("main", Prefix.ANY_V4, "next", "console")), 11);
      add(0, device, inRed(port), 11);
    }

    RecordId deny = add(10, "tor-2", acl(1, 0, "deny"), 12);

    assertBlames(ask(PAIR), deny);
  }

  static List<Arguments> unknownFields() {
    Tuple link = Tuple.of("link", Map.of("peer", "agg-0-0"), Map.of());
    Tuple attached = Tuple.of("attached", Map.of("prefix", rack(2)), Map.of());
    Tuple rack = Tuple.of("rack", Map.of("rack", 2, "prefix", rack(2)), Map.of("switch", "tor-2"));
    Tuple second = Tuple.of("attachment", Map.of("rack", 0, "switch", "tor-1"), Map.of());
    return List.of(
        Arguments.of("tor-0", acl(1, 0, "permit"), true, "src_port"),
        Arguments.of("tor-0", acl(1, 0, "permit"), false, "dscp"),
        Arguments.of("tor-0", route("main", rack(2), "group", "to-2"), false, "label"),
        Arguments.of("tor-0", route("main", rack(2), "group", "to-2"), true, "tag"),
        Arguments.of("tor-0", member(2, "agg-0-0"), false, "weight"),
        Arguments.of("tor-0", link, false, "mtu"),
        Arguments.of("tor-2", attached, false, "vrf"),
        Arguments.of("inventory", rack, false, "tenant"),
        Arguments.of("inventory", second, false, "standby"));
  }

  @ParameterizedTest
  @MethodSource("unknownFields")
  void anUnknownFieldLeavesTheAnswerIncompleteUntilItIsDeclaredARemark(
      String device, Tuple entry, boolean inKey, String field) {
    fabric.at(10).insert(device, with(entry, inKey, field, 7), Source.INVENTORY);

    assertThat(ask(PAIR).missing()).containsExactly(new Missing(device, Reason.UNMODELLED));
    assertThat(ask(PAIR).context().unmodelled().toString()).contains("field '" + field + "'");

    Map<String, String> remark = Map.of("relation", entry.relation(), "field", field);
    fabric.at(50).insert("inventory", Tuple.of("remark", remark, Map.of()), Source.INVENTORY);

    assertThat(new Diagnoser().why(fabric.through(60), PAIR).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void oneOnAnEntryForOtherPacketsDoesNot() {
    add(10, "tor-0", with(route("pinned", rack(3), "discard", ""), false, "label", 7), 12);

    assertThat(ask(PAIR).verdict()).isEqualTo(Verdict.NO_FAULT);
  }
}
