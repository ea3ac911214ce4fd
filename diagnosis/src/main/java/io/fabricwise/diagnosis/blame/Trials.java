package io.fabricwise.diagnosis.blame;

import io.fabricwise.diagnosis.replay.Change;
import io.fabricwise.diagnosis.replay.Past;
import io.fabricwise.diagnosis.replay.Place;
import io.fabricwise.diagnosis.replay.Query;
import io.fabricwise.diagnosis.replay.Reads;
import io.fabricwise.diagnosis.replay.World;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Incident;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.model.Relations;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Reason;
import io.fabricwise.rules.forwarding.Decision;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Runs one incident's replays, and notes what their candidates rested on. */
final class Trials {
  private static final int MAX_TRIALS = 2_000;

  /** A replay is kept whole, at about 2 KB for each switch and header space that it reaches. */
  private static final int MAX_KEPT_ARRIVALS = 200_000;

  private final Past past;
  private final Incident incident;
  private final Explorer explorer;
  private final Trial root;
  private final Map<Set<Change>, Candidates> explored = new HashMap<>();
  private final Map<Set<Change>, Trial> traced = new HashMap<>();
  private int trials;
  private int keptArrivals;

  Trials(Past past, Incident incident, Explorer explorer) {
    this.past = past;
    this.incident = incident;
    this.explorer = explorer;
    root = new Trial(List.of(), new World(past, List.of()), incident.trace());
  }

  /** The recorded state. */
  Trial root() {
    return root;
  }

  /** The candidates of a trial's first failing branch. */
  Candidates candidates(Trial trial) {
    return explored.computeIfAbsent(
        trial.world().undone(),
        _ -> explorer.explore(trial.world(), trial.trace().failing().getFirst()));
  }

  /** A trial for each wanted candidate, undone on top of what this one undoes, oldest first. */
  List<Trial> extend(Trial parent, Predicate<Change> wanted) {
    if (parent.trace().failing().isEmpty()) {
      throw new Reads.TooLarge();
    }
    Branch branch = parent.trace().failing().getFirst();
    Candidates candidates = candidates(parent);
    List<Trial> untraced = new ArrayList<>();
    for (Candidates.Candidate candidate : candidates.changes()) {
      if (wanted.test(candidate.change())
          && !parent.world().undone().contains(candidate.change())) {
        List<Trial.Undo> undone = new ArrayList<>(parent.undone());
        undone.add(new Trial.Undo(candidate, branch, candidates.removals()));
        untraced.add(new Trial(undone, world(undone), parent.trace()));
      }
    }
    // Most candidates alter nothing on a recorded branch, which is far cheaper to see than a trace.
    Set<Set<Change>> idle = new HashSet<>();
    if (root.trace().failing().contains(branch)) {
      List<Probe> probes = probes(branch);
      past.reads()
          .<Trial>completeEach(
              untraced,
              trial -> {
                if (!trial.world().alters(probes)) {
                  idle.add(trial.world().undone());
                }
              });
    }
    return untraced.stream()
        .map(
            trial ->
                idle.contains(trial.world().undone()) ? trial : run(trial.undone(), trial.world()))
        .toList();
  }

  Trial run(List<Trial.Undo> undone) {
    return undone.isEmpty() ? root : run(undone, world(undone));
  }

  private Trial run(List<Trial.Undo> undone, World world) {
    Trial known = traced.get(world.undone());
    if (known == null) {
      known = new Trial(undone, world, incident.retracer().over(world));
      keptArrivals += known.trace().ways().size();
      if (keptArrivals > MAX_KEPT_ARRIVALS) {
        throw new Reads.TooLarge();
      }
      traced.put(world.undone(), known);
    }
    return new Trial(undone, known.world(), known.trace());
  }

  private World world(List<Trial.Undo> undone) {
    if (++trials > MAX_TRIALS) {
      throw new Reads.TooLarge();
    }
    return new World(past, undone.stream().map(Trial.Undo::change).toList());
  }

  private List<Probe> probes(Branch branch) {
    List<Probe> probes = new ArrayList<>(root.trace().monitorProbes());
    for (Decision hop : branch.hops()) {
      hop.searches()
          .forEach(
              search -> probes.add(new Probe(hop.device(), search.relation(), search.filter())));
    }
    return probes;
  }

  /**
   * Checks what replays that end the loss took on trust: that the switches have room for the
   * entries given to them and, if the undos came too late to have begun the loss, that no bug took
   * those away.
   */
  void scrutinise(List<Trial> replays) {
    Set<Place> given = new TreeSet<>();
    Set<String> altered = new TreeSet<>();
    for (Trial replay : replays) {
      for (List<Decision> decisions : replay.trace().ways().values()) {
        for (Decision hop : decisions) {
          hop.entries().stream()
              .filter(entry -> entry.id() == null)
              .forEach(entry -> given.add(new Place(hop.device(), entry.tuple().key())));
          if (past.reads().complete(() -> replay.world().alters(routing(hop)))
              || replay.world().reachesRoutesOf(hop.device())) {
            altered.add(hop.device());
          }
        }
      }
    }
    Long began = incident.began();
    if (began != null
        && replays.stream().anyMatch(replay -> replay.last().change().time() > began)) {
      explorer.audit(root.world(), given);
    }
    past.reads()
        .<String>completeEach(
            altered,
            device -> {
              Query full = new Query(device, Relations.TABLE_FULL, KeyFilter.ALL);
              if (!past.moment().select(full).isEmpty()) {
                past.distrust().fullTable(device);
              }
            });
  }

  private static List<Probe> routing(Decision hop) {
    return hop.searches().stream()
        .filter(search -> List.of(Relations.ROUTE, Relations.MEMBER).contains(search.relation()))
        .map(search -> new Probe(hop.device(), search.relation(), search.filter()))
        .toList();
  }

  /** Whether a replay's packets die at a switch whose tables cannot be read. No undo cures that. */
  boolean endsInTheDark(Trial trial) {
    String device = trial.trace().failing().getFirst().last().device();
    return past.reads()
        .complete(() -> past.moment().unknown(device, past.time()))
        .filter(missing -> missing.reason() != Reason.LAGGING)
        .isPresent();
  }

  /** The replays so far that did not end the loss. */
  List<Trial> failed() {
    return traced.values().stream().filter(trial -> !trial.trace().failing().isEmpty()).toList();
  }

  /** Forgets the replays, because they trusted a rule that turned out to be broken. */
  void forget() {
    explored.keySet().removeIf(undone -> !undone.isEmpty());
    traced.clear();
    keptArrivals = 0;
  }
}
