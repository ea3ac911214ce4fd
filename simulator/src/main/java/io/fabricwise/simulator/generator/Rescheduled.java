package io.fabricwise.simulator.generator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.fabricwise.model.Tuple;
import io.fabricwise.simulator.generator.ControlRun.State;
import io.fabricwise.simulator.generator.PlainNetwork.Arrival;
import io.fabricwise.simulator.generator.PlainNetwork.Tables;
import io.fabricwise.simulator.generator.PlainNetwork.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts a rerun on the real run's timetable. Changes queue behind each other, so an undo also moves
 * the effects of others, by minutes on a slow network. That says nothing about causes.
 */
final class Rescheduled {

  /** When a rerun's writes come. */
  enum Pace {
    /** One that was really made comes when it did. Any other keeps its place in its step. */
    REAL,
    /** Each comes when the rerun made it. */
    OWN,
    /** As the first, but any other comes as soon as its step is heard of. */
    EARLY,
    /**
     * As the first, but any other comes once its step, and all before that, had really done their
     * work.
     */
    LATE
  }

  private record Place(String device, Tuple.@Nullable Key entry) {
    static Place of(Write write) {
      return new Place(write.arrival().device(), write.arrival().entry());
    }
  }

  private final ControlRun rerun;
  private final Reruns reruns;
  private final ControlRun actual;

  /** In the order in which each entry gets them. */
  private final List<Write> writes;

  /** For each step, how much later than in the rerun its writes really came, by their time. */
  private final Map<Double, NavigableMap<Double, Double>> lags = new HashMap<>();

  private Rescheduled(ControlRun rerun, Reruns reruns) {
    this.rerun = rerun;
    this.reruns = reruns;
    actual = reruns.actual();
    writes = new ArrayList<>(rerun.laterWrites());
    for (Write write : writes) {
      really(write)
          .ifPresent(
              at ->
                  lags.computeIfAbsent(write.arrival().origin(), _ -> new TreeMap<>())
                      .merge(write.seconds(), at - write.seconds(), Math::max));
    }
  }

  /**
   * @param prompt gives the same rerun on a network without delays
   */
  static ControlRun of(ControlRun rerun, Reruns reruns, Supplier<ControlRun> prompt, Pace pace) {
    if (pace == Pace.OWN) {
      return rerun;
    }
    var rescheduled = new Rescheduled(rerun, reruns);
    rescheduled.restoreCancelled(prompt);
    rescheduled.restoreOvertaken(prompt);
    return rerun.withStates(rescheduled.play(pace));
  }

  /**
   * A change and its repair may cancel each other on the way, or not, by what they wait behind. So
   * the real writes that the rerun lacks for that reason alone are put back.
   */
  private void restoreCancelled(Supplier<ControlRun> prompt) {
    Set<Double> steps = new HashSet<>();
    rerun.changes().stream()
        .filter(change -> change.until() < actual.settled(change.at()))
        .forEach(change -> Collections.addAll(steps, change.at(), change.until()));
    Set<Place> overlapped = new HashSet<>();
    for (Write real : actual.laterWrites()) {
      Arrival arrival = real.arrival();
      boolean repairs = overlapped.remove(Place.of(real));
      if (!steps.contains(arrival.origin()) || rerun.when(arrival).isPresent()) {
        continue;
      }
      if (prompt.get().when(arrival).isPresent()) {
        insert(real);
        // Another fault may have kept the real run from taking it back.
        prompt.get().laterWrites().stream()
            .filter(
                later ->
                    steps.contains(later.arrival().origin())
                        && later.arrival().origin() > arrival.origin())
            .filter(later -> Place.of(later).equals(Place.of(real)))
            .filter(
                later ->
                    rerun.when(later.arrival()).or(() -> actual.when(later.arrival())).isEmpty())
            .forEach(
                later ->
                    insert(
                        new Write(
                            later.arrival(),
                            Math.nextUp(Math.max(real.seconds(), later.seconds())),
                            later.tuple(),
                            later.isOn())));
      } else if (repairs) {
        insert(real);
      } else if (isForestalled(real, prompt.get())) {
        // The next real write to the entry is its repair.
        overlapped.add(Place.of(real));
        insert(real);
      }
    }
  }

