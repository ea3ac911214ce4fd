package io.fabricwise.diagnosis;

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
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import io.fabricwise.model.packet.RackPair;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The lists have the loss that {@code why} finds, and both have all that was counted of it. */
class ListedLossTest extends FilterCase {
  private static final RackPair WITHIN = new RackPair(2, 2);

  private LossList losses() {
    return new Diagnoser()
        .lossSearch(fabric.through(110), fabric.history.devices())
        .losses(instant(5), instant(100), 100);
  }

  private static List<LossList.Drop> drops(LossList list, RackPair racks) {
    return list.pairs().stream()
        .filter(pair -> pair.racks().equals(racks))
        .flatMap(pair -> pair.drops().stream())
        .toList();
  }

  private Answer why(Question question) {
    return new Diagnoser().why(fabric.through(110), question);
  }

  @Test
  void aDenyBetweenTwoSubnetsOfOneRackIsListed() {
    Prefix other = Prefix.parse("10.1.2.0/24");
    fabric.insert("tor-2", route("main", other, "local", ""), Source.INVENTORY);
    fabric.insert(
        "tor-2", Tuple.of("attached", Map.of("prefix", other), Map.of()), Source.INVENTORY);
    fabric.insert(
        "inventory",
        Tuple.of("rack", Map.of("rack", 2, "prefix", other), Map.of("switch", "tor-2")),
        Source.INVENTORY);
    RecordId line = shut(10, "tor-2", 0);

    assertThat(drops(losses(), WITHIN))
        .map(LossList.Drop::symptom)
        .containsExactly(Outcome.ACL_DENY);
    assertThat(drops(impact(line, 5), WITHIN)).hasSize(1);
  }

  @Test
  void oneWithinASubnetOnlyIfItsSwitchCountsThosePackets() {
    fabric.traffic(1, 1, 1);
    shut(10, "tor-2", 0);
    assertThat(drops(losses(), WITHIN)).isEmpty();

    fabric.history.addCounts(
        "tor-2",
        List.of(
            new Counts.PairRow(micros(20), micros(21), WITHIN, null, 400, null),
            new Counts.PairRow(micros(20), micros(21), WITHIN, Outcome.ACL_DENY, 400, null)),
        List.of());

    assertThat(drops(losses(), WITHIN)).map(LossList.Drop::packets).containsExactly(400L);
  }

  private void loopThroughBothPlanes() {
    RecordId line = fabric.at(10).addLine(7);
    fabric.derive("tor-2", route("pinned", rack(2), "group", "to-0"), line);
    Header https = new Header(rack(0).host(1), rack(2).host(2), 6, 999, 443);
    for (int second = 10; second < 105; second++) {
      fabric.traffic(second, 2, 0);
      for (String agg : List.of("agg-1-0", "agg-1-1")) {
        fabric.count(agg, second, Outcome.LOOP, 1);
        List<Hop> path = List.of(new Hop(new RecordId(agg, 1, 1), List.of()));
        Flow flow = new Flow(TinyFabric.PAIR, https, path, Outcome.LOOP);
        fabric.history.addPacket(
            new Packet(new PacketId(agg, 1, second, 0), micros(second + 0.5), 66, 1, flow));
      }
    }
  }

  @Test
  void aLoopIsAtAllItsSwitches() {
    loopThroughBothPlanes();

    assertThat(drops(losses(), TinyFabric.PAIR))
        .containsExactly(
            new LossList.Drop(Outcome.LOOP, List.of("agg-1-0", "agg-1-1", "tor-2"), 180));
  }

  @Test
  void andIsObservedForThePortOfItsPackets() {
    loopThroughBothPlanes();
    Question all = Question.of("0", "2").during(instant(5), instant(100));

    assertThat(why(all.narrowed(443, null, null)).loss().evidence())
        .isEqualTo(Loss.Evidence.OBSERVED);
    assertThat(why(all.narrowed(80, null, null)).loss().evidence())
        .isEqualTo(Loss.Evidence.PREDICTED);
  }

  @Test
  void anImpactPastTheLastMarksHasAllThatWasCountedUntilThen() {
    RecordId line = shut(10, "tor-2", 0);
    drop("tor-2", 10, 50, 1_000);
    fabric.through(50.5).advanceTo(micros(110));

    LossList list =
        new Diagnoser()
            .lossSearch(fabric.history, fabric.history.devices())
            .impact(line.toString(), instant(5), instant(100), 100);

    assertThat(list.complete()).isFalse();
    assertThat(drops(list, TinyFabric.PAIR)).map(LossList.Drop::packets).containsExactly(40_000L);
  }

  @Test
  void aWindowOfUnderASecondHasThatSecondsTraffic() {
    shut(10, "tor-2", 0);
    drop("tor-2", 10, 50, 1_000);

    Answer answer = why(Question.of("0", "2").during(instant(20.2), instant(20.8)));

    assertThat(answer.context().traffic().sent()).isEqualTo(1_000);
  }
}
