package io.fabricwise.diagnosis.read;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.forwarding.Entry;
import org.jspecify.annotations.Nullable;

/**
 * A key's new version in a device's table.
 *
 * @param time when it takes effect
 * @param entry null if the key went
 * @param id of the record; null if the key went with its incarnation
 */
record TableChange(long time, Tuple.Key key, @Nullable Entry entry, @Nullable RecordId id) {
  @Nullable Tuple tuple() {
    return entry == null ? null : entry.tuple();
  }
}
