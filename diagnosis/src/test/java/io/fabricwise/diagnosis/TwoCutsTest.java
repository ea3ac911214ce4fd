package io.fabricwise.diagnosis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.MemoryHistory;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The records of real FRR routers, two of whose links were cut a moment apart (W3002, W8351). */
class TwoCutsTest {
  private static final Instant FIRST_LOSS = Instant.parse("2027-01-10T06:56:19.273822Z");

  private static MemoryHistory recorded(String name, Instant mark) throws IOException {
    var history = new MemoryHistory();
    Map<StreamId, Long> began = new HashMap<>();
    try (var in =
        new GZIPInputStream(TwoCutsTest.class.getResourceAsStream("/frr/" + name + ".jsonl.gz"))) {
      for (String line : new String(in.readAllBytes(), UTF_8).lines().toList()) {
        StateRecord record = RecordJson.record(Json.parse(line));
        if (record.time() <= Times.of(mark)) {
          history.add(record);
          began.putIfAbsent(
              new StreamId(record.device(), record.id().incarnation(), StreamKind.STATE),
              record.time());
        }
      }
    }
    began.forEach((stream, time) -> history.mark(stream, time, Times.of(mark)));
    history.advanceTo(Times.of(mark));
    return history;
  }

  private static Answer whyWithRecordsThrough(Instant mark) throws IOException {
    return new Diagnoser()
        .why(
            recorded("two-cuts", mark),
            Question.of("17", "903").askedAt(FIRST_LOSS.plusMillis(1850)));
  }

  @Test
  void aWindowIsNotMadeToEndBetweenThem() throws IOException {
    assertThat(whyWithRecordsThrough(FIRST_LOSS.plusSeconds(2)).window().until())
        .isBefore(FIRST_LOSS);
  }

  /**
   * The second cut's loss is at the dead link, and then at its spine, before the leaf has heard.
   */
  @ParameterizedTest
  @ValueSource(strings = {"2027-01-10T22:43:43.810Z", "2027-01-10T22:43:43.820Z"})
  void bothAreNamedWhereverReroutingHasGotTo(Instant until) throws IOException {
    Answer answer =
        new Diagnoser()
            .why(
                recorded("cuts-in-turn", until.plusSeconds(6)),
                Question.of("17", "903").during(null, until));

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.causes())
        .extracting(cause -> cause.vertex().toString())
        .containsExactly("monitor/1/7", "monitor/1/8");
    assertThat(answer.relation()).isEqualTo(CauseRelation.JOINT);
  }

  @Test
  void bothAreNamedOnceNeitherCanBeATransient() throws IOException {
    Answer answer = whyWithRecordsThrough(FIRST_LOSS.plusSeconds(6));

    assertThat(answer.complete()).isTrue();
    assertThat(answer.causes())
        .extracting(cause -> cause.vertex().toString())
        .containsExactly("monitor/1/75", "monitor/1/76");
  }
}
