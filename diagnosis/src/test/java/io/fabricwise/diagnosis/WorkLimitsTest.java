package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.rack;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.history.Reason;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Just under a limit the answer is whole, and just over it says {@code too_large}. */
class WorkLimitsTest {
  private static Answer why(int size, ObjIntConsumer<TinyFabric> grow) {
    TinyFabric fabric = new TinyFabric().at(1);
    grow.accept(fabric, size);
    return new Diagnoser().why(fabric.through(60), Question.of("0", "2"));
  }

  /** Returns the answer from under the limit. */
  private static Answer assertLimit(int under, int over, ObjIntConsumer<TinyFabric> grow) {
    assertThat(why(over, grow).missing()).extracting(Missing::reason).contains(Reason.TOO_LARGE);
    Answer answer = why(under, grow);
    assertThat(answer.missing()).isEmpty();
    return answer;
  }

  @Test
  void headerPartsAtOneSwitch() {
    Answer answer =
        assertLimit(
            1024,
            1025,
            (fabric, parts) -> {
              RecordId line = fabric.addLine(99);
              // All the other ports make the last part.
              for (int port = 1; port < parts; port++) {
                fabric.derive("tor-2", TinyFabric.deny(rack(2), port), line);
              }
            });

    assertThat(answer.causes()).singleElement().extracting("line").isEqualTo(99);
  }

  @Test
  void momentsOfOneWindow() {
    Answer answer =
        assertLimit(
            19_990,
            20_001,
            (fabric, moments) -> {
              RecordId line = fabric.addLine(99);
              for (int i = 0; i < moments; i++) {
                Op op = i % 2 == 0 ? Op.UNDERIVE : Op.DERIVE;
                fabric
                    .at(2 + i / 1000.0)
                    .add("tor-0", op, TinyFabric.member(2, "agg-0-0"), null, line);
              }
            });

    assertThat(answer.verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void switchesOfOneTrace() {
    // The pair's packets cross ten to begin with.
    Answer answer =
        assertLimit(20_000, 20_050, (fabric, switches) -> addSpines(fabric, switches - 10));

    assertThat(answer.verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void replaysOfOneSearch() {
    Answer answer = assertLimit(1_990, 2_001, WorkLimitsTest::denyBy);

    assertThat(answer.causes()).hasSize(1_990);
  }

  @Test
  @Tag("large-heap")
  void switchVisitsOfOneSearch() {
    // Each line is a replay of 1,000 switches, and so are a few of the fabric's own lines.
    Answer answer =
        assertLimit(
            197,
            201,
            (fabric, lines) -> {
              addSpines(fabric, 990);
              denyBy(fabric, lines);
            });

    assertThat(answer.causes()).hasSize(197);
  }

  @Test
  void partialSetsOfOneSearch() {
    Answer answer =
        assertLimit(
            200,
            201,
            (fabric, faults) -> {
              for (int port = 1; port <= faults; port++) {
                fabric.derive("tor-0", TinyFabric.deny(rack(2), port), fabric.addLine(100 + port));
              }
            });

    assertThat(answer.causes()).hasSize(200);
  }

  /** One deny at the destination, with this many lines as its joint causes. */
  private static void denyBy(TinyFabric fabric, int lines) {
    fabric.derive(
        "tor-2",
        TinyFabric.deny(rack(2), 0),
        IntStream.range(100, 100 + lines).mapToObj(fabric::addLine).toArray(Cause[]::new));
  }

  /** Each is one more way from rack 0 to rack 2. */
  private static void addSpines(TinyFabric fabric, int count) {
    RecordId line = new RecordId("config", 1, 3);
    for (int i = 0; i < count; i++) {
      String spine = "spine-0-" + (2 + i);
      fabric.insert("agg-0-0", link(spine), Source.INVENTORY);
      fabric.insert(spine, link("agg-1-0"), Source.INVENTORY);
      fabric.install(spine, 2, line);
      fabric.derive("agg-0-0", TinyFabric.member(2, spine), line);
    }
  }

  private static Tuple link(String peer) {
    return Tuple.of("link", Map.of("peer", peer), Map.of());
  }
}
