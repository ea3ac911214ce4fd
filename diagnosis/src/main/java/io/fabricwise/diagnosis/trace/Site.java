package io.fabricwise.diagnosis.trace;

import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.packet.Outcome;
import java.util.Map;

/**
 * A place and way in which packets are lost, which stays the same while the paths to it change.
 *
 * @param device empty for a loop
 * @param detail the dead neighbour, or the key of the entry that drops, but for its priority
 */
public record Site(String device, Outcome outcome, String detail) {
  /** Where priorities follow line numbers, any edit above an entry renumbers it. */
  public static String detailOf(Tuple entry) {
    Map<String, Value> key = entry.keyFields();
    key.remove("priority");
    return entry.relation() + key;
  }
}
