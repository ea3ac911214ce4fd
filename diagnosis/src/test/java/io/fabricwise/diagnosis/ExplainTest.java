package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.PacketList;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.history.History;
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

class ExplainTest {
  private final TinyFabric fabric = new TinyFabric();
  private final Diagnoser diagnoser = new Diagnoser();

  private static Tuple fact(Object name) {
    return Tuple.of("fact", Map.of("name", name), Map.of());
  }

  @Test
  void partOfAKeyListsTheKeysThatHaveIt() {
    Tuple pinned = TinyFabric.route("pinned", TinyFabric.rack(2), "discard", "");
    fabric.at(1).insert("tor-0", pinned, null);
    RecordId removal = fabric.at(2).add("tor-0", Op.DELETE, pinned, null);
    History history = fabric.through(4);
    Tuple.Key part = Tuple.of("route", Map.of("dst", TinyFabric.rack(2)), Map.of()).key();
    Tuple.Key other = Tuple.of("route", Map.of("dst", TinyFabric.rack(9)), Map.of()).key();

    Explanation.LongerKeys keys = diagnoser.explain(history, "tor-0", part, null).longerKeys();

    assertThat(keys.versions()).map(Explanation.Version::held).containsExactly(true, false);
    assertThat(keys.versions().getLast().id()).isEqualTo(removal);
    assertThat(diagnoser.explain(history, "tor-0", other, null).longerKeys()).isNull();
  }

  @Test
  void aCauseCitedByKeyIsTheVersionOfItsTime() {
    RecordId old = fabric.at(1).insert("app", fact("a"), null);
    RecordId effect =
        fabric.at(2).derive("tor-0", fact("b"), new Cause.ByKey("app", fact("a").key()));
    RecordId removal = fabric.at(3).add("app", Op.DELETE, fact("a"), null);
    History history = fabric.through(4);

    Explanation explanation = diagnoser.explain(history, effect.toString());

    assertThat(explanation.complete()).isTrue();
    assertThat(explanation.vertices()).extracting(Vertex::id).containsExactly(old, effect);
    assertThat(explanation.vertices().getLast().causes()).containsExactly(old);
    assertThat(diagnoser.explain(history, "app", fact("a").key(), instant(2)).roots())
        .containsExactly(old);
    assertThat(diagnoser.explain(history, "app", fact("a").key(), null).roots())
        .containsExactly(removal);
    assertThat(diagnoser.explain(history, "app", fact("z").key(), null).roots()).isEmpty();
  }

  @Test
  void aKeyOnADeviceThatIsBehindIsNotResolved() {
    fabric.at(1).insert("app", fact("a"), null);
    fabric.silence("app");
    RecordId effect =
        fabric
            .at(2)
            .derive(
                "tor-0",
                fact("b"),
                new Cause.ByKey("app", fact("a").key()),
                new RecordId("other", 1, 4));

    Explanation explanation = diagnoser.explain(fabric.through(10), effect.toString());

    assertThat(explanation.missing())
        .containsExactly(
            new Missing("app", Reason.LAGGING), new Missing("other", Reason.IN_FLIGHT));
    assertThat(explanation.lagging()).extracting(Lagging::device).containsExactly("app", "other");
  }

  @Test
  void recordsThatCiteEachOtherAreEachShownOnce() {
    RecordId first = fabric.derive("x", fact(1), new RecordId("y", 1, 1));
    RecordId second = fabric.derive("y", fact(2), first);

    assertThat(diagnoser.explain(fabric.through(1), first.toString()).vertices())
        .extracting(Vertex::id)
        .containsExactly(first, second);
  }

  @Test
  void aProofThatIsCutShortSaysSo() {
    RecordId last = fabric.insert("x", fact(0), null);
    for (int i = 1; i <= Ancestry.MAX_VERTICES; i++) {
      last = fabric.derive("x", fact(i), last);
    }

    assertThat(diagnoser.explain(fabric.through(1), last.toString()).missing())
        .containsExactly(new Missing("x", Reason.TOO_LARGE));
  }

  @Test
  void aPacketInFlightWhenItsPathWasCutIsStillListed() {
    RecordId template = fabric.add("tor-2", Op.TEMPLATE, fact("hop"), null);
    fabric.derive(
        "tor-0", TinyFabric.route("pinned", rack(2), "discard", ""), fabric.at(5).addLine(20));
    Flow flow =
        new Flow(
            TinyFabric.PAIR,
            new Header(rack(0).host(1), rack(2).host(2), 6, 999, 443),
            List.of(new Hop(template, List.of())),
            Outcome.DELIVERED);
    fabric.history.addPacket(new Packet(new PacketId("tor-2", 1, 1, 0), micros(5.5), 66, 1, flow));

    assertThat(
            diagnoser
                .packets(
                    fabric.through(10),
                    fabric.history.devices(),
                    Question.of("0", "2").during(instant(5.2), null),
                    10)
                .packets())
        .hasSize(1);
  }

