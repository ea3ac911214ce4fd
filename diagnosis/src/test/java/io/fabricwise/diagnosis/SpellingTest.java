package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.answer.Vertex;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void soDoesACitationFindItsCause() {
    Tuple block = Tuple.of("block", Map.of("net", "2001:DB8:0:0::/64"), Map.of());
    RecordId line =
        fabric.at(10).add("config", Op.INSERT, block, new Source.Line("a.conf", 3, "r", "", ""));
    Tuple.Key cited = Tuple.Key.of("block", Map.of("net", "2001:0db8::/64"));
    fabric.derive("tor-0", discard("10.0.2.0/24"), new Cause.ByKey("config", cited));

    assertThat(askSince(1).causes()).extracting(RootCause::vertex).containsExactly(line);
    assertThat(askSince(1).complete()).isTrue();
  }
}
