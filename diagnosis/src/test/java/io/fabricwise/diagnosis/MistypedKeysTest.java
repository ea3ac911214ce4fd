package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.instant;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MistypedKeysTest {
  @Test
  @ExpectedToFail(value = "K10", withExceptions = AssertionError.class)
  void aMemberWhoseGroupIsANumberIsNotTakenForAbsent() {
    TinyFabric fabric = new TinyFabric();
    var line = fabric.at(10).addLine(12);
    fabric.derive(
        "tor-0", Tuple.of("member", Map.of("group", 7, "next", "agg-0-0"), Map.of()), line);
    fabric.derive("tor-0", TinyFabric.route("main", TinyFabric.rack(2), "group", "7"), line);

    Answer answer =
        new Diagnoser()
            .why(fabric.through(40), Question.of("0", "2").during(instant(0), instant(30)));

    assertThat(answer)
        .satisfiesAnyOf(
            it -> assertThat(it.loss()).isNull(),
            it -> assertThat(it.missing()).map(Missing::device).contains("tor-0"));
  }
}
