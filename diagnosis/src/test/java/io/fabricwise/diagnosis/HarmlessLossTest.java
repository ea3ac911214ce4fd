package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.IncidentList;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One test of use decides which loss is no outage, for any filter, question and direction. */
class HarmlessLossTest extends FilterCase {
  private static final Prefix HOST = rack(2).host(66);

  HarmlessLossTest() {
    super(new TinyFabric(0));
  }

  private RecordId put(double second, String device, Tuple entry) {
    return fabric
        .at(second)
        .insert(device, entry, new Source.Line("net.conf", 20 + (int) second, "", "", ""));
  }

  private static Tuple denyProtocol(Prefix dst, int protocol) {
    Map<String, Object> key = new HashMap<>(deny(dst, 0).keyFields());
    key.put("protocol", protocol);
    return Tuple.of("acl", key, Map.of("action", "deny"));
  }

  static List<Tuple> blocksOfAHost() {
    return List.of(deny(HOST, 0), route("pinned", HOST, "discard", ""));
  }

  private Answer ask(Question question) {
    return new Diagnoser().why(fabric.through(110), question.during(instant(2), instant(100)));
  }

  @Test
  void aHostThatIsAskedAboutIsDeniedWhateverAnEarlierSwitchFilters() {
    put(0, "tor-0", deny(rack(2), 23));
    RecordId line = put(10, "tor-2", deny(HOST, 0));
    drop("tor-2", 0, 105, 0);

    assertComplete(ask(Question.of("0", "10.0.2.66")), CauseRelation.SINGLE, line);
    assertComplete(why(), CauseRelation.SINGLE, line);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 95})
  void anUnusedPortOnTheSameSwitchDoesNotExcuseAQuarantine(int since) {
    RecordId line = put(10, "tor-2", deny(HOST, 0));
    put(20, "tor-2", deny(rack(2), 23));
    drop("tor-2", 0, 105, 0);

    assertThat(whySince(since).causes()).map(RootCause::vertex).contains(line);
  }

  @Test
  void soIsAProtocol() {
    put(0, "tor-0", deny(rack(2), 23));
    RecordId line = put(10, "tor-2", denyProtocol(rack(2), 17));
    drop("tor-2", 0, 105, 0);

    assertComplete(ask(Question.of("0", "2").forProtocol(17)), CauseRelation.SINGLE, line);
    assertThat(why().verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void filtersThatTogetherLeaveNothingAreNotHarmless() {
    RuleApp app = new RuleApp(fabric, FILTERS);
    app.put(0, permit("https", 443));
    app.put(0, filter("default", 1, 0, "deny"));
    RecordId line = put(10, "tor-0", deny(HOST, 443));
    drop("tor-2", 0, 105, 0);

    assertComplete(ask(Question.of("0", "10.0.2.66")), CauseRelation.SINGLE, line);
    // W9038.
    assertComplete(why(), CauseRelation.SINGLE, line);
    MemoryHistory history = fabric.through(110);
    assertThat(
            new Diagnoser()
                .incidents(history, history.devices(), instant(2), instant(100), Budget.UNLIMITED)
                .incidents())
        .flatMap(IncidentList.Incident::causes)
        .map(RootCause::vertex)
        .containsExactly(line);
  }

  /** W9038. */
  @Test
  void norAreTheyIfTheLastCameDuringAWiderFault() {
    RuleApp app = new RuleApp(fabric, FILTERS);
    app.put(0, permit("https", 443));
    app.put(0, filter("default", 1, 0, "deny"));
    Tuple wider = route("pinned", rack(2), "discard", "");
    put(5, "tor-0", wider);
    RecordId line = put(10, "tor-0", deny(HOST, 443));
    fabric.underive("tor-0", wider, fabric.at(30).removeLine(25));
    drop("tor-2", 0, 5, 0);
    drop("tor-2", 30, 105, 0);

    assertComplete(why(), CauseRelation.SINGLE, line);
    MemoryHistory history = fabric.through(110);
    assertThat(
            new Diagnoser()
                .incidents(history, history.devices(), instant(2), instant(100), Budget.UNLIMITED)
                .incidents())
        .filteredOn(row -> row.ended() == null)
        .flatMap(IncidentList.Incident::causes)
        .map(RootCause::vertex)
        .containsExactly(line);
  }

  @ParameterizedTest
  @MethodSource("blocksOfAHost")
  void anIdleHostThatWasAlwaysBlockedIsNoFaultOfAPairThatWorks(Tuple block) {
    RecordId line = put(0, "tor-2", block);
    drop("tor-2", 0, 105, 0);

    assertThat(why().verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(why().context().unused()).hasSize(1);
    assertThat(ask(Question.of("0", "2").narrowed(443, null, null)).verdict())
        .isEqualTo(Verdict.NO_FAULT);
    assertComplete(ask(Question.of("0", "10.0.2.66")), CauseRelation.SINGLE, line);
  }

  @ParameterizedTest
  @MethodSource("blocksOfAHost")
  void itIsOneIfItsPacketsAreDropped(Tuple block) {
    RecordId line = put(0, "tor-2", block);
    for (int second = 0; second < 105; second++) {
      fabric.traffic(second, 1_000, second < 10 ? 900 : 1_000);
      fabric.count(
          "tor-2",
          second,
          block.relation().equals("acl") ? Outcome.ACL_DENY : Outcome.DISCARD,
          second < 10 ? 100 : 0);
    }

    assertComplete(whySince(50), CauseRelation.SINGLE, line);
  }

  @ParameterizedTest
  @CsvSource({"ACL_DENY, 0", "DISCARD, 0", "ACL_DENY, 10", "DISCARD, 10"})
  void aStandingBlockHidesNoSilentLossThatIsOver(Outcome how, int drops) {
    put(0, "tor-2", blocksOfAHost().get(how == Outcome.ACL_DENY ? 0 : 1));
    for (int second = 0; second < 105; second++) {
      fabric.traffic(second, 1_000 + drops, second / 10 == 4 ? 500 : 1_000);
      fabric.count("tor-2", second, how, drops);
    }

    assertThat(why().loss().symptom()).isEqualTo(Outcome.SILENT);
  }

  @Test
  void aPairThatSendsNothingHasNoFaultUnderAnOldDenyOfTelnet() {
    put(0, "tor-2", deny(rack(2), 23));
    fabric.traffic(0, 0, 0);

    assertThat(why().verdict()).isEqualTo(Verdict.NO_FAULT);
    assertThat(why().context().unused()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 45, 9_000})
  void aTextThatShutAnUnusedPortIsNoCauseOnceAnEditHasSpoiledIt(int since) {
    RuleApp app = new RuleApp(fabric, FILTERS);
    app.put(10, filter("block", 5, 23, "deny"));
    RecordId edit = app.put(30, filter("block", 5, 443, "deny"));
    drop("tor-2", 0, 30, 0);
    drop("tor-2", 30, since + 60, 800);

    Question question = Question.of("0", "2").during(instant(since), instant(since + 50));
    assertConfirmed(
        new Diagnoser().why(fabric.through(since + 60), question), CauseRelation.SINGLE, edit);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void aDenyOfAProtocolBreaksTheWayBackOnlyIfItIsInUse(int denied) {
    put(0, "tor-0", denyProtocol(rack(0), 47));
    drop("tor-2", 0, 105, 0);
    for (int second = 0; second < 105; second++) {
      countBack("tor-2", second, null, 1_000);
      countBack("tor-0", second, Outcome.DELIVERED, 1_000 - denied);
      countBack("tor-0", second, Outcome.ACL_DENY, denied);
    }

    assertThat(why().context().wayBack() != null).isEqualTo(denied > 0);
    assertThat(ask(Question.of("2", "0")).loss() != null).isEqualTo(denied > 0);
  }

  /** W1265. Protocol 0 stands for a writer that records counts alone. */
  @ParameterizedTest
  @CsvSource({"6, 6, true", "6, 0, true", "17, 17, true", "17, 6, false", "6, 17, false"})
  void otherTrafficOfTheReversePairExcusesNoDenyOfTheReplies(int denied, int sent, boolean broken) {
    put(0, "tor-0", denyProtocol(rack(0), denied));
    sendBesideATrickleBack(sent);

    assertThat(why().context().wayBack() != null).isEqualTo(broken);
    assertThat(why().missing()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 66})
  void norABlockOfTheHostThatWaitsForThem(int host) {
    put(0, "tor-0", deny(rack(0).host(host), 0));
    sendBesideATrickleBack(6);

    assertThat(why().context().wayBack() != null).isEqualTo(host == 1);
  }

  private void sendBesideATrickleBack(int protocol) {
    drop("tor-2", 0, 105, 0);
    Header header = new Header(rack(0).host(1), HOST, protocol, 999, 443);
    record("tor-2", header, Outcome.DELIVERED, 0, protocol == 0 ? 0 : 105);
    for (int second = 0; second < 105; second++) {
      countBack("tor-2", second, null, 2);
      countBack("tor-0", second, Outcome.DELIVERED, 2);
    }
  }

  private void countBack(String device, int second, Outcome outcome, long packets) {
    Counts.PairRow row =
        new Counts.PairRow(
            micros(second), micros(second + 1), new RackPair(2, 0), outcome, packets, null);
    fabric.history.addCounts(device, List.of(row), List.of());
  }

  private void listUnroutedIpv6() {
    for (int rack : List.of(0, 2)) {
      Map<String, Object> key =
          Map.of("rack", rack, "prefix", Prefix.parse("2001:db8:" + rack + "::/64"));
      fabric.insert(
          "inventory", Tuple.of("rack", key, Map.of("switch", "tor-" + rack)), Source.INVENTORY);
    }
  }

  private void loseHalfSilentlyBesideStrayIpv6() {
    listUnroutedIpv6();
    for (int second = 0; second < 105; second++) {
      long delivered = second < 20 ? 400 : 200;
      fabric.traffic(second, 402, delivered);
      fabric.count("tor-0", second, Outcome.NO_ROUTE, 2);
      fabric.transit("tor-2", second, 400, delivered);
    }
  }

  /** W978. */
  @ParameterizedTest
  @ValueSource(doubles = {5, 50})
  void whatNeverWorkedHidesNoSilentLossThatGoesOn(double since) {
    loseHalfSilentlyBesideStrayIpv6();

    Answer answer = whySince(since);

    assertThat(answer.loss().symptom()).isEqualTo(Outcome.SILENT);
    assertThat(answer.loss().at()).containsExactly("tor-2");
    assertThat(answer.loss().began()).isEqualTo(instant(20));
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.context().unexplained()).isNull();
    assertThat(answer.context().earlier()).map(Loss::symptom).containsExactly(Outcome.NO_ROUTE);
  }

  /** W978. */
  @Test
  void silentLossBesideWhatNeverWorkedIsCountedToTheEndOfTheWindow() {
    loseHalfSilentlyBesideStrayIpv6();

    LossList list =
        new Diagnoser()
            .lossSearch(fabric.through(110), fabric.history.devices())
            .losses(instant(5), instant(100), 100);

    assertThat(list.pairs())
        .flatMap(LossList.Pair::drops)
        .contains(new LossList.Drop(Outcome.SILENT, List.of("tor-2"), 80 * 200));
  }

  @Test
  void aFamilyThatWasNeverRoutedIsNotUnusedOnceHostsSendIt() {
    listUnroutedIpv6();
    for (int second = 0; second < 105; second++) {
      fabric.traffic(second, 1_000, 600);
      fabric.count("tor-0", second, Outcome.NO_ROUTE, 400);
    }

    for (Answer answer : List.of(why(), ask(Question.of("2001:db8::5", "2001:db8:2::9")))) {
      assertThat(answer.loss().symptom()).isEqualTo(Outcome.NO_ROUTE);
      assertThat(answer.context().traffic().dropped()).isPositive();
      assertThat(answer.context().unexplained()).isNull();
      assertThat(answer.context().unused()).isEmpty();
    }
  }
}
