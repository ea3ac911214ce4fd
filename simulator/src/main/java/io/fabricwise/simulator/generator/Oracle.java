package io.fabricwise.simulator.generator;

import com.google.common.collect.Sets;
import io.fabricwise.simulator.control.Blame;
import io.fabricwise.simulator.control.Controllers;
import io.fabricwise.simulator.fabric.Addresses;
import io.fabricwise.simulator.generator.Reruns.Undo;
import io.fabricwise.simulator.generator.Walk.Way;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Match;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Seconds;
import io.fabricwise.simulator.scenario.Span;
import io.fabricwise.simulator.scenario.Statement;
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

/**
 * Finds the causes of a pair's loss by brute force: it runs the controllers again from the start,
 * once without each change, and then without each pair and triple.
 */
public final class Oracle {
  private static final int LARGEST_CURE = 3;

  /** How long before a loss a change can have begun it. */
  private static final double ONSET_SECONDS = 1;

  private final Reruns reruns;
  private final Scenario scenario;
  private final int src;
  private final int dst;
  private final NavigableMap<Double, List<Way>> timeline = new TreeMap<>();
  private final Map<Walk, Boolean> delivers = new HashMap<>();

  public Oracle(Scenario written, int src, int dst) {
    this(new Reruns(written), src, dst);
  }

  Oracle(Reruns reruns, int src, int dst) {
    this.reruns = reruns;
    this.scenario = reruns.scenario();
    this.src = src;
    this.dst = dst;
    reruns.states().forEach((seconds, state) -> timeline.put(seconds, state.between(src, dst)));
  }

  Reruns reruns() {
    return reruns;
  }

  Controllers controllers() {
    return reruns.controllers();
  }

  /** How an answer names the change. */
  List<Blame> blame(String changeId) {
    return controllers().blame(changeId);
  }

  List<Way> waysAt(double seconds) {
    return timeline.floorEntry(seconds).getValue();
  }

  /** Whether the fabric has a path for the pair when nothing is wrong. */
  boolean isJoined() {
    return cures(undos(Seconds.INITIAL), Seconds.INITIAL);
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
    while (began > Seconds.INITIAL && !losses(timeline.lowerKey(began)).isEmpty()) {
      began = timeline.lowerKey(began);
    }
    Double next = timeline.higherKey(last);
    return explain(
        last, new Span(began, next == null || next >= window.to() ? Seconds.NEVER : next));
  }

  private Optional<Finding> explain(double moment, Span spell) {
    List<Way> losses = losses(moment);
    List<List<Undo>> cures = List.of();
    List<String> steering = new ArrayList<>();
    String verdict = "unexplained";
    if (losses.stream().anyMatch(way -> !way.isSilent())) {
      Set<Undo> undos = undos(moment);
      List<Undo> steered = undos.stream().filter(undo -> onlySteered(undo, spell)).toList();
      steered.forEach(undos::remove);
      cures = smallestCures(undos, moment);
      if (cures.isEmpty()) {
        return Optional.empty();
      }
      for (Undo undo : steered) {
        if (mayBeNamed(undo, spell, losses)
            && (cures(Set.of(undo), moment) || standsIn(undo, cures, moment))) {
          steering.add(undo.change().id());
        }
      }
      boolean fromTheStart =
          cures.stream()
              .flatMap(List::stream)
              .allMatch(undo -> undo.change().at() == Seconds.INITIAL && !undo.ofRemoval());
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

  /** Whether the loss still ends when this undo takes the place of one in a smallest set. */
  private boolean standsIn(Undo undo, List<List<Undo>> cures, double moment) {
    return cures.stream()
        .flatMap(cure -> Sets.combinations(Set.copyOf(cure), cure.size() - 1).stream())
        .anyMatch(rest -> cures(Set.copyOf(Sets.union(rest, Set.of(undo))), moment));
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
    return undo.at() < spell.from()
        && removedBy(undo)
            .filter(
                statement ->
                    statement instanceof Statement.Drain
                        || statement instanceof Statement.Shutdown
                        || statement instanceof Statement.Route)
            .isPresent();
  }

  /** An older removal was a repair, unless its route would cover the fault on the same switch. */
  private boolean mayBeNamed(Undo steered, Span spell, List<Way> losses) {
    return spell.from() - steered.at() <= ONSET_SECONDS
        || (removedBy(steered).orElseThrow() instanceof Statement.Route route
            && losses.stream()
                .flatMap(way -> way.places().stream())
                .anyMatch(route.devices()::matches));
  }

  /** The statement that an undo puts back. */
  private Optional<Statement> removedBy(Undo undo) {
    Change change = undo.change();
    Change written =
        change.action() instanceof Change.RemoveLine removal
            ? scenario.change(removal.of())
            : change;
    return (undo.ofRemoval() || !written.equals(change))
            && written.action() instanceof Change.WriteLine(_, _, Statement statement)
        ? Optional.of(statement)
        : Optional.empty();
  }

  private boolean cures(Set<Undo> undone, double moment) {
    return delivers.computeIfAbsent(
        reruns.without(undone, moment),
        state -> state.between(src, dst).stream().noneMatch(Way::lost));
  }

  /** The lost ways of the state that begins at a moment. */
  List<Way> losses(double moment) {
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
    return reruns.fabric().prefixes(match).stream().anyMatch(Addresses.rack(rack)::overlaps);
  }
}
