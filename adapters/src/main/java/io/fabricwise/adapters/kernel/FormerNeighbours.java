package io.fabricwise.adapters.kernel;

import io.fabricwise.adapters.Caveats;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Notices when one machine takes an address from another that had just answered for it. No listing
 * says which of the two is the server.
 */
final class FormerNeighbours {
  /** As long as the switch may go on using what it was told, before it asks again. */
  private static final long DOUBTED_MICROS = Times.MINUTE;

  /**
   * @param reachable whether it has answered in about the last half minute
   */
  record Neighbour(String ethernet, boolean reachable) {}

  private final Map<Prefix, Long> takenAt = new LinkedHashMap<>();
  private Map<Prefix, Neighbour> before = Map.of();

  /** Notes those that it has now, and returns a selective entry for each that has just moved. */
  List<Tuple> taken(Map<Prefix, Neighbour> present, long time) {
    takenAt.values().removeIf(taken -> time - taken > DOUBTED_MICROS);
    present.forEach(
        (address, now) -> {
          Neighbour was = before.get(address);
          if (was != null && was.reachable() && !was.ethernet().equals(now.ethernet())) {
            takenAt.put(address, time);
          }
        });
    before = present;
    return takenAt.keySet().stream().map(FormerNeighbours::entry).toList();
  }

  private static Tuple entry(Prefix address) {
    String text = "neighbour %s was taken over by another machine".formatted(address.addressText());
    return Caveats.selective(text, text, Map.of("prefix", address));
  }
}
