package io.fabricwise.simulator.control.engines;

import io.fabricwise.rules.lang.Rule;
import io.fabricwise.simulator.scenario.Seconds;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/**
 * When each app's process acts on the firings of an engine that runs them all. The engine works a
 * change out at once, so no app sees half of it, and a planned change loses no packet. A firing
 * then waits for its app's delay, for that app's earlier firings, and for the other apps to record
 * what its rule reads. Not thread-safe.
 */
final class AppTiming {
  /** Stands for the writers of base tuples, which no app is. */
  private static final String BASE = "";

  private final ToDoubleFunction<String> drawDelay;
  private final Map<String, Double> delays = new HashMap<>();

  /** By app and rule, the relations that any version of the rule reads. */
  private final Map<String, Map<String, Set<String>>> reads = new HashMap<>();

  /** By relation and app, when its last change is recorded. */
  private final Map<String, Map<String, Double>> written = new HashMap<>();

  private final Map<String, Double> busyUntil = new HashMap<>();

  private final Map<String, Double> deployedAt = new HashMap<>();

  AppTiming(ToDoubleFunction<String> drawDelay) {
    this.drawDelay = drawDelay;
  }

  void deployed(String app, List<Rule> rules, double now) {
    deployedAt.put(app, now);
    Map<String, Set<String>> byRule = reads.computeIfAbsent(app, _ -> new HashMap<>());
    for (Rule rule : rules) {
      rule.reads().stream()
          .filter(read -> !isOwn(read.atom().relation()))
          .forEach(
              read ->
                  byRule
                      .computeIfAbsent(rule.name(), _ -> new HashSet<>())
                      .add(read.atom().relation()));
    }
  }

  /** Every app holds its statements in these relations, each on its own device. */
  private static boolean isOwn(String relation) {
    return relation.endsWith("_intent") || relation.endsWith("_saved");
  }

  double delay(String app) {
    return delays.computeIfAbsent(app, drawDelay::applyAsDouble);
  }

  /** When the app has acted on all its firings so far. */
  double busyUntil(String app) {
    return busyUntil.getOrDefault(app, Seconds.INITIAL);
  }

  void fed(String relation, double now) {
    written.computeIfAbsent(relation, _ -> new HashMap<>()).put(BASE, now);
  }

  /** When the app has acted on all its inputs so far, also on those that lead to nothing. */
  double settledAt(String app) {
    double lastInput =
        reads.getOrDefault(app, Map.of()).values().stream()
            .flatMap(Set::stream)
            .mapToDouble(relation -> writtenByOthers(relation, app))
            .reduce(deployedAt.getOrDefault(app, Seconds.INITIAL), Math::max);
    return Math.max(lastInput + delay(app), busyUntil(app));
  }

  /** Gives a firing its second. */
  double fire(String app, String rule, List<Cause> causes, double now) {
    double delay = delay(app);
    double seconds = Math.max(now + delay, busyUntil(app));
    for (String relation : reads.getOrDefault(app, Map.of()).getOrDefault(rule, Set.of())) {
      seconds = Math.max(seconds, writtenByOthers(relation, app) + delay);
    }
    for (Cause cause : causes) {
      if (cause instanceof Cause.Planned planned && !planned.app.equals(app)) {
        seconds = Math.max(seconds, planned.seconds + delay);
      }
    }
    busyUntil.put(app, seconds);
    return seconds;
  }

  /** The same for a firing whose head is recorded, which keeps its place in its relation. */
  double record(String app, String rule, String relation, List<Cause> causes, double now) {
    double seconds = fire(app, rule, causes, now);
    if (!isOwn(relation)) {
      seconds = Math.max(seconds, writtenByOthers(relation, app));
      busyUntil.put(app, seconds);
      written.computeIfAbsent(relation, _ -> new HashMap<>()).put(app, seconds);
    }
    return seconds;
  }

  private double writtenByOthers(String relation, String app) {
    double last = Seconds.INITIAL;
    for (var writer : written.getOrDefault(relation, Map.of()).entrySet()) {
      if (!writer.getKey().equals(app)) {
        last = Math.max(last, writer.getValue());
      }
    }
    return last;
  }
}
