package io.fabricwise.recorder.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fabricwise.client.access.Grant;
import io.fabricwise.client.access.Role;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.api.Recorded;
import io.fabricwise.recorder.api.bulk.RecordLoader;
import io.fabricwise.recorder.query.FakeStreams;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.recorder.streams.replica.Acceptor;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.FrameReply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** K1. A progress line names its seq, unless its request holds that record. */
class ProgressLineTest {
  private static final String RECORD =
      """
      {"device":"tor","incarnation":1,"seq":1,"time":"1970-01-01T02:00:00Z","op":"restated"}
      """;

  @TempDir Path directory;
  private final List<Batch> sent = new ArrayList<>();

  @Test
  void oneThatNamesNoneIsRefusedAndTheLinesBeforeItAreSaved() throws IOException {
    Recorded outcome = load(RECORD + progress("idle", 3, ""));

    assertThat(outcome.acknowledged()).isOne();
    assertThat(outcome.refusal().line()).isEqualTo(2);
    assertThat(outcome.refusal().bad()).isTrue();
    assertThat(outcome.refusal().reason()).contains("idle/1", "after_seq");
    assertThat(sent).extracting(Batch::getDevice).containsExactly("tor");
  }

  @Test
  void itNeedsNoneBehindItsRecord() throws IOException {
    assertThat(load(RECORD + progress("tor", 3, ""))).isEqualTo(new Recorded(2, null));
    assertThat(sent).extracting(Batch::getCompleteThrough).containsExactly(3 * Times.HOUR);
  }

  @Test
  void norAheadOfALaterFirstRecord() throws IOException {
    assertThat(load(progress("tor", 1, "") + RECORD)).isEqualTo(new Recorded(2, null));
  }

  @Test
  void butItDoesAheadOfAnEarlierOne() throws IOException {
    assertThat(load(progress("tor", 3, "") + RECORD).refusal().reason()).contains("after_seq");
    assertThat(sent).isEmpty();
  }

  @Test
  void theVotersAreGivenTheVerySeqThatItNames() throws IOException {
    load(RECORD + progress("tor", 3, "0") + progress("app", 3, "7"));

    assertThat(sent)
        .extracting(Batch::getDevice, Batch::getFirstSeq, Batch::getEntriesCount)
        .containsExactly(tuple("tor", 1L, 1), tuple("tor", 1L, 0), tuple("app", 8L, 0));
  }

  @Test
  void oneThatOpensAStreamGoesAheadOfItsRecords() throws IOException {
    assertThat(load(progress("tor", 1, "0") + RECORD)).isEqualTo(new Recorded(2, null));
    assertThat(sent).extracting(Acceptor::began).first().isEqualTo(Times.HOUR);
    assertThat(sent).extracting(Batch::getEntriesCount).containsExactly(0, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-1", "1.5", "\"1\"", "9223372036854775807", "99999999999999999999"})
  void whatIsNoSeqIsRefused(String seq) throws IOException {
    assertThat(load(progress("tor", 1, seq)).refusal().reason()).contains("'after_seq'");
    assertThat(sent).isEmpty();
  }

  private static String progress(String device, int hour, String afterSeq) {
    return """
        {"device":"%s","incarnation":1,"time":"1970-01-01T0%d:00:00Z","op":"progress"%s}
        """
        .formatted(device, hour, afterSeq.isEmpty() ? "" : ",\"after_seq\":" + afterSeq);
  }

  private Recorded load(String lines) throws IOException {
    Streams streams =
        new FakeStreams(
            List.of("a"),
            () -> Times.DAY,
            EnumSet.allOf(StreamKind.class),
            0,
            frame -> {
              sent.addAll(frame.getBatchesList());
              return FrameReply.getDefaultInstance();
            });
    try (Store store = Store.open(directory, StoreOptions.DEFAULTS, _ -> {})) {
      Grant grant = new Grant("admin", Role.ADMIN, List.of());
      return RecordLoader.load(
          streams, FakeStreams.historyOf(store, streams), null, grant, lines.getBytes(UTF_8));
    }
  }
}
