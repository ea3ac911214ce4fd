package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static io.fabricwise.diagnosis.TinyFabric.micros;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.answer.Lagging;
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
                .packets(fabric.through(10), Question.of("0", "2").during(instant(5.2), null), 10)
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

    PacketList list = diagnoser.packets(history, Question.of("0", "2"), 2);
    Explanation explanation = diagnoser.explain(history, list.packets().getFirst().id().toString());

    assertThat(list.complete() && list.truncated()).isTrue();
    assertThat(list.packets()).extracting(PacketList.Item::ipId).containsExactly(1, 2);
    assertThat(explanation.vertices())
        .extracting(Vertex::id)
        .containsExactly(line, choice, template);
    assertThat(
            diagnoser.packets(history, Question.of("0", "2").narrowed(53, null, null), 2).packets())
        .isEmpty();
  }
}
