package io.fabricwise.recorder.query;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.diagnosis.lists.Browser;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.Listing;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.api.ExportPage;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.recorder.api.bulk.Exporter;
import io.fabricwise.recorder.store.Allowance;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.store.StreamLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No read takes more heap than its request may, and what fits is still answered. */
class LargeReadsTest {
  private static final long NOW = 1_000 * SECOND;
  private static final int ENTRIES = 10_000;
  private static final Read.Select TABLE = Read.Select.at("app", "wanted", KeyFilter.ALL, NOW);

  private Store store;
  private ClusterHistory history;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    store = Store.open(folder, StoreOptions.DEFAULTS, _ -> {});
    history =
        FakeStreams.historyOf(
            store, new FakeStreams(List.of("a"), () -> NOW, EnumSet.allOf(StreamKind.class)));
    write(
        "app",
        IntStream.range(0, ENTRIES).mapToObj(n -> Tuple.of("wanted", Map.of("n", n), Map.of())),
        List.of());
  }

  @AfterEach
  void close() throws IOException {
    store.close();
  }

  @Test
  void aSelectThatDoesNotFitIsTooLargeAndSmallerOnesGoOn() {
    within(
        () -> {
          assertThat(history.read(TABLE).coverage().unknownDuring(NOW, NOW))
              .contains(Reason.TOO_LARGE);
          assertThat(
                  history
                      .read(
                          Read.Select.at(
                              "app", "wanted", KeyFilter.ALL.where("n", Value.of(7)), NOW))
                      .items())
              .hasSize(1);
          return true;
        });
    assertThat(history.read(TABLE).items()).hasSize(ENTRIES);
  }

  @Test
  void theEndOfALargeTableIsListedAtItsOwnCost() {
    Listing listing =
        within(() -> new Browser(history).tuples("app", "wanted", KeyFilter.ALL, null, null, 1));

    assertThat(listing.complete()).isTrue();
    assertThat(listing.truncated()).isTrue();
    assertThat(listing.records())
        .extracting(Vertex::id)
        .containsExactly(new RecordId("app", 1, ENTRIES));
  }

  @Test
  void aProofWithFewVerticesAndManyEdgesIsTooLarge() {
    List<Cause> all =
        IntStream.range(0, 100)
            .<Cause>mapToObj(
                n -> new Cause.ByKey("app", Tuple.Key.of("wanted", Map.of("n", Value.of(n)))))
            .toList();
    write(
        "paths",
        IntStream.range(0, 100).mapToObj(n -> Tuple.of("path", Map.of("n", n), Map.of())),
        all);
    write(
        "plan",
        Stream.of(Tuple.of("plan", Map.of(), Map.of())),
        LongStream.rangeClosed(1, 100)
            .<Cause>mapToObj(seq -> new RecordId("paths", 1, seq))
            .toList());

    assertThat(within(() -> new Diagnoser().explain(history, "plan/1/1")).missing())
        .extracting(Missing::reason)
        .containsOnly(Reason.TOO_LARGE);
  }

  @Test
  void largeRecordsAreExportedAFewAtATime() {
    write(
        "wide",
        IntStream.range(0, 128)
            .mapToObj(n -> Tuple.of("r", Map.of("n", n), Map.of("v", "x".repeat(100_000)))),
        List.of());

    ExportPage page = Exporter.page(history, new RecordId("wide", 1, 1), false, null);

    assertThat(page.incomplete()).isNull();
    assertThat(page.lines()).hasSizeBetween(1, 90);
    assertThat(page.lines().getFirst().path("op").asText()).isEqualTo("progress");
    assertThat(page.next()).isEqualTo(new RecordId("wide", 1, page.lines().size()));
  }

  @Test
  void requestsThatTogetherTakeTooMuchAreRefusedButASmallOneIsNot() {
    long large = Runtime.getRuntime().maxMemory() / 9;
    try (Allowance one = Allowance.open();
        Allowance other = Allowance.open()) {
      one.charge(large);
      other.charge(large);

      assertThatThrownBy(() -> Allowance.forRequest(() -> Allowance.current().tryCharge(large)))
          .isInstanceOf(RejectedExecutionException.class);
      assertThat(Allowance.forRequest(() -> Allowance.current().tryCharge(1_000))).isTrue();
    }
    assertThat(Allowance.forRequest(() -> Allowance.current().tryCharge(large))).isTrue();
  }

  @Test
  void nothingMoreIsReadForACallerWhoHasLeft() {
    assertThatThrownBy(() -> Allowance.forRequest(() -> true, () -> history.read(TABLE)))
        .isInstanceOf(CancellationException.class);
  }

  private static <T> T within(Supplier<T> request) {
    return Allowance.forRequest(() -> Allowance.current().part(1 << 20).whileCurrent(request));
  }

  private void write(String device, Stream<Tuple> tuples, List<Cause> causes) {
    StreamLog log = store.create(new StreamId(device, 1, StreamKind.STATE), 1);
    tuples.forEach(
        tuple -> {
          long time = (causes.isEmpty() ? 1 : 2) * SECOND + log.length();
          log.append(
              List.of(
                  ByteString.copyFrom(
                      RecordCodec.encode(
                          new StateRecord(
                              new RecordId(device, 1, 1),
                              time,
                              Op.DERIVE,
                              tuple,
                              "rule",
                              causes,
                              null)))));
        });
    log.mark(new Mark(log.length(), NOW));
    log.confirm(new StreamLog.Confirmed(log.length(), log.mark()));
  }
}
