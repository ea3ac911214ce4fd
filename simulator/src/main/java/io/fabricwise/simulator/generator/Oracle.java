package io.fabricwise.simulator.generator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.fabricwise.simulator.control.Blame;
import io.fabricwise.simulator.control.Controllers;
import io.fabricwise.simulator.fabric.Addresses;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.generator.Walk.Way;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.FabricSpec;
import io.fabricwise.simulator.scenario.Incident;
import io.fabricwise.simulator.scenario.Match;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Span;
import io.fabricwise.simulator.scenario.Statement;
import io.fabricwise.simulator.scenario.Tables;
import io.fabricwise.simulator.scenario.Times;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the causes of a pair's loss by brute force: it runs the controllers again from the start,
 * once without each change, and then without each pair and triple.
 *
 * <p>Each state is judged at its end, when routing has converged, so transients do not appear.
 * Where the next change comes too soon for that, the run is made with instant convergence.
 */
public final class Oracle {
  private static final int LARGEST_CURE = 3;

  /** Leaving out a change, or only the removal of its line at {@code until}. */
  private record Undo(Change change, boolean ofRemoval) {}

  private record Rerun(Set<Undo> undone, double seconds) {}

  private final Scenario scenario;
  private final Fabric fabric;
  private final int src;
  private final int dst;
  private final Controllers controllers;
  private final NavigableMap<Double, List<Way>> timeline = new TreeMap<>();
  private final Map<Double, Double> ends = new HashMap<>();
  private final Map<Rerun, Boolean> cured = new HashMap<>();

  public Oracle(Scenario written, int src, int dst) {
    this.scenario = written;
    this.fabric = Fabric.of(scenario.fabric());
    this.src = src;
    this.dst = dst;
    var instant = new PlainNetwork(fabric);
    var real = new PlainNetwork(fabric);
    controllers = load(scenario.changes(), Set.of(), instant, false);
    Controllers slow = load(scenario.changes(), Set.of(), real, true);
    for (double now = Times.INITIAL; now < Times.NEVER; now = after(now)) {
      controllers.advanceTo(now);
      double end = Math.nextDown(after(now));
      slow.advanceTo(end);
      ends.put(now, end);
      timeline.put(now, Walk.between(hasConverged(end) ? real : instant, src, dst));
    }
  }

  private double after(double now) {
    return scenario.changes().stream()
        .flatMap(change -> Stream.of(change.at(), change.until()))
        .filter(time -> time > now)
        .reduce(controllers.nextStepSeconds(), Math::min);
  }

  private boolean hasConverged(double seconds) {
    double since = seconds - scenario.fabric().convergeMillis() / 1000;
    return failures().noneMatch(failure -> since < failure.at() && failure.at() <= seconds);
  }

