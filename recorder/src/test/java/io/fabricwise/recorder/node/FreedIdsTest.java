package io.fabricwise.recorder.node;

import static io.fabricwise.model.Times.DAY;
import static io.fabricwise.recorder.node.SupervisedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.Reason;
import io.fabricwise.recorder.streams.simulation.Batches;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Refusal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Each replica keeps the ids that it has freed from writers, whatever the coordinator knows. */
class FreedIdsTest {
  private static final String A = "recorder-0";
  private static final String B = "recorder-1";
  private static final String C = "recorder-2";
  private static final String TOR = "tor-0";
  private static final RecordId FREED = new RecordId(TOR, 3, 1);

  @TempDir Path directory;
  private final long start = Times.of(Instant.now()) - 100 * DAY;

  @Test
  void aNodeThatHasYetToFreeAnIncarnationGivesItsIdsNoOtherContent() throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(directory, "")) {
      for (int incarnation = 1; incarnation <= 4; incarnation++) {
        assertThat(send(cluster, A, batch(incarnation, "first " + incarnation, 10))).isEmpty();
      }
      BackupDuringSweepsTest.sealEverywhere(cluster, List.of(TOR));
      for (String node : List.of(A, B, C)) {
        for (int incarnation : List.of(2, 3)) {
          cluster
              .store(node)
              .expiry()
              .sweep(
                  new RecordId(TOR, incarnation, 1).stream(),
                  Roaring64NavigableMap.bitmapOf(1),
                  start + 4 * DAY,
                  Forgotten.spent(Map.of(2L, 1L, 3L, 1L)));
        }
      }
      List.of(A, B).forEach(node -> cluster.streams(node).free(Map.of(FREED.stream(), 1L)));
      eventually().until(() -> !holds(cluster, A) && !holds(cluster, B));
      assertThat(holds(cluster, C)).isTrue();
      eventually().until(() -> !cluster.explain(C, FREED).complete());

      // With a later mark, the node that holds the stubs cannot say that it has it all already.
      eventually().until(() -> send(cluster, C, batch(3, "other", 20)).isEmpty());

      for (String node : List.of(A, B, C)) {
        assertThat(cluster.explain(node, FREED).missing())
            .containsExactly(new Missing(TOR, Reason.EXPIRED));
      }

      assertAWriterIsToldToStopOnceNoNodeHasIt(cluster, 2);
    }
  }

  /** C1461. An agent would otherwise send its spool for good, and no flush would end. */
  private void assertAWriterIsToldToStopOnceNoNodeHasIt(SupervisedCluster cluster, int number) {
    Map<StreamId, Long> spent = Map.of(new RecordId(TOR, number, 1).stream(), 1L);
    eventually()
        .untilAsserted(
            () -> {
              List.of(A, B, C).forEach(node -> cluster.streams(node).free(spent));
              assertThat(send(cluster, A, batch(number, "first " + number, 10)))
                  .extracting(Refusal::getWhy)
                  .containsExactly(Refusal.Why.WHY_INVALID);
            });
  }

  private static boolean holds(SupervisedCluster cluster, String node) {
    return cluster.store(node).streamsOf(TOR).stream()
        .anyMatch(log -> log.id().equals(FREED.stream()));
  }

  private static List<Refusal> send(SupervisedCluster cluster, String node, Batch batch) {
    return cluster.streams(node).append(Batches.frame(List.of(batch))).join().getRefusalsList();
  }

  private Batch batch(int incarnation, String text, long markAfter) {
    long began = start + incarnation * DAY;
    Tuple note = Tuple.of("note", Map.of("name", "k"), Map.of("text", text));
    RecordId id = new RecordId(TOR, incarnation, 1);
    StateRecord record = new StateRecord(id, began, Op.INSERT, note, "", List.of(), null);
    return Batches.batch(TOR, 1)
        .setIncarnation(incarnation)
        .setBegan(began)
        .setCompleteThrough(began + markAfter)
        .addEntries(ByteString.copyFrom(RecordCodec.encode(record)))
        .build();
  }
}
