package io.fabricwise.diagnosis.incidents;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import io.fabricwise.diagnosis.fabric.Hazard;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.model.Tuple;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Which of a suspect's entries would stay as they are if its causes were undone, since a further
 * line wants them so. No table shows such a line, so the replay is repeated as it ages, like any
 * finding. Not thread-safe.
 */
final class Replays {
  private record Undone(Hazard hazard, Set<String> incidents) {}

  /** Of the first so many of a hazard's changes, those that stay. */
  private record Replayed(int changes, List<Hazard.Spot> staying, long time) {}

  private final Map<Undone, Replayed> known = new HashMap<>(0);

  /**
   * The pairs that may meet such an entry; empty if the ration does not allow the replay yet.
   *
   * @param incidents name the causes
   * @param replay gives the keys that undoing them alters, under some looks
   */
  Optional<RoaringBitmap> unhelped(
      Classes.Alike alike,
      Set<String> incidents,
      long until,
      Ration ration,
      Function<List<Probe>, SetMultimap<String, Tuple.Key>> replay) {
    Map<Hazard, Replayed> before = new LinkedHashMap<>();
    Map<Hazard, List<Hazard.Spot>> due = new LinkedHashMap<>();
    List<Probe> looks = new ArrayList<>();
    alike.changed.forEach(
        (hazard, spots) -> {
          Replayed last = known.get(new Undone(hazard, incidents));
          if (last == null || (ration.isAmple() && hasAged(last, hazard, until))) {
            last = new Replayed(0, List.of(), until);
          }
          List<Hazard.Spot> more =
              madeBy(until, spots)
                  .skip(last.changes)
                  .filter(it -> hazard.mayStand(it, until))
                  .toList();
          before.put(hazard, last);
          due.put(hazard, more);
          more.forEach(spot -> looks.add(hazard.lookFor(spot)));
        });
    if (!ration.take(looks.size())) {
      return Optional.empty();
    }
    // Alike switches share a replay if they follow each other, as they mostly do by name.
    looks.sort(
        Comparator.comparingInt((Probe it) -> it.device().length()).thenComparing(Probe::device));
    SetMultimap<String, Tuple.Key> altered =
        looks.isEmpty() ? ImmutableSetMultimap.of() : replay.apply(looks);
    RoaringBitmap pairs = new RoaringBitmap();
    before.forEach(
        (hazard, last) -> {
          List<Hazard.Spot> staying = new ArrayList<>(last.staying);
          for (Hazard.Spot spot : due.getOrDefault(hazard, List.of())) {
            if (!altered.containsEntry(spot.by().device(), spot.by().entry().tuple().key())) {
              staying.add(spot);
            }
          }
          int changes = (int) madeBy(until, alike.changed.getOrDefault(hazard, List.of())).count();
          known.put(new Undone(hazard, incidents), new Replayed(changes, staying, last.time));
          pairs.or(hazard.pairsAt(staying));
        });
    return Optional.of(pairs);
  }

  /** The sweep may be a little further than the window. */
  private static Stream<Hazard.Spot> madeBy(long until, List<Hazard.Spot> spots) {
    return spots.stream().takeWhile(spot -> spot.by().time() <= until);
  }

  private static boolean hasAged(Replayed last, Hazard hazard, long until) {
    return until - last.time >= Math.max(Durations.TRANSIENT, last.time - hazard.from());
  }
}
