package io.fabricwise.adapters.kernel;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/** The ports that one switch has had on a rack's bridge. No listing shows that one has left. */
final class FormerPorts {
  private static final int REMEMBERED = 10_000;

  private final SequencedMap<String, String> seen = new LinkedHashMap<>();

  /**
   * Notes those that it has now, and returns the others.
   *
   * @param present each one's index by its name. A renamed port keeps the first, and one that is
   *     made again the second.
   */
  List<String> gone(Map<String, String> present) {
    Set<String> indexes = Set.copyOf(present.values());
    seen.values().removeIf(indexes::contains);
    present.forEach(seen::putLast);
    while (seen.size() > REMEMBERED) {
      seen.pollFirstEntry();
    }
    return seen.keySet().stream().filter(name -> !present.containsKey(name)).toList();
  }
}
