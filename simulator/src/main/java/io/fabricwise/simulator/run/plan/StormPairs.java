package io.fabricwise.simulator.run.plan;

import io.fabricwise.model.packet.RackPair;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.scenario.Bug;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Incident;
import io.fabricwise.simulator.scenario.Match;
import io.fabricwise.simulator.scenario.Question;
import io.fabricwise.simulator.scenario.Statement;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Draws evenly from the pairs that one incident alone hits, as it hits a scripted question's. */
final class StormPairs {
  /** Bounds the search among the billions of pairs of a large fabric. */
  private static final int MOST_TRIED = 5_000_000;

  private final Fabric fabric;
  private final Footprints footprints;
  private final RandomGenerator random;

  StormPairs(Fabric fabric, Footprints footprints, RandomGenerator random) {
    this.fabric = fabric;
    this.footprints = footprints;
    this.random = random;
  }

  /** Different pairs, as many as are wanted or as there are. */
  List<RackPair> draw(Incident incident, Question model, int wanted) {
    var asked = new RackPair(model.src(), model.dst());
    List<String> own = incident.changes().stream().map(Change::id).toList();
    List<String> causes = model.truth().map(Question.Truth::causes).orElse(List.of());
    List<BitSet> places = meetings(own, asked);
    if (causes.isEmpty() || !own.containsAll(causes) || places.stream().allMatch(BitSet::isEmpty)) {
      return List.of(asked);
    }
    Set<String> ignored =
        Stream.concat(incident.changes().stream(), incident.decoys().stream())
            .map(Change::id)
            .collect(Collectors.toSet());
    int[] all = IntStream.range(0, fabric.racks()).toArray();
    Stream<RackPair> candidates;
    Predicate<RackPair> isHit;
    if (own.size() == 1 && dropsWhatItMeets(incident.changes().getFirst())) {
      candidates = shuffled(footprints.destinations(own.getFirst()).stream().toArray(), all);
      isHit = pair -> !meetings(own, pair).getFirst().isEmpty();
    } else {
      // The outcome depends on the way, so a pair must share an end and meet the same switches.
      boolean anywhere =
          own.size() == 1 && model.truth().orElseThrow().symptom().filter("loop"::equals).isEmpty();
      candidates =
          permutation(2L * all.length)
              .mapToObj(
                  i ->
                      i < all.length
                          ? new RackPair((int) i, asked.dst())
                          : new RackPair(asked.src(), (int) i - all.length))
              .distinct();
      isHit =
          pair ->
              (anywhere && pair.dst() == asked.dst())
                  ? meetings(own, pair).getFirst().intersects(places.getFirst())
                  : meetings(own, pair).equals(places);
    }
    List<RackPair> hit =
        candidates
            .filter(isHit)
            .filter(
                pair ->
                    pair.equals(asked)
                        || footprints.healthyApartFrom(pair.src(), pair.dst(), ignored::contains))
            .limit(wanted)
            .toList();
    return hit.isEmpty() ? List.of(asked) : hit;
  }

  private List<BitSet> meetings(List<String> changes, RackPair pair) {
    return changes.stream().map(id -> footprints.meetings(id, pair.src(), pair.dst())).toList();
  }

  private static boolean dropsWhatItMeets(Change change) {
    return switch (change.action()) {
      case Change.WriteLine(_, _, Statement.Acl acl) -> !acl.permit();
      case Change.WriteLine(_, _, Statement.Route route) ->
          route.via().equals(Statement.Route.DISCARD) && route.dst() instanceof Match.Rack;
      case Change.WriteLine(_, _, Statement.Announce _) -> true;
      case Change.Deploy deploy ->
          deploy.bug().filter(bug -> bug.effect() instanceof Bug.OmitsRoute).isPresent();
      default -> false;
    };
  }

  private Stream<RackPair> shuffled(int[] destinations, int[] sources) {
    return permutation((long) destinations.length * sources.length)
        .mapToObj(
            i ->
                new RackPair(
                    sources[(int) (i % sources.length)], destinations[(int) (i / sources.length)]));
  }

  /** A Fisher-Yates shuffle of the numbers below a count, made only as far as it is read. */
  private LongStream permutation(long count) {
    Long2LongMap moved = new Long2LongOpenHashMap();
    return LongStream.range(0, Math.min(count, MOST_TRIED))
        .map(
            i -> {
              long other = random.nextLong(i, count);
              long drawn = moved.getOrDefault(other, other);
              moved.put(other, moved.getOrDefault(i, i));
              return drawn;
            });
  }
}
