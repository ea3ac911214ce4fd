package io.fabricwise.adapters.config;

import com.google.common.collect.SetMultimap;
import io.fabricwise.agent.Device;
import io.fabricwise.model.LineShift;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Where the recorded lines stand now. A record keeps the number that its line had, so without this
 * nothing would tell its neighbours after an edit above it.
 */
final class LinePlaces {
  private static final class Place {
    final Tuple.Key said;
    final long seq;
    final int recorded;
    int now;
    boolean fresh = true;

    Place(Statements.Step step, long seq) {
      this.seq = seq;
      said = LineDiff.firstCopy(step.tuple());
      recorded = step.line().line();
      now = recorded;
    }
  }

  private final Map<Tuple.Key, String> fileOf = new HashMap<>();

  /** Each file's are in the order of their records. */
  private final Map<String, Map<Tuple.Key, Place>> places = new HashMap<>();

  private final Map<String, List<Tuple>> written = new HashMap<>();

  void note(Statements.Step step, long seq) {
    Tuple.Key key = step.tuple().key();
    String former = fileOf.remove(key);
    if (former != null) {
      placesIn(former).remove(key);
    }
    if (!step.removed()) {
      fileOf.put(key, step.line().file());
      placesIn(step.line().file()).put(key, new Place(step, seq));
    }
  }

  /**
   * Records a file's shifts, if the edit that has just been noted changed them.
   *
   * @param numbers see {@link Statements#numbers}. They are used up.
   */
  void record(Device device, long time, String file, SetMultimap<Tuple.Key, Integer> numbers) {
    List<Place> all = List.copyOf(placesIn(file).values());
    all.stream().filter(each -> each.fresh).forEach(each -> numbers.remove(each.said, each.now));
    for (Place place : all.stream().sorted(Comparator.comparingInt(each -> each.now)).toList()) {
      if (!place.fresh) {
        place.now = numbers.get(place.said).stream().findFirst().orElse(0);
        numbers.remove(place.said, place.now);
      }
      place.fresh = false;
    }
    List<Tuple> before = written.getOrDefault(file, List.of());
    List<Tuple> now = LineShift.tuples(file, shifts(all));
    now.stream()
        .filter(part -> !before.contains(part))
        .forEach(part -> device.insertAt(time, part, Source.CLOCK));
    before.stream().skip(now.size()).forEach(part -> device.deleteAt(time, part, Source.CLOCK));
    written.compute(file, (_, _) -> now.isEmpty() ? null : now);
    places.remove(file, Map.of());
  }

  private static List<LineShift> shifts(List<Place> places) {
    List<LineShift> shifts = new ArrayList<>();
    for (Place place : places) {
      int lines = place.now - place.recorded;
      boolean goesOn = !shifts.isEmpty() && shifts.getLast().lines() == lines;
      long first = goesOn ? shifts.removeLast().firstSeq() : place.seq;
      shifts.add(new LineShift(first, place.seq, lines));
    }
    shifts.removeIf(shift -> shift.lines() == 0);
    return shifts;
  }

  private Map<Tuple.Key, Place> placesIn(String file) {
    return places.computeIfAbsent(file, _ -> new LinkedHashMap<>());
  }
}
