package io.fabricwise.diagnosis.fabric;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.SwitchChange;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Tuple;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Every change that may be a cause of the loss of a destination's packets, from when the first of
 * them came to a drop. Moves show only the changes that packets meet. These include those which an
 * earlier drop hides. Not thread-safe.
 *
 * <p>A change is a hazard if its switch then drops any of those packets, or sends them on to a kind
 * of drop that it did not before.
 */
public final class Hazards {
  /** At about 80 bytes each. */
  private static final int MOST_SPOTS = 1_000_000;

  /** A hazard takes as much memory as so many of its spots. */
  private static final int SPOTS_IN_ITSELF = 10;

  private final FabricTables fabric;
  private final Racks racks;
  private final Walks walks;

  /** By destination, how many of its sources come to a drop, once for each place. */
  private final long[] losing;

  /** By destination. It rises whenever one of its hazards grows or ends. */
  private final long[] versions;

  /** By destination, when the last of its hazards was heard that had to be let go. */
  private final long[] forgotten;

  private final SequencedMap<Wave, Hazard> all = new LinkedHashMap<>();
  private final ListMultimap<Tuple.Key, Hazard> standing = ArrayListMultimap.create(16, 1);

  /** Those of members, links and ports, which also end when their switch has rerouted. */
  private final ListMultimap<SwitchTables, Hazard> ofWiring = ArrayListMultimap.create(16, 1);

  private int size;

  Hazards(FabricTables fabric, Walks walks) {
    this.fabric = fabric;
    this.walks = walks;
    racks = fabric.racks;
    losing = new long[racks.size()];
    versions = new long[racks.size()];
    forgotten = new long[racks.size()];
  }

  /** Those for some destinations that were heard from a time on. */
  public List<Hazard> since(long time, RoaringBitmap destinations) {
    return all.values().stream()
        .filter(it -> it.heard() >= time && RoaringBitmap.intersects(it.destinations, destinations))
        .toList();
  }

  /** Whether {@link #since} gives all that there were. */
  public boolean areKeptSince(long time, RoaringBitmap destinations) {
    return destinations.stream().allMatch(dst -> forgotten[dst] < time);
  }

  /** The same for as long as these destinations' hazards are. */
  public long version(RoaringBitmap destinations) {
    return destinations.stream().mapToLong(dst -> versions[dst]).sum();
  }

  void count(List<Move> moves) {
    for (Move move : moves) {
      for (int dst : racks.destinations(move.pairs())) {
        long sources = move.pairs().rangeCardinality(racks.pair(0, dst), racks.pair(0, dst + 1));
        losing[dst] += move.arrives() ? sources : -sources;
      }
    }
  }

  /** Once the changes have been written, and their moves counted. */
  void take(
      List<SwitchChange> changes,
      Map<Integer, Map<SwitchTables, Reach.Touched>> touched,
      long time,
      long heard) {
    for (SwitchChange change : changes) {
      SwitchTables at = fabric.named(change.device());
      Tuple.Key key = change.entry().tuple().key();
      if (standing.containsKey(key)) {
        List.copyOf(standing.get(key)).forEach(hazard -> lift(hazard, at, time));
      }
    }
    Set<SwitchTables> rewired = new LinkedHashSet<>();
    ListMultimap<SwitchTables, SwitchChange> wiring = LinkedListMultimap.create(1);
    for (SwitchChange change : changes) {
      SwitchTables at = fabric.named(change.device());
      if (ofWiring.containsKey(at)) {
        rewired.add(at);
      }
      if (fabric.place(change.entry().tuple()).dst() != null) {
        takeEntry(change, heard);
      } else {
        wiring.put(at, change);
        fabric.alsoTouchedBy(change.entry().tuple()).forEach(it -> wiring.put(it, change));
      }
    }
    wiring.keySet().stream().filter(ofWiring::containsKey).forEach(rewired::add);
    wiring.asMap().forEach((at, own) -> takeHidden(at, own, heard));
    touched.forEach(
        (dst, some) ->
            some.forEach(
                (at, was) -> {
                  if (ofWiring.containsKey(at)) {
                    rewired.add(at);
                  }
                  noteFormerWay(at, dst, was.before());
                  if (losing[dst] > 0 && at.deadBy.isEmpty() && isWorse(at, dst, was)) {
                    add(was.by(), at, dst, heard);
                  }
                }));
    for (SwitchTables at : rewired) {
      Rewiring now = new Rewiring(fabric, at);
      ofWiring.get(at).removeIf(hazard -> isRerouted(hazard, at, now, time));
    }
    if (size > MOST_SPOTS) {
      forget(hazard -> size > MOST_SPOTS / 2 && hazard.to() != Hazard.OPEN);
      forget(_ -> size > MOST_SPOTS * 3 / 4);
    }
  }

