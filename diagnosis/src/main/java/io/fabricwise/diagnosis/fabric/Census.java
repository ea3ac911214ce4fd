package io.fabricwise.diagnosis.fabric;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import io.fabricwise.diagnosis.read.SwitchChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The places that every pair's packets come to, by a walk of the whole fabric. It goes by alike
 * sources, so it is also the quicker way through a change that concerns most pairs.
 */
final class Census {
  /** A switch's ways are looked up for so many destinations in a row, while it is in the cache. */
  private static final int DESTINATIONS_AT_ONCE = 128;

  private record Sources(SwitchTables example, RoaringBitmap ends) {}

  private final FabricTables fabric;
  private final Racks racks;
  private final Walks walks;
  private final Map<Place, RoaringBitmap> present = new LinkedHashMap<>();

  Census(FabricTables fabric, Walks walks) {
    this.fabric = fabric;
    this.walks = walks;
    racks = fabric.racks;
  }

  /** As if these destinations' packets had come nowhere before. */
  List<Move> arrivals(long time, IntStream destinations) {
    Moves moved = new Moves(racks);
    List<SwitchTables> tors = fabric.switches().stream().filter(it -> !it.ends.isEmpty()).toList();
    for (List<Integer> some :
        Lists.partition(destinations.boxed().toList(), DESTINATIONS_AT_ONCE)) {
      int[] block = Ints.toArray(some);
      Map<List<Way>, Sources> alike = new LinkedHashMap<>();
      for (SwitchTables tor : tors) {
        Way[] ways = new Way[block.length];
        Arrays.setAll(ways, i -> fabric.way(tor, block[i]));
        Sources same =
            alike.computeIfAbsent(Arrays.asList(ways), _ -> new Sources(tor, new RoaringBitmap()));
        tor.ends.forEach(same.ends::add);
      }
      for (int dst : block) {
        walk(dst, alike.values(), moved);
      }
    }
    return moved.at(time);
  }

  private void walk(int dst, Iterable<Sources> all, Moves moved) {
    Map<Set<Walks.Reached>, RoaringBitmap> losing = new LinkedHashMap<>();
    Walks.Toward now = walks.now(dst);
    for (Sources sources : all) {
      Set<Walks.Reached> fate = now.from(sources.example);
      if (!fate.isEmpty()) {
        losing.computeIfAbsent(fate, _ -> new RoaringBitmap()).or(sources.ends);
      }
    }
    losing.forEach(
        (fate, ends) ->
            moved
                .places(fate, racks.sendingTo(dst, ends))
                .forEach((place, from) -> moved.arrive(place, from, dst, null)));
  }

  /** What some changes have moved, which have been written since the last moves were taken. */
  List<Move> movesSince(long time, List<SwitchChange> changes) {
    Map<String, SwitchChange> byDevice = new HashMap<>();
    changes.forEach(change -> byDevice.putIfAbsent(change.device(), change));
    walks.forgetAll();
    Map<Place, RoaringBitmap> after = new LinkedHashMap<>();
    arrivals(time, IntStream.range(0, racks.size()))
        .forEach(it -> after.put(it.place(), it.pairs()));
    List<Move> moves = new ArrayList<>();
    RoaringBitmap none = new RoaringBitmap();
    for (Place place : Sets.union(present.keySet(), after.keySet())) {
      RoaringBitmap old = present.getOrDefault(place, none);
      RoaringBitmap now = after.getOrDefault(place, none);
      SwitchChange by = byDevice.getOrDefault(place.device(), changes.getFirst());
      moves.add(new Move(time, place, RoaringBitmap.andNot(old, now), false, null));
      moves.add(new Move(time, place, RoaringBitmap.andNot(now, old), true, by));
    }
    moves.removeIf(move -> move.pairs().isEmpty());
    moves.forEach(move -> move.pairs().runOptimize());
    return moves;
  }

  /** It must be given all that were really made. */
  void take(List<Move> moves) {
    for (Move move : moves) {
      RoaringBitmap there = present.computeIfAbsent(move.place(), _ -> new RoaringBitmap());
      if (move.arrives()) {
        there.or(move.pairs());
      } else {
        there.andNot(move.pairs());
      }
      if (there.isEmpty()) {
        present.remove(move.place());
      }
    }
  }
}
