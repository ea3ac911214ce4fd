package io.fabricwise.adapters.kernel;

import com.google.common.collect.Maps;
import io.fabricwise.adapters.Caveats;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The addresses that one switch has lately had in its racks. A probe's host that knows the Ethernet
 * address goes on using a gateway that no other host can find.
 */
final class FormerGateways {
  /** Linux trusts a neighbour for up to 45 s, and then uses it for 8 s more while it asks. */
  private static final long KNOWN_MICROS = Times.MINUTE;

  private static final Pattern OWN = Pattern.compile("local (\\S+) .*proto kernel ");

  private final Map<Prefix, Long> firstListed = new HashMap<>();
  private final Map<Prefix, Long> lastListed = new LinkedHashMap<>();

  /**
   * Which of the switch's addresses in a rack is its gateway, and so no server's: the one that has
   * been there longest, or else the primary one. If neither decides, any may be a server's.
   *
   * @param routes the kernel's, of all tables
   */
  Optional<Prefix> likeliest(Prefix rack, List<String> routes) {
    Map<Prefix, Long> ranks = new HashMap<>();
    for (String line : routes) {
      Matcher own = OWN.matcher(line);
      Prefix address = own.lookingAt() ? Prefix.tryParse(own.group(1)).orElse(null) : null;
      if (address != null && rack.contains(address)) {
        boolean primary = (line + " ").contains(" src " + own.group(1) + " ");
        long since = firstListed.getOrDefault(address, Long.MAX_VALUE / 4);
        ranks.merge(address, 2 * since + (primary ? 0 : 1), Math::min);
      }
    }
    long best = ranks.values().stream().min(Long::compare).orElse(0L);
    Set<Prefix> first = Maps.filterValues(ranks, rank -> rank == best).keySet();
    return first.size() == 1 ? first.stream().findFirst() : Optional.empty();
  }

  /** Notes those that it has now, and returns a selective entry for each that has just gone. */
  List<Tuple> gone(Collection<Prefix> present, long time) {
    lastListed.values().removeIf(listed -> time - listed > KNOWN_MICROS);
    present.forEach(address -> lastListed.put(address, time));
    firstListed.keySet().retainAll(lastListed.keySet());
    present.forEach(address -> firstListed.putIfAbsent(address, time));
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
