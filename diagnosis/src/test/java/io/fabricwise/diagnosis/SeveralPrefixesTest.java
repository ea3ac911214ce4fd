package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.deny;
import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;
import static io.fabricwise.model.answer.CauseRelation.EACH_SUFFICIENT;
import static io.fabricwise.model.answer.CauseRelation.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The destination has more than one prefix, and an undo must spare them all. */
class SeveralPrefixesTest extends CauseCase {
  private static final RecordId ANNOUNCED = new RecordId("config", 1, 3);

  private final Prefix first = rack(2);
  private final Prefix second = addPrefix(0);
  private final RecordId rule =
      fabric
          .declare(
              Map.of(
                  "block",
                  "relation block(name: text | on: text, dst: prefix).",
                  "acl",
                  RuleApp.OUTPUTS.lines().findFirst().orElseThrow()),
              """
              place: acl(@S, "block", 500, 0.0.0.0/0, P, 0, "deny") :-
                  block(@"config", _, S, P).""")
          .get("place");

  private Prefix addPrefix(int number) {
    Prefix prefix = Prefix.parse("10.1." + number + ".0/24");
    for (String device : List.copyOf(fabric.history.devices())) {
      if (device.matches("(tor|agg|spine).*")) {
        String action = device.equals("tor-2") ? "local" : "group";
        fabric.derive(device, route("main", prefix, action, "to-2"), ANNOUNCED);
      }
    }
    fabric.insert(
        "tor-2", Tuple.of("attached", Map.of("prefix", prefix), Map.of()), Source.INVENTORY);
    fabric.insert(
        "inventory",
        Tuple.of("rack", Map.of("rack", 2, "prefix", prefix), Map.of("switch", "tor-2")),
        Source.INVENTORY);
    return prefix;
  }

  private RecordId block(double at, int line, String on, Prefix dst) {
    RecordId written =
        fabric
            .at(at)
            .insert(
                "config",
                Tuple.of("block", Map.of("name", "b" + line), Map.of("on", on, "dst", dst)),
                new Source.Line("net.conf", line, "r" + at, "ops", on + " " + dst));
    fabric.by("place").derive(on, deny(dst, 0), written, rule);
    return written;
  }

  private RecordId moveBlock(double at, int line, Prefix from, Prefix to) {
    RecordId edit = block(at, line, "tor-2", to);
    fabric.add("tor-2", Op.UNDERIVE, deny(from, 0), null, edit, rule);
    return edit;
  }

  @Test
  void aQuestionAboutAPortIsAboutEveryPrefix() {
    List<Prefix> prefixes = List.of(TinyFabric.rack(2), second);
    for (int i = 0; i < 4; i++) {
      Header header =
          new Header(
              TinyFabric.rack(0).host(1), prefixes.get(i % 2).host(1), 6, 9, i < 2 ? 443 : 80);
      Hop hop = new Hop(new RecordId("tor-2", 1, 1), List.of());
      Flow flow = new Flow(TinyFabric.PAIR, header, List.of(hop), Outcome.DELIVERED);
      fabric.history.addPacket(
          new Packet(new PacketId("tor-2", 1, 1, i), TinyFabric.micros(5), 66, 1, flow));
    }
    fabric.traffic(5, 4, 4);
    var history = fabric.through(20);
    Question https = Question.of("0", "2").narrowed(443, null, null);

    assertThat(new Diagnoser().packets(history, history.devices(), https, 9).packets()).hasSize(2);
    assertThat(new Diagnoser().why(history, https).context().only())
        .contains("10.0.2.0/24", "10.1.0.0/24");
  }

  @Test
  void anEditThatMovedADenyToTheOtherPrefixIsNotEnough() {
    RecordId added = block(10, 7, "tor-2", second);
    RecordId moved = moveBlock(20, 7, second, first);

    assertComplete(why(), EACH_SUFFICIENT, added, moved);
  }

  @Test
  void theCausesOfTwoPrefixesAreReplayedTogether() {
    RecordId added = block(10, 7, "tor-2", second);
    RecordId sooner = block(15, 8, "tor-0", second);
    RecordId moved = moveBlock(20, 7, second, first);

    assertComplete(why(), EACH_SUFFICIENT, added, sooner, moved);
  }

  @Test
  void aFailureIsNoCauseIfItKeepsTheOtherPrefixFromADeny() {
    block(5, 7, "agg-0-1", second);
    RecordId pinned = fabric.at(10).addLine(40);
    fabric.by("pin").derive("tor-0", route("pinned", first, "next", "agg-0-1"), pinned);
    RecordId failure = fabric.at(20).link(Op.INSERT, "tor-0", "agg-0-1");
    fabric.at(20.1).underive("tor-0", TinyFabric.member(2, "agg-0-1"), failure);

    assertComplete(why(), SINGLE, pinned);
  }

  /** W361. */
  @Test
  void anOutageOfOneWholePrefixHasTheTotalWithTheOther() {
    fabric.derive("tor-2", TinyFabric.deny(second, 0), fabric.at(10).addLine(7));
    fabric.derive("tor-0", TinyFabric.deny(first, 0), fabric.at(15).addLine(8));
    fabric.underive("tor-0", TinyFabric.deny(first, 0), fabric.at(20).removeLine(8));

    assertThat(why().context().earlier()).extracting(it -> it.totalShare()).containsExactly(1.0);
  }

  private RecordId unblock(double at, int line, String on, Prefix dst) {
    return fabric
        .at(at)
        .add(
            "config",
            Op.DELETE,
            Tuple.of("block", Map.of("name", "b" + line), Map.of("on", on, "dst", dst)),
            new Source.Line("net.conf", line, "r" + at, "ops", on + " " + dst));
  }

  @Test
  void bothFaultsAreNamedThoughTheLinesOfTheirRepairReachASwitchTogether() {
    RecordId pinned = fabric.at(10).addLine(40);
    Tuple discard = route("pinned", first, "discard", "");
    fabric.by("pin").derive("tor-0", discard, pinned);
    fabric.derive("tor-2", discard, pinned);
    RecordId denied = block(10, 8, "tor-0", second);

    RecordId unblocked = unblock(30, 8, "tor-0", second);
    RecordId unpinned = fabric.removeLine(40);
    fabric.at(30.1).by("place").add("tor-0", Op.UNDERIVE, deny(second, 0), null, unblocked, rule);
    fabric.by("pin").underive("tor-0", discard, unpinned);
    fabric.at(30.2).underive("tor-2", discard, unpinned);

    assertComplete(why(), EACH_SUFFICIENT, pinned, denied);
  }

  @Test
  void manyPrefixesKeepACauseEach() {
    List<Prefix> prefixes = IntStream.rangeClosed(1, 24).mapToObj(this::addPrefix).toList();
    RecordId[] lines =
        IntStream.range(0, prefixes.size())
            .mapToObj(i -> block(10 + i, 10 + i, "tor-2", prefixes.get(i)))
            .toArray(RecordId[]::new);

    assertComplete(why(), EACH_SUFFICIENT, lines);
  }
}