  private void noteFormerWay(SwitchTables at, int dst, Way before) {
    if (!at.ends.isEmpty()) {
      return;
    }
    if (fabric.way(at, dst).next.length > 0) {
      at.formerWays.remove(dst);
    } else if (before.next.length > 0) {
      at.formerWays.put(dst, before);
    }
  }

  /** A change of wiring alters no way that ends before it. */
  private void takeHidden(SwitchTables at, Collection<SwitchChange> changes, long heard) {
    Rewiring now = new Rewiring(fabric, at);
    for (int dst = 0; dst < losing.length && at.carriesPackets() && at.deadBy.isEmpty(); dst++) {
      if (losing[dst] > 0 && now.hidesWayTo(dst)) {
        for (SwitchChange change : changes) {
          if (now.mayLose(change, dst)) {
            add(change, at, dst, heard);
          }
        }
      }
    }
  }

  /** An entry that alters no way may be a second cause of its switch's drop. */
  private void takeEntry(SwitchChange change, long heard) {
    SwitchTables at = fabric.named(change.device());
    Placed entry = fabric.place(change.entry().tuple());
    boolean isRoute = entry.key().relation().equals(Relations.ROUTE);
    IntPredicate endangers =
        dst -> {
          boolean matters =
              losing[dst] > 0
                  || fabric.runs.rewrittenTo(dst).stream().anyMatch(it -> losing[it] > 0);
          Way way = matters && at.deadBy.isEmpty() ? fabric.way(at, dst) : null;
          // A standing filter of some ports would make a hazard of every reroute.
          return way != null
              && (!way.turns.isEmpty()
                  || !way.bySender.isEmpty()
                  || way.endings.stream().anyMatch(it -> !isRoute || !it.drop().shutsAService()));
        };
    for (int dst : entry.ends()) {
      if (endangers.test(dst)) {
        add(change, at, dst, heard);
      }
    }
    // A wide entry is taken to endanger all of its destinations, or none.
    IntStream.range(entry.from(), entry.to())
        .filter(endangers)
        .boxed()
        .filter(dst -> !at.ends.contains(dst))
        .findFirst()
        .or(
            () ->
                at.ends.stream().filter(it -> entry.isAround(it) && endangers.test(it)).findFirst())
        .ifPresent(
            dst -> {
              add(change, at, dst, heard).destinations.add((long) entry.from(), entry.to());
              for (int other = entry.from(); other < entry.to(); other++) {
                versions[other]++;
              }
            });
  }

  private boolean isWorse(SwitchTables at, int dst, Reach.Touched was) {
    Way before = was.before();
    Way after = fabric.way(at, dst);
    if (!before.endings.containsAll(after.endings)) {
      // A filter that drops packets has been taken as an entry.
      return !was.by().entry().tuple().relation().equals(Relations.ACL);
    } else if (Arrays.stream(after.next).allMatch(before::sendsTo)) {
      return false;
    } else if (before.next.length == 0 && addsAPin(was.by())) {
      // Where it leads may not show until the routes beyond it have returned.
      return true;
    }
    Set<Drop> drops = dropsFrom(IntStream.of(at.number), dst);
    before.endings.forEach(ending -> drops.remove(ending.drop()));
    return !drops.isEmpty() && !dropsFrom(Arrays.stream(before.next), dst).containsAll(drops);
  }

