package io.fabricwise.diagnosis.trace;

import io.fabricwise.diagnosis.trace.Trace.Arrival;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Follows decisions back, by every path and through every rewrite, to the headers as sent. */
final class Senders {
  private final Map<Arrival, List<Decision>> ways;
  private final Predicate<Decision> wanted;
  private final Map<Arrival, Set<HeaderSpace>> found = new HashMap<>();

  private Senders(Map<Arrival, List<Decision>> ways, Predicate<Decision> wanted) {
    this.ways = ways;
    this.wanted = wanted;
  }

  /** The headers of which some packets come to a wanted decision. */
  static HeaderSet of(Reached reached, Predicate<Decision> wanted) {
    Senders senders = new Senders(reached.ways(), wanted);
    return HeaderSet.of(
        reached.starts().keySet().stream().flatMap(start -> senders.at(start).stream()).toList());
  }

  private Set<HeaderSpace> at(Arrival arrival) {
    // A loop finds the empty set that is put here.
    Set<HeaderSpace> known = found.putIfAbsent(arrival, Set.of());
    if (known != null) {
      return known;
    }
    Set<HeaderSpace> arriving = new LinkedHashSet<>();
    for (Decision way : ways.getOrDefault(arrival, List.of())) {
      HeaderSpace part = way.part();
      Arrival next = Arrival.after(way);
      if (wanted.test(way)) {
        arriving.add(part.fromAnyone());
      } else if (next != null) {
        for (HeaderSpace later : at(next)) {
          arriving.add(
              way.rewrites() ? later.between(later.sources(), part.destinations()) : later);
        }
      }
    }
    found.put(arrival, arriving);
    return arriving;
  }
}
