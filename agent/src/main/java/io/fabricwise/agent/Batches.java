package io.fabricwise.agent;

import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.BatchOrBuilder;

/** Between a stream's id and the front of its batches. */
final class Batches {
  private Batches() {}

  static Batch.Builder of(StreamId stream, long began) {
    return Batch.newBuilder()
        .setDevice(stream.device())
        .setIncarnation(stream.incarnation())
        .setKindValue(stream.kind().ordinal())
        .setBegan(began);
  }

  static long lastSeq(BatchOrBuilder batch) {
    return batch.getFirstSeq() + batch.getEntriesCount() - 1;
  }

  static StreamId stream(Batch batch) {
    return new StreamId(
        batch.getDevice(), batch.getIncarnation(), StreamKind.values()[batch.getKindValue()]);
  }
}
