package io.fabricwise.adapters.frr;

import io.fabricwise.agent.Device;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the rules say that a router holds for one prefix. */
final class Expected {
  /** A tuple of the model, and its record. */
  record Held(Tuple tuple, RecordId id, long sinceNanos) {}

  /**
   * Why a table entry should be there, or should have gone.
   *
   * @param time no earlier than its causes
   */
  record Firing(Tuple tuple, boolean adds, String rule, List<RecordId> causes, long time) {
    RecordId recordOn(Device device) {
      return adds ? device.derive(tuple, rule, causes) : device.underive(tuple, rule, causes);
    }
  }

  /** The best paths, by peer. */
  final SortedMap<String, Held> learned = new TreeMap<>();

  /** The neighbours, as its file names them, from which its inbound policy refuses the prefix. */
  final Set<String> refusedFrom = new HashSet<>();

  /** The static routes, by next hop. */
  final Map<String, Held> statics = new HashMap<>();

  /** The {@link ForeignPaths}, by peer. */
  final SortedMap<String, Held> foreign = new TreeMap<>();

  /** The latest firing for each {@code route} and {@code member}, until a removal is followed. */
  final Map<Tuple.Key, Firing> entries = new HashMap<>();

  @Nullable Held selected;

  /** Why the removals that are being recorded are not put down to the rules; empty if they are. */
  String dispute = "";

  /** A path or static route by way of this neighbour, whether or not it is the one selected. */
  @Nullable Held wayBy(String peer) {
    return learned.getOrDefault(peer, statics.getOrDefault(peer, foreign.get(peer)));
  }

  boolean removes(Tuple.Key entry) {
    Firing firing = entries.get(entry);
    return firing != null && !firing.adds();
  }

  /** Takes from the rules the credit for the removal of this next hop, and of its route. */
  void dispute(String next, String why) {
    dispute = why;
    entries
        .values()
        .removeIf(
            firing ->
                !firing.adds()
                    && (firing.tuple().relation().equals(Relations.ROUTE)
                        || firing.tuple().text("next").equals(next)));
  }

  boolean isEmpty() {
    return learned.isEmpty()
        && statics.isEmpty()
        && foreign.isEmpty()
        && refusedFrom.isEmpty()
        && entries.isEmpty()
        && selected == null;
  }
}