  private static boolean addsAPin(SwitchChange change) {
    Tuple entry = change.entry().tuple();
    return change.adds()
        && entry.relation().equals(Relations.ROUTE)
        && !String.valueOf(entry.find("table")).equals("main");
  }

  private Set<Drop> dropsFrom(IntStream switches, int dst) {
    Walks.Toward now = walks.now(dst);
    return switches
        .mapToObj(number -> now.from(fabric.switches().get(number)))
        .flatMap(Set::stream)
        .map(reached -> reached.ending().drop())
        .collect(Collectors.toCollection(HashSet::new));
  }

  private Hazard add(SwitchChange by, SwitchTables at, int dst, long heard) {
    Hazard hazard = all.get(Wave.of(by));
    if (hazard == null) {
      hazard = new Hazard(racks, Wave.of(by), fabric.place(by.entry().tuple()));
      all.put(hazard.wave, hazard);
      size += SPOTS_IN_ITSELF;
    }
    if (hazard.spots().isEmpty() || hazard.to() != Hazard.OPEN) {
      standing.put(hazard.entry.key(), hazard);
    }
    boolean inTransit =
        at.ends.isEmpty()
            || (!at.ends.contains(dst)
                && Arrays.stream(at.senders)
                    .anyMatch(it -> fabric.way(fabric.switches().get(it), dst).sendsTo(at.number)));
    if (hazard.add(by, at, inTransit, heard)) {
      size++;
      if (hazard.entry.dst() == null) {
        ofWiring.put(at, hazard);
      }
    }
    for (int each : Iterables.concat(List.of(dst), fabric.runs.rewrittenTo(dst))) {
      hazard.destinations.add(each);
      versions[each]++;
      if (hazard.entry.dst() == null) {
        hazard.destinationsAt.computeIfAbsent(at, _ -> new RoaringBitmap()).add(each);
      }
    }
    return hazard;
  }

  private void lift(Hazard hazard, SwitchTables at, long time) {
    if (hazard.lift(at, time) && hazard.to() != Hazard.OPEN) {
      standing.remove(hazard.entry.key(), hazard);
      hazard.destinations.forEach((int dst) -> versions[dst]++);
    }
  }

  /** The destinations that are rerouted within a transient's time were never in danger. */
  private boolean isRerouted(Hazard hazard, SwitchTables at, Rewiring now, long time) {
    SwitchChange by =
        hazard.spots().stream().filter(it -> it.at.equals(at)).findFirst().orElseThrow().by();
    RoaringBitmap own = requireNonNull(hazard.destinationsAt.get(at));
    IntPredicate isSafe = dst -> hazard.heard() < time && !now.mayLose(by, dst);
    if (time - by.time() < Durations.TRANSIENT) {
      for (int dst : own.stream().filter(isSafe).toArray()) {
        own.remove(dst);
        versions[dst]++;
      }
    }
    boolean isOver = own.stream().allMatch(isSafe);
    if (isOver) {
      lift(hazard, at, time);
    }
    return isOver;
  }

  /** One that still stands is kept for as long as any of its destinations loses packets. */
  void forgetBefore(long time) {
    forget(
        hazard ->
            hazard.heard() < time && hazard.destinations.stream().allMatch(it -> losing[it] == 0));
  }

  private void forget(Predicate<Hazard> which) {
    for (Hazard hazard : new ArrayList<>(all.values())) {
      if (which.test(hazard)) {
        all.remove(hazard.wave);
        standing.remove(hazard.entry.key(), hazard);
        hazard.spots().forEach(spot -> ofWiring.remove(spot.at, hazard));
        size -= SPOTS_IN_ITSELF + hazard.spots().size();
        hazard.destinations.forEach(
            (int dst) -> forgotten[dst] = Math.max(forgotten[dst], hazard.heard()));
      }
    }
  }
}