  /**
   * So may two different changes. An entry that the rerun never writes gets its real writes back,
   * if the rerun makes just those without delays.
   */
  private void restoreOvertaken(Supplier<ControlRun> prompt) {
    Set<Double> steps = new HashSet<>();
    rerun.changes().forEach(change -> Collections.addAll(steps, change.at(), change.until()));
    ListMultimap<Place, Write> unwritten =
        LinkedListMultimap.create(Multimaps.index(actual.laterWrites(), Place::of));
    writes.forEach(write -> unwritten.removeAll(Place.of(write)));
    for (Place place : unwritten.keySet()) {
      List<Arrival> real = Lists.transform(unwritten.get(place), Write::arrival);
      if (real.size() > 1
          && real.stream().map(Arrival::origin).allMatch(steps::contains)
          && prompt.get().laterWrites().stream()
              .filter(write -> Place.of(write).equals(place))
              .map(Write::arrival)
              .toList()
              .equals(real)) {
        unwritten.get(place).forEach(this::insert);
      }
    }
  }

  /** Whether, without delays, an earlier step has made the same write, and the rerun lacks both. */
  private boolean isForestalled(Write real, ControlRun prompt) {
    return prompt.laterWrites().stream()
        .filter(other -> precedes(other, real))
        .reduce((_, later) -> later)
        .filter(other -> rerun.when(other.arrival()).isEmpty())
        .filter(other -> Objects.equals(other.tuple(), real.tuple()) && other.isOn() == real.isOn())
        .isPresent();
  }

  private void insert(Write write) {
    int after = writes.size();
    while (after > 0 && !precedes(writes.get(after - 1), write)) {
      after--;
    }
    writes.add(after, write);
  }

  private static boolean precedes(Write one, Write other) {
    return Place.of(one).equals(Place.of(other))
        && one.arrival().origin() <= other.arrival().origin();
  }

  /** A port follows its link at once, which says nothing of the rest of that step. */
  private Optional<Double> really(Write write) {
    return actual.when(write.arrival()).filter(_ -> write.seconds() > write.arrival().origin());
  }

  /** For a write that the real run never made. */
  private double guess(Write write, Pace pace) {
    double origin = write.arrival().origin();
    if (write.seconds() <= origin) {
      return write.seconds();
    }
    // A later step may have cancelled it, so the real run had it on its way until then.
    Optional<Double> due = reruns.endingAt(origin).when(write.arrival());
    double inStep = due.orElseGet(() -> write.seconds() + lag(write));
    return switch (pace) {
      case REAL, OWN -> inStep;
      case EARLY -> Math.min(inStep, actual.heard(origin).orElse(origin));
      case LATE -> Math.max(inStep, Math.nextUp(actual.allSettled(origin)));
    };
  }

  private double lag(Write write) {
    double origin = write.arrival().origin();
    NavigableMap<Double, Double> step = lags.get(origin);
    if (step != null) {
      return Optional.ofNullable(step.floorEntry(write.seconds()))
          .orElse(step.firstEntry())
          .getValue();
    }
    return actual
        .heard(origin)
        .flatMap(real -> rerun.heard(origin).map(at -> real - at))
        .orElse(0.0);
  }

  private NavigableMap<Double, State> play(Pace pace) {
    NavigableMap<Double, List<Integer>> timetable = new TreeMap<>();
    for (int i = 0; i < writes.size(); i++) {
      Write write = writes.get(i);
      timetable
          .computeIfAbsent(
              really(write).orElseGet(() -> guess(write, pace)), _ -> new ArrayList<>())
          .add(i);
    }
    NavigableMap<Double, State> states = new TreeMap<>();
    states.put(rerun.states().firstKey(), rerun.states().firstEntry().getValue());
    Map<String, Tables> switches = new HashMap<>(states.firstEntry().getValue().walk().switches());
    Map<Place, Integer> newest = new HashMap<>();
    var refusals = new RepeatedRefusals(actual, rerun);
    timetable.forEach(
        (at, due) -> {
          List<Write> made = new ArrayList<>();
          for (int index : due) {
            Write write = writes.get(index);
            // An entry never goes back to a version that has been replaced.
            if (newest.merge(Place.of(write), index, Math::max) == index) {
              String device = write.arrival().device();
              for (Write each : refusals.inPlaceOf(write, requireNonNull(switches.get(device)))) {
                switches.compute(device, (_, tables) -> requireNonNull(tables).after(each));
                made.add(each);
              }
            }
          }
          if (!made.isEmpty()) {
            states.put(at, new State(new Walk(Map.copyOf(switches)), made));
          }
        });
    return states;
  }
}