  @Test
  void aListedPacketIsExplainedByItsTemplatesAndChoices() {
    RecordId line = fabric.at(1).addLine(50);
    RecordId choice = fabric.derive("tor-0", fact("member"), line);
    RecordId template = fabric.add("tor-0", Op.TEMPLATE, fact("hop"), null, line);
    Flow flow =
        new Flow(
            TinyFabric.PAIR,
            new Header(rack(0).host(1), rack(2).host(2), 6, 999, 443),
            List.of(new Hop(template, List.of(choice.seq()))),
            Outcome.DISCARD);
    for (int i = 0; i < 3; i++) {
      fabric.history.addPacket(
          new Packet(new PacketId("tor-0", 1, 1, i), micros(2 + i), 66, i, flow));
    }
    fabric.traffic(2, 0, 0);
    History history = fabric.through(10);

    PacketList list =
        diagnoser.packets(history, fabric.history.devices(), Question.of("0", "2"), 2);
    Explanation explanation = diagnoser.explain(history, list.packets().getFirst().id().toString());

    assertThat(list.complete() && list.truncated()).isTrue();
    assertThat(list.packets()).extracting(PacketList.Item::ipId).containsExactly(1, 2);
    assertThat(explanation.vertices())
        .extracting(Vertex::id)
        .containsExactly(line, choice, template);
    assertThat(
            diagnoser
                .packets(
                    history,
                    fabric.history.devices(),
                    Question.of("0", "2").narrowed(53, null, null),
                    2)
                .packets())
        .isEmpty();
  }

  private static Tuple valued(String value) {
    return Tuple.of("best", Map.of("p", 1), Map.of("via", value));
  }

  private List<RecordId> causesOf(RecordId id) {
    Explanation explanation = diagnoser.explain(fabric.through(10), id.toString());
    assertThat(explanation.complete()).isTrue();
    return explanation.vertices().stream()
        .filter(each -> each.id().equals(id))
        .findFirst()
        .orElseThrow()
        .causes();
  }

  @Test
  void aCauseCitedByKeyIsNeverTheRecordItselfOrALaterOne() {
    Cause.ByKey best = new Cause.ByKey("app", valued("").key());
    RecordId old = fabric.at(1).insert("app", valued("x"), null);
    RecordId improved = fabric.at(2).derive("app", valued("y"), best);
    RecordId effect = fabric.derive("app", fact("a"), best);
    RecordId later = fabric.insert("app", valued("z"), null);
    RecordId elsewhere = fabric.at(3).derive("tor-0", fact("b"), best);
    fabric.derive("app", valued("echo"), elsewhere);

    assertThat(causesOf(improved)).containsExactly(old);
    assertThat(causesOf(effect)).containsExactly(improved);
    assertThat(causesOf(elsewhere)).containsExactly(later);
  }

  @Test
  void aStatedTimeIsNeverMovedBackToTheMark() {
    fabric.at(1).insert("app", valued("old"), null);
    fabric.at(9).silence("app");
    RecordId fresh = fabric.at(10).insert("app", valued("new"), null);

    Explanation explanation =
        diagnoser.explain(fabric.through(11), "app", valued("").key(), instant(10));

    assertThat(explanation.roots()).containsExactly(fresh);
    assertThat(explanation.missing()).containsExactly(new Missing("app", Reason.LAGGING));
  }

  @Test
  void aKeyOfAnEarlierIncarnationIsFound() {
    RecordId held = fabric.at(1).insert("app", fact("held"), null);
    fabric.insert("app", fact("removed"), null);
    RecordId removal = fabric.at(2).add("app", Op.DELETE, fact("removed"), null);
    fabric.through(3);
    fabric.restartWith("app", fact("other"));
    History history = fabric.through(10);

    Explanation removed = diagnoser.explain(history, "app", fact("removed").key(), null);
    Explanation gone = diagnoser.explain(history, "app", fact("held").key(), null);

    assertThat(removed.roots()).containsExactly(removal);
    assertThat(removed.complete()).isTrue();
    assertThat(gone.roots()).containsExactly(held);
    assertThat(gone.missing()).containsExactly(new Missing("app", Reason.GAP));
  }

  @Test
  void whatADeviceHeldBeforeItsFirstRecordIsNotKnown() {
    assertThat(
            diagnoser.explain(fabric.through(10), "tor-0", fact("a").key(), instant(-60)).missing())
        .containsExactly(new Missing("tor-0", Reason.UNRECORDED));
  }

