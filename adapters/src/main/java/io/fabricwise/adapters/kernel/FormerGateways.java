package io.fabricwise.adapters.kernel;

import io.fabricwise.adapters.Caveats;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The addresses that one switch has lately had in its racks. A probe's host that knows the Ethernet
 * address goes on using a gateway that no other host can find.
 */
final class FormerGateways {
  /** Linux trusts a neighbour for up to 45 s, and then uses it for 8 s more while it asks. */
  private static final long KNOWN_MICROS = Times.MINUTE;

  private final Map<Prefix, Long> lastListed = new LinkedHashMap<>();

  /** Notes those that it has now, and returns a selective entry for each that has just gone. */
  List<Tuple> gone(Collection<Prefix> present, long time) {
    lastListed.values().removeIf(listed -> time - listed > KNOWN_MICROS);
    present.forEach(address -> lastListed.put(address, time));
    return lastListed.entrySet().stream()
        .filter(address -> address.getValue() < time)
        .map(
            address ->
                "address %s has gone, and may be a gateway"
                    .formatted(address.getKey().addressText()))
        .map(text -> Caveats.selective(text, text, Map.of()))
        .toList();
  }
}
