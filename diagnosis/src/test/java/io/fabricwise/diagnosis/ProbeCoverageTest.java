package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.packet.IpProtocol;
import io.fabricwise.model.packet.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What probes from six addresses speak for, between racks with four paths. */
class ProbeCoverageTest {
  private static final Question PAIR = Question.of("0", "2").during(instant(0), null);

  private final TinyFabric fabric = new TinyFabric();

  @BeforeEach
  void startProbes() {
    state("tor-2", "unseen", Map.of("part", "the kernel"), Map.of());
    for (int rack : List.of(0, 2)) {
      for (int i = 1; i <= 6; i++) {
        state(
            "inventory",
            "probe",
            Map.of("rack", rack, "address", rack(rack).host(20 * i)),
            Map.of("device", "probe-" + rack, "port", 7784, "sends", i < 6, "by_addresses", true));
      }
      state("probe-" + rack, "hello", Map.of(), Map.of());
    }
  }

  private void state(String device, String relation, Map<String, ?> key, Map<String, ?> value) {
    fabric.insert(device, Tuple.of(relation, key, value), Source.INVENTORY);
  }

  private void probe(int from, int to, int sent, int arriving) {
    for (int second = from; second < to; second++) {
      fabric.count("probe-0", second, null, sent);
      fabric.count("probe-2", second, Outcome.DELIVERED, arriving);
    }
  }

  private Answer ask(Question question) {
    return new Diagnoser().why(fabric.through(60), question);
  }