  private void addPackets(String device, int port, Outcome outcome, double second, int count) {
    Flow flow =
        new Flow(
            TinyFabric.PAIR,
            new Header(rack(0).host(1), rack(2).host(2), 6, 999, port),
            List.of(new Hop(new RecordId(device, 1, 1), List.of())),
            outcome);
    for (int i = 0; i < count; i++) {
      fabric.history.addPacket(
          new Packet(new PacketId(device, 1, (long) second, i), micros(second) + i, 66, 1, flow));
    }
  }

  @Test
  void aPortsLatestPacketsAreFoundBehindManyOthers() {
    addPackets("tor-0", 22, Outcome.ACL_DENY, 1, 3);
    addPackets("tor-2", 22, Outcome.DELIVERED, 2, 3);
    addPackets("tor-2", 443, Outcome.DELIVERED, 3, 100_001);
    fabric.traffic(2, 0, 0);

    PacketList list =
        diagnoser.packets(
            fabric.through(10),
            fabric.history.devices(),
            Question.of("0", "2").narrowed(22, null, null),
            3);

    assertThat(list.complete()).isTrue();
    assertThat(list.packets())
        .extracting(each -> each.id().device())
        .containsExactly("tor-2", "tor-2", "tor-2");
  }

  @Test
  void packetsThatEndedOffTheTablesWayAreListed() {
    addPackets("tor-3", 443, Outcome.NO_ROUTE, 2, 3);
    fabric.traffic(2, 3, 0);
    fabric.count("tor-3", 2, Outcome.NO_ROUTE, 3);

    PacketList list =
        diagnoser.packets(fabric.through(10), fabric.history.devices(), Question.of("0", "2"), 10);

    assertThat(list.complete()).isTrue();
    assertThat(list.packets()).hasSize(3);
  }

  @Test
  void anEntryThatAnotherLineKeepsIsExplainedByThatLine() {
    RecordId wanted = fabric.derive("app", fact("wanted"), fabric.at(1).addLine(50));
    fabric.derive("tor-0", fact("entry"), wanted);
    RecordId keeper = fabric.at(2).addLine(51);
    fabric.at(3).removeLine(50);
    fabric.derive("app", fact("wanted"), keeper);

    assertThat(
            diagnoser
                .explain(fabric.through(10), "tor-0", fact("entry").key(), null)
                .current()
                .vertices())
        .extracting(Vertex::id)
        .contains(keeper);
  }

  @Test
  void whyNamesASwitchOffTheTablesWayThatReportedTheDrops() {
    for (int second = 2; second < 8; second++) {
      fabric.traffic(second, 1_000, 0);
      fabric.count("tor-3", second, Outcome.NO_ROUTE, 1_000);
    }

    Answer answer = diagnoser.why(fabric.through(12), Question.of("0", "2"));

    assertThat(answer.loss())
        .extracting(Loss::symptom, Loss::at)
        .containsExactly(Outcome.NO_ROUTE, List.of("tor-3"));
    assertThat(answer.context().traffic().dropped()).isEqualTo(6_000);
  }

  @Test
  void soDoesItOneThatIsSeveralCablesAway() {
    for (List<String> cable : List.of(List.of("tor-3", "old-1"), List.of("old-1", "old-2"))) {
      fabric.insert(
          cable.getFirst(),
          Tuple.of("link", Map.of("peer", cable.getLast()), Map.of()),
          Source.INVENTORY);
    }
    for (int second = 2; second < 8; second++) {
      fabric.traffic(second, 1_000, 0);
      fabric.count("old-2", second, Outcome.DISCARD, 1_000);
    }

    assertThat(diagnoser.why(fabric.through(12), Question.of("0", "2")).loss().at())
        .containsExactly("old-2");
  }

  @Test
  void declaredRulesNameTheLineThatKeepsAnEntryWhichCitesAnother() {
    RuleApp app = new RuleApp(fabric, CauseCase.BLOCKING);
    app.put(1, CauseCase.line("block", "a"));
    RecordId keeper = app.put(2, CauseCase.line("block", "b"));
    RecordId removal = app.remove(3, CauseCase.line("block", "a"));
    Tuple.Key entry = TinyFabric.deny(rack(2), 0).key();

    Explanation before = diagnoser.explain(fabric.through(10), "tor-2", entry, instant(2.5));
    Explanation after = diagnoser.explain(fabric.history, "tor-2", entry, null);

    assertThat(before.current()).isNull();
    assertThat(after.vertices()).isEqualTo(before.vertices());
    assertThat(after.current().roots()).containsExactly(removal, keeper);
    assertThat(after.current().complete()).isTrue();
  }
}
