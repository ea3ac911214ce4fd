package io.fabricwise.simulator.generator;

import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Span;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * A moment at which an incident is asked about.
 *
 * @param since where the question's window begins; empty for the default
 * @param label what happens then
 */
record Moment(double seconds, OptionalDouble since, String label) {
  /** How near "just before" and "just after" are. Changes are at whole milliseconds. */
  private static final double JUST_SECONDS = 0.0005;

  /** A window must be longer than its end can be pulled back. */
  private static final double SHORTEST_WINDOW_SECONDS = 4;

  /**
   * In order of time. Most are on either side of a step of the fault or its repair, or of an edge
   * of the loss. The last is the end of the run, with a window that holds all of it.
   */
  static List<Moment> draw(Generated incident, int count) {
    var random = new SplittableRandom(incident.seed() * 31 + 1);
    var plot = incident.scenario().incidents().getFirst();
    Span whole = incident.question().about();
    Map<Double, String> fault = new TreeMap<>();
    Map<Double, String> decoys = new TreeMap<>();
    ControlRun run = incident.oracle().reruns().actual();
    plot.changes().forEach(change -> addSteps(fault, change, run));
    plot.decoys().forEach(change -> addSteps(decoys, change, run));
    for (Leak leak : incident.oracle().timeline().leaks()) {
      fault.putIfAbsent(leak.span().from(), leak.site() + " begins");
      fault.putIfAbsent(leak.span().to(), leak.site() + " ends");
    }
    Map<Double, String> chosen = new TreeMap<>(Map.of(whole.to(), "the end"));
    choose(chosen, around(fault, JUST_SECONDS), count * 3 / 4, whole, random);
    choose(chosen, around(decoys, JUST_SECONDS), chosen.size() + count / 10, whole, random);
    while (chosen.size() < count) {
      double seconds = random.nextDouble(0.01, random.nextBoolean() ? 3 : whole.to());
      int before = chosen.size();
      choose(chosen, around(fault, seconds), before + 1, whole, random);
      if (chosen.size() == before) {
        chosen.put(micros(random.nextDouble(0.01, whole.to())), "at random");
      }
    }
    List<Moment> moments = new ArrayList<>();
    chosen.forEach((at, label) -> moments.add(new Moment(at, since(at, whole, random), label)));
    return moments;
  }

  private static void addSteps(Map<Double, String> steps, Change change, ControlRun run) {
    addStep(steps, change.at(), change.id(), run);
    addStep(steps, change.until(), "the undoing of " + change.id(), run);
  }

  private static void addStep(Map<Double, String> steps, double at, String name, ControlRun run) {
    steps.putIfAbsent(at, name + " is made");
    run.applied(at)
        .ifPresent(
            span -> {
              steps.putIfAbsent(span.from(), name + " reaches its first switch");
              steps.putIfAbsent(span.to(), name + " reaches its last switch");
            });
    run.heard(at).ifPresent(heard -> steps.putIfAbsent(heard, name + " reaches an app"));
  }

  private static Map<Double, String> around(Map<Double, String> steps, double seconds) {
    Map<Double, String> moments = new TreeMap<>();
    String distance = seconds == JUST_SECONDS ? "just" : Draft.text(seconds) + " s";
    steps.forEach(
        (at, step) -> {
          moments.put(micros(at - seconds), distance + " before " + step);
          moments.put(micros(at + seconds), distance + " after " + step);
        });
    return moments;
  }

  private static void choose(
      Map<Double, String> chosen,
      Map<Double, String> among,
      int total,
      Span whole,
      RandomGenerator random) {
    List<Map.Entry<Double, String>> shuffled = new ArrayList<>(among.entrySet());
    Collections.shuffle(shuffled, random);
    for (var moment : shuffled) {
      if (chosen.size() < total && 0 < moment.getKey() && moment.getKey() < whole.to()) {
        chosen.putIfAbsent(moment.getKey(), moment.getValue());
      }
    }
  }

  private static OptionalDouble since(double at, Span whole, RandomGenerator random) {
    int sort = at == whole.to() ? 0 : random.nextInt(4);
    if (sort == 1 && at > SHORTEST_WINDOW_SECONDS) {
      return OptionalDouble.of(micros(random.nextDouble(at - SHORTEST_WINDOW_SECONDS)));
    }
    return sort == 2 ? OptionalDouble.empty() : OptionalDouble.of(whole.from());
  }

  private static double micros(double seconds) {
    return Math.rint(seconds * 1e6) / 1e6;
  }

  /** The default window does not stretch, so a moment to be compared must state its own. */
  Moment stretched(double factor, Span whole) {
    return new Moment(
        micros(seconds * factor), OptionalDouble.of(since.orElse(whole.from()) * factor), label);
  }
}
