package io.fabricwise.simulator.generator;

import static java.util.Objects.requireNonNull;

import io.fabricwise.simulator.control.Controllers;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.FabricSpec;
import io.fabricwise.simulator.scenario.Incident;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Seconds;
import io.fabricwise.simulator.scenario.Span;
import io.fabricwise.simulator.scenario.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A scenario's network after each of its changes, and as it would be with some of them undone.
 *
 * <p>Each state is taken at its end, when routing has converged, so transients do not appear. Where
 * the next change comes too soon for that, the run is made with instant convergence.
 */
final class Reruns {
  /** Leaving out a change, or only the removal of its line at {@code until}. */
  record Undo(Change change, boolean ofRemoval) {
    /** When what is undone happened. */
    double at() {
      return ofRemoval ? change.until() : change.at();
    }
  }

  private record Rerun(Set<Undo> undone, double seconds) {}

  private final Scenario scenario;
  private final Fabric fabric;
  private final Controllers controllers;
  private final NavigableMap<Double, Walk> states = new TreeMap<>();
  private final Map<Double, Double> ends = new HashMap<>();
  private final Map<Rerun, Walk> reruns = new HashMap<>();

  Reruns(Scenario scenario) {
    this.scenario = scenario;
    this.fabric = Fabric.of(scenario.fabric());
    var instant = new PlainNetwork(fabric);
    var real = new PlainNetwork(fabric);
    controllers = load(scenario.changes(), Set.of(), instant, false);
    Controllers slow = load(scenario.changes(), Set.of(), real, true);
    for (double now = Seconds.INITIAL; now < Seconds.NEVER; now = after(now)) {
      controllers.advanceTo(now);
      double end = Math.nextDown(after(now));
      slow.advanceTo(end);
      ends.put(now, end);
      states.put(now, new Walk(hasConverged(end) ? real : instant));
    }
  }

  Scenario scenario() {
    return scenario;
  }

  Fabric fabric() {
    return fabric;
  }

  /** By the second at which each begins. */
  NavigableMap<Double, Walk> states() {
    return states;
  }

  /** How long each state lasts, of those that begin before a window ends, up to that end. */
  List<Span> spans(Span window) {
    return states.headMap(window.to()).keySet().stream()
        .map(
            from ->
                new Span(from, Math.min(window.to(), Math.nextUp(requireNonNull(ends.get(from))))))
        .toList();
  }

  /** The state that begins at a second, had some changes not been made. */
  Walk without(Set<Undo> undone, double seconds) {
    return reruns.computeIfAbsent(new Rerun(undone, seconds), this::run);
  }

  private Walk run(Rerun rerun) {
    List<Change> changes = new ArrayList<>(scenario.changes());
    Set<String> omitted = new TreeSet<>();
    for (Undo undo : rerun.undone()) {
      Change change = undo.change();
      if (undo.ofRemoval()) {
        changes.set(
            changes.indexOf(change),
            new Change(change.id(), change.at(), Seconds.NEVER, change.action()));
      } else {
        omitted.add(change.id());
      }
    }
    var network = new PlainNetwork(fabric);
    double end = requireNonNull(ends.get(rerun.seconds()));
    load(changes, omitted, network, hasConverged(end)).advanceTo(end);
    return new Walk(network);
  }

  private double after(double now) {
    return scenario.changes().stream()
        .flatMap(change -> Stream.of(change.at(), change.until()))
        .filter(time -> time > now)
        .reduce(controllers.nextStepSeconds(), Math::min);
  }

  boolean hasConverged(double seconds) {
    double since = seconds - scenario.fabric().convergeMillis() / 1000;
    return failures().noneMatch(failure -> since < failure.at() && failure.at() <= seconds);
  }

  /**
   * Whether a failure began or caused a spell that was over before routing had to have avoided it.
   */
  boolean isWithinConvergence(Span spell, List<String> causes) {
    return failures()
        .filter(failure -> failure.at() <= spell.from())
        .filter(failure -> failure.at() == spell.from() || causes.contains(failure.id()))
        .anyMatch(
            failure -> (spell.to() - failure.at()) * 1000 < scenario.fabric().convergeMillis());
  }

  private Stream<Change> failures() {
    return scenario.changes().stream()
        .filter(
            c -> c.action() instanceof Change.LinkDown || c.action() instanceof Change.SwitchDown);
  }

  private Controllers load(
      List<Change> changes, Set<String> omitted, PlainNetwork network, boolean converges) {
    double millis = converges ? scenario.fabric().convergeMillis() : 0;
    var loaded = new Controllers(bare(scenario, changes, millis), fabric, network, omitted);
    loaded.load();
    return loaded;
  }

  /** The same network without its padding, which no packet meets. */
  private static Scenario bare(Scenario s, List<Change> changes, double convergeMillis) {
    FabricSpec f = s.fabric();
    return new Scenario(
        s.name(),
        s.seed(),
        s.durationSeconds(),
        s.historySeconds(),
        s.retentionSeconds(),
        s.recorders(),
        new FabricSpec(
            f.podGroups(),
            f.spinesPerPlane(),
            f.zones(),
            f.coresPerPlane(),
            f.missingLinks(),
            convergeMillis,
            f.totals()),
        new Tables(s.tables().perPod(), Tables.PerTier.ZERO, Tables.PerTier.ZERO, 0),
        s.changeRate(),
        s.traffic(),
        s.clocks(),
        List.of(new Incident("all", changes, List.of(), List.of())),
        s.extraIncidents(),
        s.recorderFaults(),
        s.questionLoad(),
        s.mustHold());
  }

  Controllers controllers() {
    return controllers;
  }
}
