package io.fabricwise.simulator.generator;

import io.fabricwise.simulator.control.Controllers;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Incident;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Seconds;
import io.fabricwise.simulator.scenario.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** A scenario as it was played, and as it would have been with some changes undone. */
final class Reruns {
  private final Scenario scenario;
  private final Fabric fabric;
  private final Controllers controllers;
  private final ControlRun actual;
  private final Map<Set<Undo>, ControlRun> reruns = new HashMap<>();

  Reruns(Scenario scenario) {
    this.scenario = scenario;
    fabric = Fabric.of(scenario.fabric());
    var network = new PlainNetwork(fabric);
    controllers = new Controllers(bare(scenario.changes()), fabric, network);
    actual = new ControlRun(controllers, network, scenario.changes());
  }

  Scenario scenario() {
    return scenario;
  }

  Fabric fabric() {
    return fabric;
  }

  Controllers controllers() {
    return controllers;
  }

  ControlRun actual() {
    return actual;
  }

  /** Every app and switch is as slow as it was. */
  ControlRun without(Set<Undo> undone) {
    return reruns.computeIfAbsent(undone, this::run);
  }

  /** One of these runs, had the steps at some seconds not been made either. */
  ControlRun without(ControlRun run, Set<Double> steps) {
    Map<String, Change> made = new HashMap<>();
    run.changes().forEach(change -> made.put(change.id(), change));
    Set<Undo> undone = new HashSet<>();
    for (Change change : scenario.changes()) {
      Change kept = made.get(change.id());
      if (kept == null || steps.contains(change.at())) {
        undone.add(new Undo(change, false));
      } else if (kept.until() != change.until() || steps.contains(change.until())) {
        undone.add(new Undo(change, true));
      }
    }
    return without(undone);
  }

  /** The real run, had no step been made after this second. */
  ControlRun endingAt(double seconds) {
    Set<Undo> later = new HashSet<>();
    for (Change change : scenario.changes()) {
      if (change.at() > seconds) {
        later.add(new Undo(change, false));
      } else if (change.until() > seconds && change.until() < Seconds.NEVER) {
        later.add(new Undo(change, true));
      }
    }
    return later.isEmpty() ? actual : without(later);
  }

  private ControlRun run(Set<Undo> undone) {
    List<Change> changes = new ArrayList<>(scenario.changes());
    Set<String> omitted = new TreeSet<>();
    for (Undo undo : undone) {
      Change change = scenario.change(undo.change().id());
      if (undo.ofRemoval()) {
        changes.set(
            changes.indexOf(change),
            new Change(
                change.id(), change.at(), Seconds.NEVER, change.action(), change.rolloutSeconds()));
      } else {
        omitted.add(change.id());
      }
    }
    var network = new PlainNetwork(fabric);
    return new ControlRun(
        new Controllers(bare(changes), fabric, network, omitted),
        network,
        changes.stream().filter(change -> !omitted.contains(change.id())).toList());
  }

  /** The same network without its padding, which no packet meets. */
  private Scenario bare(List<Change> changes) {
    return scenario
        .withTables(
            new Tables(scenario.tables().perPod(), Tables.PerTier.ZERO, Tables.PerTier.ZERO, 0))
        .withIncidents(List.of(new Incident("all", changes, List.of(), scenario.questions())));
  }
}
