package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An answer or an impact has only the drops that the records show to be its own. */
class OwnDropsTest extends FilterCase {
  private int serial;

  /** Tor-2 records so many denied packets for a port in each of these seconds. */
  private void record(int port, int from, int to, int each) {
    Flow flow =
        new Flow(
            TinyFabric.PAIR,
            new Header(rack(0).host(1), rack(2).host(2), 6, 999, port),
            List.of(new Hop(new RecordId("tor-2", 1, 1), List.of())),
            Outcome.ACL_DENY);
    for (int i = from * each; i < to * each; i++) {
      PacketId id = new PacketId("tor-2", 1, 1, serial++);
      fabric.history.addPacket(new Packet(id, micros(Math.floorDiv(i, each) + 0.5), 66, 1, flow));
    }
  }

  private static List<LossList.Drop> ofThePair(LossList list) {
    return list.pairs().stream()
        .filter(pair -> pair.racks().equals(TinyFabric.PAIR))
        .flatMap(pair -> pair.drops().stream())
        .toList();
  }

  private static LossList.Drop denied(String device, long packets) {
    return new LossList.Drop(Outcome.ACL_DENY, List.of(device), packets);
  }

  private void denyHalf(String device, int from, int to) {
    for (int second = from; second < to; second++) {
      fabric.count(device, second, Outcome.ACL_DENY, 500);
    }
  }

  @Test
  void twoLinesOnTwoPathsEachHaveTheirOwnDrops() {
    RecordId first = shut(10, "agg-0-0", 0);
    RecordId second = fabric.at(20).addLine(8);
    fabric.derive("agg-0-1", TinyFabric.deny(rack(2), 0), second);
    for (int at = 0; at < 105; at++) {
      fabric.traffic(at, 1_000, at < 10 ? 1_000 : at < 20 ? 500 : 0);
    }
    denyHalf("agg-0-0", 10, 105);
    denyHalf("agg-0-1", 20, 105);

    assertThat(impact(first, 5).missing()).isEmpty();
    assertThat(ofThePair(impact(first, 5))).containsExactly(denied("agg-0-0", 45_000));
    assertThat(ofThePair(impact(second, 5))).containsExactly(denied("agg-0-1", 40_000));
  }

  @Test
  void alsoIfTheOtherCameAndWent() {
    RecordId first = shut(10, "agg-0-0", 0);
    fabric.derive("agg-0-1", TinyFabric.deny(rack(2), 0), fabric.at(20).addLine(8));
    fabric.underive("agg-0-1", TinyFabric.deny(rack(2), 0), fabric.at(40).removeLine(8));
    for (int at = 0; at < 105; at++) {
      fabric.traffic(at, 1_000, at < 10 ? 1_000 : at >= 20 && at < 40 ? 0 : 500);
    }
    denyHalf("agg-0-0", 10, 105);
    denyHalf("agg-0-1", 20, 40);

    assertThat(ofThePair(impact(first, 5))).containsExactly(denied("agg-0-0", 45_000));
  }

  /** Plane 1 is drained, and then gets a discard route that loses nothing. */
  private void hideADiscard() {
    fabric.underive("tor-0", TinyFabric.member(2, "agg-0-1"), fabric.at(2).addLine(10));
    fabric.derive(
        "agg-0-1", TinyFabric.route("pinned", rack(2), "discard", ""), fabric.at(10).addLine(20));
  }

  @Test
  void aLinkThatCameUpHasTheDropsOfTheOldDenyThatItLedTo() {
    RecordId cut = fabric.at(2).link(Op.INSERT, "tor-0", "agg-0-1");
    fabric.at(2.1).underive("tor-0", TinyFabric.member(2, "agg-0-1"), cut);
    shut(10, "agg-0-1", 0);
    RecordId up = fabric.at(50).link(Op.DELETE, "tor-0", "agg-0-1");
    fabric.at(50.1).derive("tor-0", TinyFabric.member(2, "agg-0-1"), up);
    drop("agg-0-1", 3, 50, 0);
    drop("agg-0-1", 50, 105, 500);

    assertThat(impact(up, 20).missing()).isEmpty();
    assertThat(ofThePair(impact(up, 20))).containsExactly(denied("agg-0-1", 25_000));
  }

  @Test
  void aLineThatMayHaveBegunALossIsNotSaidToHaveNoImpact() {
    hideADiscard();
    RecordId cost = fabric.at(50).addLine(30);
    Tuple unread = Tuple.of(Relations.UNMODELLED, Map.of("name", "cost"), Map.of("text", "cost"));
    fabric.derive("tor-0", unread, cost);
    fabric.at(50.1).insert("tor-0", TinyFabric.member(2, "agg-0-1"), null);

    assertThat(impact(cost, 20).missing()).contains(new Missing("tor-0", Reason.UNRECORDED));
  }

