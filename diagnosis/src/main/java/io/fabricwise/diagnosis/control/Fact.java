package io.fabricwise.diagnosis.control;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import org.jspecify.annotations.Nullable;

/**
 * A tuple that holds on a device.
 *
 * @param id the record that says so; null if it holds only in a replay
 */
public record Fact(String device, Tuple tuple, @Nullable RecordId id) {
  public static Fact of(StateRecord record) {
    return new Fact(record.device(), record.tuple(), record.id());
  }

  public DeviceKey place() {
    return new DeviceKey(device, tuple.key());
  }

  /** What a key holds once this version is recorded. */
  public static @Nullable Tuple heldAfter(StateRecord version) {
    return version.op().adds() ? version.tuple() : null;
  }

  /** The tuple of a fact that may be absent. */
  public static @Nullable Tuple tupleOf(@Nullable Fact fact) {
    return fact == null ? null : fact.tuple;
  }
}
