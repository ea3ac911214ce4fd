package io.fabricwise.diagnosis.incidents;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.fabricwise.diagnosis.fabric.Hazard;
import io.fabricwise.diagnosis.fabric.Sweep;
import io.fabricwise.diagnosis.fabric.Wave;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.SwitchChange;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.History;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the pairs of a suspect for which one search for causes will do. Not thread-safe.
 *
 * <p>Before a pair came to a drop its packets arrived, or met another suspect's. So if every {@link
 * Hazard} on its way since then has the origin of those suspects, nothing else in the tables can
 * keep them from arriving. A <em>class</em> is such pairs that met the same suspects, and left at
 * the same time or not at all.
 *
 * <p>What the tables cannot show is a further line that would keep a changed entry as it is. For a
 * class that has left, its leaving rules that out. For any other, the replay that found its causes
 * must {@linkplain Replays take back} each of those entries.
 */
final class Classes {
  /** So many origins are read before the time is looked at again. */
  private static final int SPOTS_AT_ONCE = 8192;

  /** A class. */
  static final class Alike {
    final RoaringBitmap pairs;
    private final Set<Object> origins;

    /** What its suspect's own origin has changed, and has to be taken back. */
    final Map<Hazard, List<Hazard.Spot>> changed;

    /** False if the ration ran out before all origins were read, so that it may be too wide. */
    final boolean isSure;

    private Alike(
        RoaringBitmap pairs,
        Set<Object> origins,
        Map<Hazard, List<Hazard.Spot>> changed,
        boolean isSure) {
      this.isSure = isSure;
      this.pairs = pairs;
      this.origins = origins;
      this.changed = changed;
    }

    /**
     * Whether one pair's causes are among what all have met. An older line, such as a pin, may be
     * that pair's alone. A bug may show only when another change sets it off.
     */
    boolean mayAllHave(List<RootCause> causes) {
      return !causes.isEmpty()
          && causes.stream()
              .allMatch(
                  it ->
                      it instanceof RootCause.Controller
                          || origins.contains(ChangeOrigins.nameOf(it)));
    }
  }

  /** A hazard's changes by their origin. */
  private static final class Sorted {
    final ListMultimap<Object, Hazard.Spot> byOrigin = ArrayListMultimap.create(1, 1);
    final List<Hazard.Spot> unknown = new ArrayList<>(0);
    int taken;
  }

  private final Sweep sweep;
  private final Map<Hazard, Sorted> sorted = new WeakHashMap<>();
  private final Map<Suspect, Object> origins = new WeakHashMap<>();

  Classes(Sweep sweep) {
    this.sweep = sweep;
  }

  /** For one request. */
  final class Finder {
    private final History history;
    private final long until;
    private final BooleanSupplier timeIsUp;

    final Ration ration;

    /** How often an origin could not be read that may be readable later. */
    int unread;

    Finder(History history, long until, Ration ration, BooleanSupplier timeIsUp) {
      this.ration = ration;
      this.history = history;
      this.until = until;
      this.timeIsUp = timeIsUp;
    }

    /**
     * The class among some pairs of a suspect, if it has one.
     *
     * @param others the further suspects that all of them met
     */
    Optional<Alike> among(Suspect.Stay stay, Suspect suspect, List<Suspect> others) {
      RoaringBitmap destinations = sweep.racks().destinations(stay.pairs());
      Set<Object> known = new HashSet<>();
      long since = suspect.from();
      for (Suspect each : Lists.asList(suspect, others.toArray(Suspect[]::new))) {
        Object origin = originOf(each).orElse(null);
        if (origin == null) {
          return Optional.empty();
        }
        known.add(origin);
        since = Math.min(since, each.from());
      }
      if (!sweep.hazards().areKeptSince(since, destinations)) {
        return Optional.empty();
      }
      RoaringBitmap pairs = stay.pairs().clone();
      Map<Hazard, List<Hazard.Spot>> changed = new LinkedHashMap<>();
      boolean isSure = true;
      long arrived = suspect.lastArrival(pairs, until);
      for (Hazard hazard : sweep.hazards().since(since, destinations)) {
        if (!mayMatter(hazard, stay, arrived)) {
          continue;
        }
        Sorted own = sort(hazard);
        isSure &= own.taken == hazard.spots().size();
        pairs.andNot(hazard.pairsAt(own.unknown));
        Multimaps.asMap(own.byOrigin)
            .forEach(
                (origin, spots) -> {
                  if (!known.contains(origin)) {
                    pairs.andNot(hazard.pairsAt(spots));
                  } else if (stay.lastLeft() == Suspect.OPEN
                      && origin.equals(origins.get(suspect))) {
                    changed.put(hazard, spots);
                  }
                });
      }
      return Optional.of(new Alike(pairs, known, changed, isSure));
    }

    /** Causes are those of a loss's last moment, which no transient is among. */
    private boolean mayMatter(Hazard hazard, Suspect.Stay stay, long arrived) {
      boolean passed = hazard.from() > arrived && hazard.to() - hazard.from() < Durations.TRANSIENT;
      return hazard.from() <= Math.min(until, stay.lastLeft())
          && hazard.to() >= Math.min(until, stay.firstLeft() - Wave.LENGTH)
          && !(passed && hazard.to() <= until);
    }

    private Optional<Object> originOf(Suspect suspect) {
      SwitchChange by = suspect.by;
      if (by != null && !origins.containsKey(suspect)) {
        nameOf(ChangeOrigins.of(history, List.of(by)).getFirst())
            .ifPresent(origin -> origins.put(suspect, origin));
      }
      return Optional.ofNullable(origins.get(suspect));
    }

    private Sorted sort(Hazard hazard) {
      Sorted own = sorted.computeIfAbsent(hazard, _ -> new Sorted());
      List<Hazard.Spot> spots = hazard.spots();
      List<Hazard.Spot> again = List.copyOf(own.unknown);
      List<Ancestry.Link> found = originsOf(again);
      own.unknown.clear();
      put(again, found, own);
      while (own.taken < spots.size()) {
        if (timeIsUp.getAsBoolean()) {
          throw new Inquiry.TimeIsUp();
        }
        List<Hazard.Spot> some =
            spots.subList(own.taken, Math.min(spots.size(), own.taken + SPOTS_AT_ONCE));
        if (!ration.take(some.size())) {
          break;
        }
        put(some, originsOf(some), own);
        own.taken += some.size();
      }
      return own;
    }

    private List<Ancestry.Link> originsOf(List<Hazard.Spot> spots) {
      return ChangeOrigins.of(history, Lists.transform(spots, Hazard.Spot::by));
    }

    private void put(List<Hazard.Spot> spots, List<Ancestry.Link> found, Sorted into) {
      for (int i = 0; i < spots.size(); i++) {
        nameOf(found.get(i)).map(into.byOrigin::get).orElse(into.unknown).add(spots.get(i));
      }
    }

    private Optional<Object> nameOf(Ancestry.Link link) {
      return switch (link) {
        case Ancestry.Link.To(StateRecord origin) -> Optional.of(ChangeOrigins.nameOf(origin));
        case Ancestry.Link.Broken(Missing missing) -> {
          unread += Judged.PASSING.contains(missing.reason()) ? 1 : 0;
          yield Optional.empty();
        }
      };
    }
  }
}
