package io.fabricwise.recorder.store;

import com.google.common.collect.ImmutableList;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.Wire;
import java.util.List;
import java.util.function.LongFunction;

/** A stream's gap and restated records, in order. Every read needs them, so they stay decoded. */
record GapRecords(List<StateRecord> records) {
  static final GapRecords NONE = new GapRecords(List.of());

  GapRecords plus(StateRecord next) {
    return new GapRecords(ImmutableList.<StateRecord>builder().addAll(records).add(next).build());
  }

  GapRecords through(long seq) {
    int kept = records.size();
    while (kept > 0 && records.get(kept - 1).id().seq() > seq) {
      kept--;
    }
    return kept == records.size() ? this : new GapRecords(records.subList(0, kept));
  }

  void write(Wire.Out out) {
    out.unsigned(records.size());
    for (StateRecord gap : records) {
      out.unsigned(gap.id().seq());
      out.bytes(RecordCodec.encode(gap));
    }
  }

  static GapRecords read(Wire.In in, LongFunction<RecordId> idOfSeq) {
    ImmutableList.Builder<StateRecord> saved = ImmutableList.builder();
    for (int i = in.count(); i > 0; i--) {
      saved.add(RecordCodec.decode(idOfSeq.apply(in.unsigned()), in.bytes()));
    }
    return new GapRecords(saved.build());
  }
}
