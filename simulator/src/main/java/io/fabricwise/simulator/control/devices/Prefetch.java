package io.fabricwise.simulator.control.devices;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import java.util.List;

/**
 * Brings changes and their switches into the cache. Each has waited for its switch's delay, so
 * making it would be some thirty cache misses, one after another. Here each level of objects is
 * read for all the changes in a short loop of its own, and the misses overlap.
 */
final class Prefetch {
  private static final int USUAL_FIELDS = 8;

  /** Keeps the compiler from dropping the reads. Never written, in practice. */
  @SuppressWarnings("unused")
  private static long touched;

  private Prefetch() {}

  static void all(TableChange[] changes, int count, Network network) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += changes[i].tuple().shape().size() + changes[i].causes().size();
    }
    for (int i = 0; i < count; i++) {
      network.tables(changes[i].device()).expect();
    }
    Value[] values = new Value[count * USUAL_FIELDS];
    int fields = 0;
    for (int i = 0; i < count; i++) {
      Tuple tuple = changes[i].tuple();
      for (int field = Math.min(USUAL_FIELDS, tuple.shape().size()) - 1; field >= 0; field--) {
        values[fields++] = tuple.get(field);
      }
    }
    sum += texts(values, fields);
    for (int i = 0; i < count; i++) {
      List<RecordId> causes = changes[i].causes();
      for (int cause = 0; cause < causes.size(); cause++) {
        sum += causes.get(cause).seq();
      }
    }
    for (int i = 0; i < count; i++) {
      network.tables(changes[i].device()).expect(changes[i].tuple());
    }
    if (sum == Long.MIN_VALUE) {
      touched = sum;
    }
  }

  private static long texts(Value[] values, int count) {
    String[] texts = new String[count];
    int found = 0;
    for (int i = 0; i < count; i++) {
      if (values[i] instanceof Value.Text(String text)) {
        texts[found++] = text;
      }
    }
    long sum = 0;
    for (int i = 0; i < found; i++) {
      sum += texts[i].length();
    }
    return sum;
  }
}