  /** Whether a spell began with a failure, and was over before routing had to have avoided that. */
  boolean isWithinConvergence(Span spell) {
    return spell.seconds() * 1000 < scenario.fabric().convergeMillis()
        && failures().anyMatch(failure -> failure.at() == spell.from());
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

  /** How an answer names the change. */
  List<Blame> blame(String changeId) {
    return controllers.blame(changeId);
  }

  List<Way> waysAt(double seconds) {
    return timeline.floorEntry(seconds).getValue();
  }

  /** Empty if there is loss that no three undos end, as when the fabric itself has no path. */
  public Optional<Finding> find(Span window) {
    Double last = timeline.lowerKey(window.to());
    while (last != null && losses(last).isEmpty()) {
      last = last <= window.from() ? null : timeline.lowerKey(last);
    }
    if (last == null) {
      return Optional.of(Finding.NO_FAULT);
    }
    double began = last;
    while (began > Times.INITIAL && !losses(timeline.lowerKey(began)).isEmpty()) {
      began = timeline.lowerKey(began);
    }
    Double next = timeline.higherKey(last);
    return explain(last, new Span(began, next == null || next >= window.to() ? Times.NEVER : next));
  }

  private Optional<Finding> explain(double moment, Span spell) {
    List<Way> losses = losses(moment);
    List<List<Undo>> cures = List.of();
    List<String> steering = new ArrayList<>();
    String verdict = "unexplained";
    if (losses.stream().anyMatch(way -> !way.outcome().equals("silent"))) {
      Set<Undo> undos = undos(moment);
      for (Undo undo : List.copyOf(undos)) {
        if (onlySteered(undo, spell)) {
          undos.remove(undo);
          if (cures(Set.of(undo), moment)) {
            steering.add(undo.change().id());
          }
        }
      }
      cures = smallestCures(undos, moment);
      if (cures.isEmpty()) {
        return Optional.empty();
      }
      boolean fromTheStart =
          cures.stream()
              .flatMap(List::stream)
              .allMatch(undo -> undo.change().at() == Times.INITIAL && !undo.ofRemoval());
      verdict = fromTheStart ? "never_worked" : "cause";
    }
    return Optional.of(
        new Finding(
            verdict,
            spell,
            Math.round(losses.stream().mapToDouble(Way::share).sum() * 1e6) / 1e6,
            losses.stream().map(Way::outcome).collect(Collectors.toCollection(TreeSet::new)),
            losses.stream()
                .flatMap(way -> way.places().stream())
                .collect(Collectors.toCollection(TreeSet::new)),
            cures.stream()
                .map(cure -> cure.stream().map(undo -> undo.change().id()).toList())
                .toList(),
            steering));
  }

  private List<List<Undo>> smallestCures(Set<Undo> undos, double moment) {
    Set<Undo> tried = new LinkedHashSet<>(undos);
    for (int size = 1; size <= Math.min(LARGEST_CURE, tried.size()); size++) {
      List<List<Undo>> cures =
          Sets.combinations(tried, size).stream()
              .filter(set -> cures(Set.copyOf(set), moment))
              .map(List::copyOf)
              .toList();
      if (!cures.isEmpty()) {
        return cures;
      }
      tried.removeIf(undo -> isInert(undo.change()));
    }
    return List.of();
  }

  /** These change no entry that a packet meets, so sets need not be tried with them. */
  private static boolean isInert(Change change) {
    return switch (change.action()) {
      case Change.WriteLine(_, _, Statement statement) ->
          statement instanceof Statement.Qos
              || statement instanceof Statement.Mirror
              || statement instanceof Statement.Comment;
      case Change.Deploy deploy -> deploy.bug().isEmpty();
      default -> false;
    };
  }

  /** The end of a failure or of a deploy is a repair, and so is never tried. */
  private Set<Undo> undos(double moment) {
    Set<Undo> undos = new LinkedHashSet<>();
    for (Change change : scenario.changes()) {
      boolean recorded =
          !(change.action() instanceof Change.SilentDrop
              || change.action() instanceof Change.TrafficStop);
      if (recorded && change.at() <= moment) {
        undos.add(new Undo(change, false));
      }
      if (change.action() instanceof Change.WriteLine && change.until() <= moment) {
        undos.add(new Undo(change, true));
      }
    }
    return undos;
  }

  private boolean onlySteered(Undo undo, Span spell) {
    Change change = undo.change();
    Change written =
        change.action() instanceof Change.RemoveLine removal
            ? scenario.change(removal.of())
            : change;
    boolean removes = undo.ofRemoval() || !written.equals(change);
    return removes
        && (undo.ofRemoval() ? change.until() : change.at()) < spell.from()
        && written.action() instanceof Change.WriteLine(_, _, Statement statement)
        && (statement instanceof Statement.Drain
            || statement instanceof Statement.Shutdown
            || statement instanceof Statement.Route);
  }

  private boolean cures(Set<Undo> undone, double moment) {
    return cured.computeIfAbsent(new Rerun(undone, moment), this::deliversAll);
  }

  private boolean deliversAll(Rerun rerun) {
    List<Change> changes = new ArrayList<>(scenario.changes());
    Set<String> omitted = new TreeSet<>();
    for (Undo undo : rerun.undone()) {
      Change change = undo.change();
      if (undo.ofRemoval()) {
        changes.set(
            changes.indexOf(change),
            new Change(change.id(), change.at(), Times.NEVER, change.action()));
      } else {
        omitted.add(change.id());
      }
    }
    var network = new PlainNetwork(fabric);
    double end = requireNonNull(ends.get(rerun.seconds()));
    load(changes, omitted, network, hasConverged(end)).advanceTo(end);
    return Walk.between(network, src, dst).stream().noneMatch(Way::lost);
  }

  private List<Way> losses(double moment) {
    List<Way> losses = new ArrayList<>();
    for (Way way : waysAt(moment)) {
      if (way.lost()) {
        losses.add(way);
      }
      for (Change change : scenario.changes()) {
        if (change.action() instanceof Change.SilentDrop drop
            && change.span().contains(moment)
            && covers(drop.src(), src)
            && covers(drop.dst(), dst)) {
          drop.devices()
              .among(way.path())
              .forEach(
                  at -> losses.add(new Way(List.of(at), "silent", way.share() * drop.share())));
        }
      }
    }
    return losses;
  }

  private boolean covers(Match match, int rack) {
    return fabric.prefixes(match).stream().anyMatch(Addresses.rack(rack)::overlaps);
  }
}
