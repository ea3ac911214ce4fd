package io.fabricwise.recorder.api.bulk;

import static io.fabricwise.model.Checks.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.Kind;
import io.fabricwise.wire.Refusal;
import java.util.List;
import java.util.Optional;

/**
 * An export holds no counts, and a switch that keeps none is judged by its tables alone. So a
 * progress line says if its incarnation had some, and in the copy they have expired.
 */
final class UnexportedCounts {
  private static final String FIELD = "without";

  private UnexportedCounts() {}

  static Coverage of(ClusterHistory history, String device) {
    return history
        .readCertain(List.of(new Read.Traffic(device, new RackPair(0, 0), 0, 0)))
        .getFirst()
        .coverage();
  }

  static boolean include(Coverage counts, long incarnation) {
    return counts.lives().stream().anyMatch(life -> life.incarnation() == incarnation);
  }

  static void nameIn(ObjectNode progress) {
    progress.put(FIELD, StreamKind.COUNTS.word());
  }

  static boolean areNamedIn(JsonNode progress) {
    require(
        !progress.has(FIELD) || progress.get(FIELD).asText().equals(StreamKind.COUNTS.word()),
        "a progress line's '%s' can only be \"counts\"",
        FIELD);
    return progress.has(FIELD);
  }

  /** Comes before the line's mark. */
  static Optional<Refusal> record(
      Streams streams, ClusterHistory history, RecordJson.Progress progress) {
    Coverage counts = of(history, progress.device());
    if (!counts.reachable()) {
      String message = "too few replicas of " + progress.device() + " answer";
      return Optional.of(
          Refusal.newBuilder().setWhy(Refusal.Why.WHY_BUSY).setMessage(message).build());
    } else if (include(counts, progress.incarnation())
        || progress.time() < counts.expiredBefore()) {
      return Optional.empty();
    }
    long began =
        history.extent(progress.device()).coverage().lives().stream()
            .filter(life -> life.incarnation() == progress.incarnation())
            .mapToLong(Coverage.Life::began)
            .findFirst()
            .orElse(progress.time());
    Batch.Builder batch =
        Batch.newBuilder()
            .setDevice(progress.device())
            .setIncarnation(progress.incarnation())
            .setKind(Kind.KIND_COUNTS)
            .setFirstSeq(1)
            .setBegan(began)
            .setCompleteThrough(Mark.LEFT_OUT.time());
    Frame frame = Frame.newBuilder().setVersion(RecordCodec.VERSION).addBatches(batch).build();
    return RecordLoader.await(streams.append(frame)).getRefusalsList().stream().findFirst();
  }
}
