package io.fabricwise.experiments.load;

import com.google.protobuf.UnsafeByteOperations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.wire.Batch;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns records back into the batches that an agent sends. */
public final class Frames {
  /** Half of the 20 ms within which an acknowledgement should come. */
  public static final Duration EVERY = Duration.ofMillis(10);

  private final Set<String> claimed = new HashSet<>();

  /** One for each device, marked up to just before its last record. */
  public List<Batch> batches(List<StateRecord> records) {
    Map<String, Batch.Builder> batches = new LinkedHashMap<>();
    for (StateRecord record : records) {
      batches
          .computeIfAbsent(record.device(), _ -> begin(record))
          .addEntries(UnsafeByteOperations.unsafeWrap(RecordCodec.encode(record)))
          .setCompleteThrough(record.time() - 1);
    }
    return batches.values().stream().map(Batch.Builder::build).toList();
  }

  private Batch.Builder begin(StateRecord first) {
    return Batch.newBuilder()
        .setDevice(first.device())
        .setIncarnation(first.id().incarnation())
        .setFirstSeq(first.id().seq())
        .setBegan(Tallgrass.START - 2 * Times.SECOND)
        .setClaimed(!claimed.add(first.device()));
  }
}
