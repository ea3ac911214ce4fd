package io.fabricwise.adapters.frr;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** The changes that routers have reported, and that wait for an explanation to be recorded with. */
final class HeldChanges {
  /** For each router, when each was first heard, oldest first. */
  private final Map<String, SequencedMap<Spot, Long>> heard = new HashMap<>();

  void heard(Spot spot, long time) {
    of(spot.router()).putIfAbsent(spot, time);
  }

  void recorded(Collection<Spot> spots) {
    spots.forEach(spot -> of(spot.router()).remove(spot));
  }

  /** The time up to which the records have all that was heard from a router by now. */
  long recordedThrough(String router, long now) {
    Map.Entry<Spot, Long> oldest = of(router).firstEntry();
    return oldest == null ? now : Math.min(now, oldest.getValue() - 1);
  }

  private SequencedMap<Spot, Long> of(String router) {
    return heard.computeIfAbsent(router, _ -> new LinkedHashMap<>());
  }
}
