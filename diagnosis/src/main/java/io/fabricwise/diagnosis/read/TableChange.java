package io.fabricwise.diagnosis.read;

import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import org.jspecify.annotations.Nullable;

/**
 * A key's new version in a device's table.
 *
 * @param time when it takes effect
 * @param record null if the key went with its incarnation
 */
public record TableChange(long time, String device, Tuple.Key key, @Nullable StateRecord record) {
  @Nullable Tuple tuple() {
    return record != null && record.op().adds() ? record.tuple() : null;
  }
}