  @Test
  void aHostsPermitThatWentWithAPortsHasAnImpactToo() {
    RuleApp app = new RuleApp(fabric, FilterHistory.PROGRAM);
    Tuple port = new FilterHistory.Line("port", "tor-2", 600, 0, 443, "permit").tuple();
    Tuple host = new FilterHistory.Line("host", "tor-2", 700, 2, 0, "permit").tuple();
    app.put(0, port);
    app.put(0, new FilterHistory.Line("default", "tor-2", 1, 0, 0, "deny").tuple());
    app.put(10, host);
    app.put(10, new FilterHistory.Line("near", "tor-0", 600, 0, 443, "permit").tuple());
    app.put(10, new FilterHistory.Line("rest", "tor-0", 1, 0, 0, "deny").tuple());
    app.remove(80, port);
    RecordId removal = app.remove(80, host);

    assertThat(ofThePair(impact(removal, 20))).containsExactly(denied("tor-2", 0));
  }

  @Test
  void aQuarantineBehindARenumberedDenyHasNoneOfItsDrops() {
    assertThat(FilterSurvey.ask(10_063)).flatMap(FilterSurvey.Ruling::faults).isEmpty();
  }

  private List<RecordId> shutTwoPortsInUse() {
    List<RecordId> lines = List.of(shut(10, "tor-2", 5432), shut(20, "tor-2", 443));
    drop("tor-2", 0, 10, 0);
    drop("tor-2", 10, 20, 10);
    drop("tor-2", 20, 105, 40);
    return lines;
  }

  @Test
  void recordedPacketsDivideOneCounter() {
    List<RecordId> lines = shutTwoPortsInUse();
    record(5432, 10, 105, 10);
    record(443, 20, 105, 30);

    assertThat(impact(lines.getFirst(), 5).missing()).isEmpty();
    assertThat(ofThePair(impact(lines.getFirst(), 5))).containsExactly(denied("tor-2", 900));
    assertThat(ofThePair(impact(lines.getLast(), 5))).containsExactly(denied("tor-2", 2_400));
    assertThat(whySince(50).loss())
        .extracting(Loss::share, Loss::shareBounds)
        .containsExactly(0.03, null);
  }

  @Test
  void savedEvidenceRepeatsWhatTheyShow() {
    shutTwoPortsInUse();
    record(5432, 10, 105, 10);
    record(443, 20, 105, 30);
    Question question = Question.of("0", "2").during(instant(50), instant(100));

    Evidence.Outcome saved = Evidence.repeat(Evidence.gather(fabric.through(110), question));

    assertThat(saved.repeated()).isTrue();
    assertThat(saved.answer()).isEqualTo(whySince(50));
  }

  @Test
  void withoutThemItGivesOnlyBounds() {
    LossList list = impact(shutTwoPortsInUse().getLast(), 5);

    assertThat(list.missing()).containsExactly(new Missing("tor-2", Reason.UNRECORDED));
    assertThat(ofThePair(list))
        .containsExactly(new LossList.Drop(Outcome.ACL_DENY, List.of("tor-2"), 0, 3_200L));
    assertThat(whySince(50).loss().shareBounds()).isEqualTo(new Loss.Bounds(0, 0.04));
  }

  @Test
  void anObservedShareOfOneHostIsTheCountedOne() {
    fabric.derive("tor-2", TinyFabric.deny(rack(2).host(77), 0), fabric.at(10).addLine(7));
    drop("tor-2", 0, 10, 0);
    drop("tor-2", 10, 105, 580);

    assertThat(whySince(12).loss())
        .extracting(Loss::evidence, Loss::share)
        .containsExactly(Loss.Evidence.OBSERVED, 0.58);
  }

  @Test
  void soIsThatOfOnePath() {
    shut(10, "agg-0-0", 0);
    drop("agg-0-0", 0, 10, 0);
    drop("agg-0-0", 10, 105, 810);

    assertThat(whySince(12).loss().share()).isEqualTo(0.81);
  }

  @Test
  void whichIsNotCalledTotalIfEveryFlowTookIt() {
    shut(10, "agg-0-0", 0);
    drop("agg-0-0", 0, 10, 0);
    drop("agg-0-0", 10, 105, 1_000);

    assertThat(whySince(12).loss().share()).isStrictlyBetween(0.999, 1.0);
  }

  @Test
  void aQuestionAboutOnePortDoesNotObserveAnothersDrops() {
    shut(5, "tor-2", 23);
    shut(20, "tor-2", 22);
    drop("tor-2", 0, 5, 0);
    drop("tor-2", 5, 105, 500);

    assertThat(onPort(22).loss().evidence()).isEqualTo(Loss.Evidence.PREDICTED);
    assertThat(onPort(23).loss().evidence()).isEqualTo(Loss.Evidence.OBSERVED);
  }

  private Answer onPort(int port) {
    Question question = Question.of("0", "2").during(instant(2), instant(100));
    return new Diagnoser().why(fabric.through(110), question.narrowed(port, null, null));
  }

  @Test
  void aDenyIsStillNamedDaysAfterItsClientsGaveUp() {
    RecordId line = shut(10, "tor-2", 443);
    drop("tor-2", 0, 10, 0);
    drop("tor-2", 10, 30, 500);
    int later = 3 * 86_400;
    drop("tor-2", later - 100, later, 0);

    Answer answer =
        new Diagnoser()
            .why(
                fabric.through(later + 10),
                Question.of("0", "2").during(instant(later - 50), instant(later)));

    assertThat(answer.causes()).extracting(RootCause::vertex).containsExactly(line);
  }
}