  private Answer afterAllArriveAt(int rate) {
    probe(0, 60, rate, rate);
    return ask(PAIR);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "60, true"})
  void enoughMustHaveBeenSentInTheWindow(int rate, boolean complete) {
    assertThat(afterAllArriveAt(rate).complete()).isEqualTo(complete);
  }

  @ParameterizedTest
  @CsvSource({"2, 1, 4, true", "4, 1, 8, false", "1, 1, 10, false", "0, 0, 0, false"})
  void theOddsAreThoseOfTheRealCablesAndWeights(
      int weight, int least, int total, boolean complete) {
    state(
        "tor-0",
        "hashed",
        TinyFabric.member(2, "agg-0-1").keyFields(),
        Map.of("weight", weight, "least", least, "total", total));

    assertThat(afterAllArriveAt(60).complete()).isEqualTo(complete);
  }

  @Test
  void theyMayAllEnterAtOneOfARacksTwoSwitches() {
    attachASecondSwitch();

    Answer answer = afterAllArriveAt(60);

    assertThat(answer.complete()).isFalse();
    assertThat(answer.context().unseen().getFirst().devices()).containsExactly("tor-0", "tor-1");
  }

  /** W9022. */
  @ParameterizedTest
  @CsvSource({"tor-0, false", "agg-0-0, true"})
  void soAllOfThemMayBeLostToWhatOnlyOneOfThoseLoses(String place, boolean alsoLost) {
    attachASecondSwitch();
    fabric.derive(place, route("pinned", rack(2), "discard", ""), fabric.at(10).addLine(12));
    probe(0, 10, 60, 60);
    probe(10, 60, 60, 0);

    Answer answer = ask(PAIR);

    assertThat(answer.loss().at()).containsExactly(place);
    assertThat(answer.context().unexplained() != null).isEqualTo(alsoLost);
  }

  @ParameterizedTest
  @CsvSource({"50, true", "44, false"})
  void aStandingDiscardExcusesNoLastingExcess(int arriving, boolean complete) {
    fabric.derive(
        "tor-0", route("main", rack(2).host(20), "discard", ""), fabric.at(10).addLine(12));
    probe(0, 10, 60, 60);
    probe(10, 25, 60, 50);
    probe(25, 60, 60, arriving);

    Answer answer = ask(PAIR);

    assertThat(answer.complete()).isEqualTo(complete);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "60, true"})
  void aDiscardThatCameWhileAllWereLostIsNoSureRepair(int arriving, boolean sure) {
    fabric.derive("tor-2", route("main", rack(2), "discard", ""), fabric.at(30).addLine(12));
    probe(0, 10, 60, 60);
    probe(10, 30, 60, arriving);
    probe(30, 60, 60, 0);

    Answer answer = ask(PAIR);

    assertThat(answer.causes()).hasSize(1);
    assertThat(answer.complete()).isEqualTo(sure);
  }

  private void flow(int priority, int port, String action, String via) {
    Prefix any = Prefix.ANY_V4;
    state(
        "tor-0",
        "flow",
        Map.of(
            "table",
            0,
            "priority",
            priority,
            "from",
            "*",
            "src",
            any,
            "dst",
            any,
            "port",
            port,
            "name",
            "f" + port),
        Map.of("action", action, "via", via, "to", any));
  }

  @ParameterizedTest
  @CsvSource({"udp, deny, false", "tcp, deny, true", "udp, next, true"})
  void aFlowForAPortDoesNotLetItsFragmentsPass(String protocol, String others, boolean complete) {
    fabric.insert("tor-0", route("pinned", Prefix.ANY_V4, "flows", "0"), Source.INVENTORY);
    flow(2, 5060, "next", "agg-0-0");
    flow(2, 7784, "next", "agg-0-0");
    flow(1, 0, others, others.equals("next") ? "agg-0-0" : "");
    probe(0, 60, 60, 60);

    assertThat(
            ask(PAIR.narrowed(5060, null, null)
                    .forProtocol(IpProtocol.parse(protocol).orElseThrow()))
                .complete())
        .isEqualTo(complete);
  }

  /** N70. Of the pair's two paths, the traces show one, or both, or are cut short. */
  @ParameterizedTest
  @CsvSource({"1, 5, false", "2, 5, true", "1, 4, true"})
  void aLinkThatNoTraceCrossesIsNamed(int planes, int hops, boolean complete) {
    List<String> switches = new ArrayList<>();
    for (int plane = 0; plane < 2; plane++) {
      switches.addAll(
          List.of("tor-0", "agg-0-" + plane, "spine-" + plane + "-0", "agg-1-" + plane, "tor-2"));
    }
    switches.addAll(List.of("tor-0", "agg-0-0", "spine-0-1", "agg-1-0", "tor-2"));
    switches.addAll(List.of("tor-0", "agg-0-1", "spine-1-1", "agg-1-1", "tor-2"));
    for (String name : Set.copyOf(switches)) {
      state(name, "unseen", Map.of("part", "it"), Map.of("listed_on", name + ".kernel"));
      Prefix own = rack(3).host(1 + switches.indexOf(name));
      state(name + ".kernel", "own_address", Map.of("address", own), Map.of());
    }
    for (int flow = 0; flow < 30; flow++) {
      int way = planes == 1 ? flow % 2 * 2 : flow % 4;
      List<Prefix> path =
          switches.subList(5 * way, 5 * way + hops).stream()
              .map(name -> rack(3).host(1 + switches.indexOf(name)))
              .toList();
      state("probe-0", "probe_path", Map.of("rack", 2, "flow", "f" + flow), Map.of("hops", path));
    }
    fabric.at(20);
    state("probe-0", "probe_round", Map.of("rack", 2), Map.of("began", TinyFabric.micros(1)));

    Answer answer = afterAllArriveAt(60);

    assertThat(answer.complete()).isEqualTo(complete);
    assertThat(answer.context().unseen().toString().contains("its link to agg-0-1"))
        .isEqualTo(!complete);
  }

  /** N7059. The rest of an IPv6 datagram is of the protocol 44. */
  @ParameterizedTest
  @CsvSource({"17, 44, true", "17, 58, false", "6, 58, true"})
  void norDoesAFlowForUdpInIpv6(int asked, int alsoPermitted, boolean complete) {
    Prefix from = Prefix.parse("2001:db8::/64");
    Prefix to = Prefix.parse("2001:db8:0:2::/64");
    for (int rack : List.of(0, 2)) {
      Prefix own = rack == 0 ? from : to;
      state(
          "inventory",
          "rack",
          Map.of("rack", rack, "prefix", own),
          Map.of("switch", "tor-" + rack));
      state("tor-" + rack, "attached", Map.of("prefix", own), Map.of());
      for (String device : fabric.history.devices()) {
        if (device.matches("(tor|agg|spine).*")) {
          String action = device.equals("tor-" + rack) ? "local" : "group";
          fabric.insert(device, route("main", own, action, "to-" + rack), Source.INVENTORY);
        }
      }
      for (int i = 1; i <= 6; i++) {
        state(
            "inventory",
            "probe",
            Map.of("rack", rack, "address", own.host(20 * i)),
            Map.of("device", "probe-" + rack, "port", 7784, "sends", i < 6, "by_addresses", true));
      }
    }
    fabric.insert("tor-0", route("pinned", to, "flows", "0"), Source.INVENTORY);
    for (int protocol : List.of(6, 17, alsoPermitted, 0)) {
      Prefix any = Prefix.ANY_V6;
      state(
          "tor-0",
          "flow",
          Map.of(
              "table",
              0,
              "priority",
              protocol,
              "from",
              "*",
              "src",
              any,
              "dst",
              any,
              "port",
              0,
              "protocol",
              protocol,
              "name",
              "f"),
          Map.of(
              "action",
              protocol == 0 ? "deny" : "next",
              "via",
              protocol == 0 ? "" : "agg-0-0",
              "to",
              any));
    }
    probe(0, 60, 120, 120);

    assertThat(ask(PAIR.narrowed(null, from, to).forProtocol(asked)).complete())
        .isEqualTo(complete);
  }

  /** The same records are left if a path loses all, and no probe happens to be hashed to it. */
  @Test
  @ExpectedToFail(
      value = "N70, where no trace shows the paths",
      withExceptions = AssertionError.class)
  void noPathIsLeftToChance() {
    assertThat(afterAllArriveAt(60).context().assumed())
        .noneMatch(each -> each.that().contains("1 time in"));
  }

  /** Even if probes do enter at each, nothing can record that. */
  @Test
  @ExpectedToFail(value = "C956", withExceptions = AssertionError.class)
  void aHealthyRackOnTwoSwitchesCanBeShownToHaveNoFault() {
    attachASecondSwitch();

    assertThat(afterAllArriveAt(60).complete()).isTrue();
  }

  private void attachASecondSwitch() {
    state("tor-1", "attached", Map.of("prefix", rack(0)), Map.of());
    state("inventory", "attachment", Map.of("rack", 0, "switch", "tor-1"), Map.of());
  }
}
