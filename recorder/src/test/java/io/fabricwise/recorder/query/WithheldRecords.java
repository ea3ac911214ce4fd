package io.fabricwise.recorder.query;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.Lookup;
import java.util.Map;
import java.util.concurrent.CancellationException;

/** Tells what a node withholds, without waiting for the sweep as a question would. */
public final class WithheldRecords {
  private WithheldRecords() {}

  public static boolean include(ClusterHistory history, StateRecord record) {
    Map<RecordId, Lookup<StateRecord>> stored = Map.of(record.id(), new Lookup.Found<>(record));
    Thread.currentThread().interrupt();
    try {
      return !history.withheld().records(() -> stored).equals(stored);
    } catch (CancellationException wouldWait) {
      return true;
    } finally {
      var _ = Thread.interrupted();
    }
  }
}
