package io.fabricwise.recorder.store;

import io.fabricwise.model.Cause;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.TupleBytes;
import io.fabricwise.model.Value;
import java.util.List;

/**
 * Roughly what decoded records take on the heap, to bound the caches and requests that hold them.
 */
public final class HeapBytes {
  private HeapBytes() {}

  public static int of(List<StateRecord> records) {
    long bytes = 0;
    for (StateRecord record : records) {
      bytes += of(record);
    }
    return (int) Math.min(bytes, 1 << 30);
  }

  public static int of(StateRecord record) {
    int bytes = 112 + record.rule().length() + TupleBytes.of(record.tuple());
    for (Cause cause : record.causes()) {
      bytes += 48 + cause.device().length();
      if (cause instanceof Cause.ByKey byKey) {
        bytes += 160;
        for (Value field : byKey.key().fields().values()) {
          bytes += 40 + TupleBytes.of(field);
        }
      }
    }
    Source source = record.source();
    return source == null || source instanceof Source.Inventory || source instanceof Source.Clock
        ? bytes
        : bytes + 64 + TupleBytes.of(source.toString());
  }
}
