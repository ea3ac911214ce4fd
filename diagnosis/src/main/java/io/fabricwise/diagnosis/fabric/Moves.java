package io.fabricwise.diagnosis.fabric;

import io.fabricwise.diagnosis.read.SwitchChange;
import io.fabricwise.rules.forwarding.AddressSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Gathers the moves of one instant, a destination at a time. */
final class Moves {
  private record Course(Place place, boolean arrives, @Nullable SwitchChange by) {}

  private final Racks racks;
  private final Map<Course, RoaringBitmap> moved = new LinkedHashMap<>();

  Moves(Racks racks) {
    this.racks = racks;
  }

  /** Which of some sources that fare alike come to each place. */
  Map<Place, RoaringBitmap> places(Set<Walks.Reached> fate, RoaringBitmap sources) {
    Map<Place, RoaringBitmap> places = new LinkedHashMap<>();
    BiConsumer<Place, RoaringBitmap> add =
        (place, some) -> places.merge(place, some, (one, other) -> RoaringBitmap.or(one, other));
    for (Walks.Reached reached : fate) {
      Drop drop = reached.ending().drop();
      AddressSet only = reached.ending().sources();
      if (only == null) {
        add.accept(new Place(reached.device(), drop), sources);
        continue;
      }
      Racks.Senders senders = racks.senders(only);
      add.accept(new Place(reached.device(), drop), RoaringBitmap.and(sources, senders.whole()));
      senders
          .parts()
          .forEach(
              (end, hosts) -> {
                if (sources.contains(end)) {
                  Drop theirs =
                      new Drop(
                          drop.outcome(),
                          drop.detail() + " from " + hosts,
                          drop.shutsAService(),
                          drop.mayBeUnused());
                  add.accept(new Place(reached.device(), theirs), RoaringBitmap.bitmapOf(end));
                }
              });
    }
    return places;
  }

  void arrive(Place place, RoaringBitmap sources, int dst, @Nullable SwitchChange by) {
    note(new Course(place, true, by), sources, dst);
  }

  void leave(Place place, RoaringBitmap sources, int dst) {
    note(new Course(place, false, null), sources, dst);
  }

  private void note(Course course, RoaringBitmap sources, int dst) {
    if (!sources.isEmpty()) {
      racks.addPairs(sources, dst, moved.computeIfAbsent(course, _ -> new RoaringBitmap()));
    }
  }

  List<Move> at(long time) {
    List<Move> moves = new ArrayList<>(moved.size());
    moved.forEach(
        (course, pairs) -> {
          pairs.runOptimize();
          moves.add(new Move(time, course.place(), pairs, course.arrives(), course.by()));
        });
    return moves;
  }
}
