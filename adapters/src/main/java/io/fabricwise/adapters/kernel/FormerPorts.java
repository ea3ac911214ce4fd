package io.fabricwise.adapters.kernel;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/** The ports that one switch has had on a rack's bridge. No listing shows one that was deleted. */
final class FormerPorts {
  private static final int REMEMBERED = 10_000;

  private final SequencedSet<String> seen = new LinkedHashSet<>();

  /** Notes those that it has now, and returns the former ones that no longer exist. */
  List<String> deleted(Collection<String> present, Set<String> interfaces) {
    present.forEach(seen::addLast);
    while (seen.size() > REMEMBERED) {
      seen.removeFirst();
    }
    return seen.stream()
        .filter(port -> !interfaces.contains(port) && !present.contains(port))
        .toList();
  }
}
