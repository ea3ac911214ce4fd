package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.diagnosis.lists.Browser;
import io.fabricwise.diagnosis.lists.TrafficSearch;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.TrafficChart;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A prefix is the same prefix however it is written. */
class SpellingTest {
  private final TinyFabric fabric = new TinyFabric();

  private Answer askSince(double seconds) {
    return new Diagnoser()
        .why(fabric.through(100), Question.of("0", "2").during(instant(seconds), null));
  }

  private static Tuple discard(String dst) {
    return Tuple.of(
        "route",
        Map.of("table", "pinned", "dst", dst, "name", "r"),
        Map.of("action", "discard", "via", ""));
  }

  @ParameterizedTest
  @CsvSource({"10.0.2.7, 10.0.2.7/32", "10.0.2.7/32, 10.0.2.7", "10.0.2.1/24, 10.0.2.0/24"})
  void aRemovalInAnotherSpellingRemoves(String added, String removed) {
    RecordId line = fabric.at(10).addLine(12);
    fabric.derive("tor-0", discard(added), line);
    fabric.underive("tor-0", discard(removed), fabric.at(20).removeLine(12));

    assertThat(askSince(1).causes()).extracting(RootCause::vertex).containsExactly(line);
    assertThat(askSince(1).loss().ended()).isEqualTo(instant(20));
    assertThat(askSince(1).vertices()).extracting(Vertex::tuple).contains(discard(added));
    assertThat(askSince(50).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void soDoesOneWithHostBitsBeforeTheWindow() {
    fabric.derive("tor-0", discard("10.0.2.0/24"), fabric.at(10).addLine(12));
    fabric.underive("tor-0", discard("10.0.2.1/24"), fabric.at(20).removeLine(12));

    assertThat(askSince(50).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void soDoesACitationFindItsCause() {
    Tuple block = Tuple.of("block", Map.of("net", "2001:DB8:0:0::/64"), Map.of());
    RecordId line =
        fabric.at(10).add("config", Op.INSERT, block, new Source.Line("a.conf", 3, "r", "", ""));
    Tuple.Key cited = Tuple.Key.of("block", Map.of("net", "2001:0db8::/64"));
    fabric.derive("tor-0", discard("10.0.2.0/24"), new Cause.ByKey("config", cited));

    assertThat(askSince(1).causes()).extracting(RootCause::vertex).containsExactly(line);
    assertThat(askSince(1).complete()).isTrue();
  }

  private static Tuple local(String dst) {
    return Tuple.of(
        "route",
        Map.of("table", "main", "dst", dst, "name", "r"),
        Map.of("action", "local", "via", "to-2"));
  }

  @ParameterizedTest
  @CsvSource({
    "10.0.2.0/24, 1",
    "10.0.2.0/24, 15",
    "10.0.2.0/24, 50",
    "10.0.2.1/24, 1",
    "10.0.2.1/24, 15",
    "10.0.2.1/24, 50"
  })
  void aRouteThatIsHeldInTwoSpellingsOutlivesOneOfThem(String removed, double since) {
    fabric.derive("tor-2", local("10.0.2.1/24"), fabric.at(10).addLine(12));
    fabric.underive("tor-2", local(removed), fabric.at(20).removeLine(12));

    assertThat(askSince(since).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 50})
  void theSpellingThatStaysIsTheCause(double since) {
    RecordId first = fabric.at(10).addLine(12);
    fabric.derive("tor-0", discard("10.0.2.7"), first);
    fabric.derive("tor-0", discard("10.0.2.7/32"), fabric.at(15).addLine(13));
    fabric.underive("tor-0", discard("10.0.2.7/32"), fabric.at(20).removeLine(13));

    assertThat(askSince(since).causes()).extracting(RootCause::vertex).containsExactly(first);
    assertThat(askSince(since).loss().ended()).isNull();
    assertThat(askSince(since).missing()).isEmpty();
  }

  @Test
  void anotherValueReplacesEverySpelling() {
    fabric.derive("tor-0", discard("10.0.2.7"), fabric.at(10).addLine(12));
    Tuple harmless =
        Tuple.of(
            "route", discard("10.0.2.7/32").key().fields(), Map.of("action", "throw", "via", ""));
    fabric.derive("tor-0", harmless, fabric.at(15).addLine(13));
    fabric.underive("tor-0", harmless, fabric.at(20).removeLine(13));

    assertThat(askSince(1).loss().ended()).isEqualTo(instant(15));
    assertThat(askSince(50).verdict()).isEqualTo(Verdict.NO_FAULT);
  }

  @Test
  void aSweepMayHaveTakenTheSpellingThatARemovalMeant() {
    fabric.derive("tor-0", discard("10.0.2.7"), fabric.at(10).addLine(13));
    fabric.underive("tor-0", discard("10.0.2.7/32"), fabric.at(20).removeLine(13));
    History swept = new SweptHistory(fabric.through(100), "tor-0"::equals, TinyFabric.micros(30));

    assertThat(
            new Diagnoser().why(swept, Question.of("0", "2").during(instant(50), null)).missing())
        .extracting(Missing::device)
        .containsExactly("tor-0");
  }

  @ParameterizedTest
  @CsvSource({"10.0.2.7, 10.0.2.7/32", "10.0.2.7/32, 10.0.2.7", "10.0.2.0/24, 10.0.2.1/24"})
  void tuplesAndExplainKnowOneKey(String added, String removed) {
    RecordId entry = fabric.derive("tor-0", discard(added), fabric.at(10).addLine(12));
    RecordId removal = fabric.underive("tor-0", discard(removed), fabric.at(20).removeLine(12));
    History history = fabric.through(100);

    for (String asked : List.of(added, removed)) {
      Tuple.Key key = discard(asked).key();
      assertThat(new Diagnoser().explain(history, "tor-0", key, instant(15)).roots())
          .containsExactly(entry);
      assertThat(new Diagnoser().explain(history, "tor-0", key, null).roots())
          .containsExactly(removal);
    }
    assertThat(routesAt(history, 15)).contains(discard(added));
    assertThat(routesAt(history, 50)).hasSize(4);
  }

  private static List<Tuple> routesAt(History history, double seconds) {
    return new Browser(history)
        .tuples("tor-0", "route", KeyFilter.ALL, null, instant(seconds), 100).records().stream()
            .map(Vertex::tuple)
            .toList();
  }

  @Test
  void theTrafficChartKnowsThatAnEntryWasRemoved() {
    fabric.derive("tor-0", discard("10.0.2.1/24"), fabric.at(1).addLine(12));
    fabric.underive("tor-0", discard("10.0.2.0/24"), fabric.at(2).removeLine(12));
    fabric.traffic(8, 100, 100);

    assertThat(
            TrafficSearch.chart(fabric.through(20), Question.of("0", "2").during(instant(8), null))
                .spans())
        .extracting(TrafficChart.Span::delivered)
        .containsExactly(100L);
  }
}
