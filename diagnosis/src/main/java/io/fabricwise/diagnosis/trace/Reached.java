package io.fabricwise.diagnosis.trace;

import io.fabricwise.diagnosis.trace.Trace.Arrival;
import io.fabricwise.rules.forwarding.Decision;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one trace reached, source first. Most traces of a sweep never need it as a map. */
final class Reached {
  private final List<Arrival> arrivals;
  private final List<List<Decision>> decisions;
  private @Nullable Set<String> switches;
  private @Nullable SequencedMap<Arrival, List<Decision>> ways;

  Reached(List<Stop> stops, @Nullable Reached earlier) {
    arrivals = new ArrayList<>(stops.size());
    decisions = new ArrayList<>(stops.size());
    for (Stop stop : stops) {
      arrivals.add(stop.arrival);
      decisions.add(stop.ways);
    }
    if (earlier != null && earlier.arrivals.equals(arrivals)) {
      switches = earlier.switches;
    }
  }

  int size() {
    return arrivals.size();
  }

  Set<String> switches() {
    if (switches == null) {
      Set<String> all = LinkedHashSet.newLinkedHashSet(size());
      arrivals.forEach(arrival -> all.add(arrival.device()));
      switches = Collections.unmodifiableSet(all);
    }
    return switches;
  }

  Set<String> switchesWhere(Predicate<Decision> test) {
    Set<String> found = new LinkedHashSet<>();
    for (List<Decision> each : decisions) {
      for (int way = 0; way < each.size(); way++) {
        if (test.test(each.get(way))) {
          found.add(each.get(way).device());
        }
      }
    }
    return found;
  }

  SequencedMap<Arrival, List<Decision>> ways() {
    if (ways == null) {
      ways = LinkedHashMap.newLinkedHashMap(size());
      for (int i = 0; i < size(); i++) {
        ways.put(arrivals.get(i), decisions.get(i));
      }
    }
    return ways;
  }
}
