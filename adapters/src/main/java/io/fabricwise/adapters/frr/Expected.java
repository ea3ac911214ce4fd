package io.fabricwise.adapters.frr;

import io.fabricwise.agent.Device;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the rules say that a router holds for one prefix. */
final class Expected {
  /** A tuple of the model, and its record. */
  record Held(Tuple tuple, RecordId id, long sinceNanos) {}

  /** Why a table entry should be there, or should have gone. */
  record Firing(Tuple tuple, boolean adds, String rule, List<RecordId> causes, long atNanos) {
    RecordId recordOn(Device device) {
      return adds ? device.derive(tuple, rule, causes) : device.underive(tuple, rule, causes);
    }
  }

  /** The best paths, by peer. */
  final SortedMap<String, Held> learned = new TreeMap<>();

  /** The latest firing for each {@code route} and {@code member}, until a removal is followed. */
  final Map<Tuple.Key, Firing> entries = new HashMap<>();

  @Nullable Held selected;

  boolean isEmpty() {
    return learned.isEmpty() && entries.isEmpty() && selected == null;
  }
}
