package io.fabricwise.diagnosis.read;

import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.forwarding.Entry;
import org.jspecify.annotations.Nullable;

/**
 * A key's new version in a device's table.
 *
 * @param time when it takes effect
 * @param entry null if the key went
 * @param record null if it went with its incarnation, or if this comes from the index
 */
record TableChange(long time, Tuple.Key key, @Nullable Entry entry, @Nullable StateRecord record) {
  @Nullable Tuple tuple() {
    return entry == null ? null : entry.tuple();
  }
}
