package io.fabricwise.diagnosis.blame;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.replay.App;
import io.fabricwise.diagnosis.replay.Change;
import io.fabricwise.diagnosis.replay.Conduct;
import io.fabricwise.diagnosis.replay.DeclaredRule;
import io.fabricwise.diagnosis.replay.Distrust.Bug;
import io.fabricwise.diagnosis.replay.Fact;
import io.fabricwise.diagnosis.replay.Forwarding;
import io.fabricwise.diagnosis.replay.Past;
import io.fabricwise.diagnosis.replay.Place;
import io.fabricwise.diagnosis.replay.Query;
import io.fabricwise.diagnosis.replay.Rulebook;
import io.fabricwise.diagnosis.replay.World;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.rules.forwarding.Entry;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds the apps whose real rules could change a solution in a way that no record decides: two
 * networks with other causes would have recorded the very same.
 */
final class Doubts {
  private static final int MAX_UNTRIED = 5;

  private final Past past;
  private final Trials trials;
  private final Bugs bugs;
  private final Audit audit;
  private final UncitedAbsences absences;

  Doubts(Past past, Trials trials, Bugs bugs, Explorer explorer, Audit audit) {
    this.past = past;
    this.trials = trials;
    this.bugs = bugs;
    this.audit = audit;
    absences = new UncitedAbsences(past, explorer, audit);
  }

  /**
   * The apps' devices.
   *
   * @param named those of the solution's causes that the answer names
   */
  SortedSet<String> about(Solution solution, List<Trial.Undo> named) {
    SortedSet<String> apps = unsearched(solution);
    for (Bug bug : past.distrust().bugs()) {
      boolean blamed = named.stream().anyMatch(undo -> undo.change().equals(bug.since()));
      if ((blamed ? bugs.mayBeOlder(bug) : getsNewInputs(bug, solution))
          || absences.mayHideACause(bug, solution)
          || solution.proofs().stream().anyMatch(proof -> addsUnseen(bug, proof))) {
        apps.add(bug.rule().app().device());
      }
    }
    for (Trial proof : solution.proofs()) {
      apps.addAll(UnseenLinks.crossedBy(proof, trials.root()));
      apps.addAll(neverSeenRouting(proof));
      for (Trial.Undo undo : named) {
        if (proof.undone().size() > 1
            && proof.world().undone().contains(undo.change())
            && undo.change().record().source() instanceof Source.Event) {
          apps.addAll(mightHaveRoutedAround(undo.change(), proof));
        }
      }
      proof
          .world()
          .rivals()
          .forEach(
              (rival, freed) -> {
                if (freed.stream().anyMatch(fact -> mayTakeOver(rival, fact, proof.world()))) {
                  apps.add(rival.app().device());
                }
              });
    }
    return apps;
  }

  /**
   * The apps whose rules give a replay its next hops, though failures have left those rules nothing
   * to do anywhere since the app was deployed. A bug in them would have changed no record.
   */
  private List<String> neverSeenRouting(Trial proof) {
    World world = proof.world();
    if (world.undone().stream()
        .anyMatch(change -> change instanceof Change.Deploy || change.record().op().removes())) {
      return List.of();
    }
    return world.countedOn().entrySet().stream()
        .filter(each -> each.getValue().first().key().relation().equals(Relations.MEMBER))
        .map(each -> each.getKey())
        .filter(rule -> audit.hasNeverRun(rule, world))
        .map(rule -> rule.app().device())
        .toList();
  }

  /**
   * The versions that declared no change and that a replay counts on, to make a tuple or to leave a
   * freed key alone. Harmless deploys are too common to doubt, so these are only named.
   */
  List<Answer.Untried> untried(Solution solution) {
    NavigableSet<Change.Deploy> deploys = new TreeSet<>(Change.ORDER);
    for (Trial proof : solution.proofs()) {
      World world = proof.world();
      Stream.concat(
              world.countedOn().keySet().stream()
                  .flatMap(
                      rule -> audit.untried(rule, world).stream().filter(rule.app()::stillRuns)),
              world.rivals().keySet().stream()
                  .map(Rulebook.Named::app)
                  .flatMap(
                      app ->
                          app.deploys().stream()
                              .filter(deploy -> !app.isFirst(deploy) && app.stillRuns(deploy))))
          .filter(deploy -> deploy.earlier() == 0 && past.rulebook().changedBy(deploy).isEmpty())
          .forEach(deploys::add);
    }
    solution.causes().forEach(undo -> deploys.removeIf(undo.change()::equals));
    return deploys.reversed().stream()
        .limit(MAX_UNTRIED)
        .map(each -> new Answer.Untried(each.app(), each.version(), Times.instant(each.time())))
        .toList()
        .reversed();
  }

  /** The apps with a premise that could not be looked for. Its removal may be a cause. */
  SortedSet<String> unsearched(Solution solution) {
    SortedSet<String> apps = new TreeSet<>();
    for (Trial step : solution.steps()) {
      apps.addAll(past.rulebook().appsReading(trials.candidates(step).unlocated()));
    }
    return apps;
  }

  SortedSet<String> brokenApps() {
    SortedSet<String> apps = new TreeSet<>();
    past.distrust().bugs().forEach(bug -> apps.add(bug.rule().app().device()));
    return apps;
  }

  /**
   * An app without rules never showed what it would make of a failure, if another fault had already
   * taken away the entries that the failure breaks. Replay can only put the old ones back.
   */
  private Set<String> mightHaveRoutedAround(Change failure, Trial proof) {
    Set<String> apps = new HashSet<>();
    if (past.rulebook().apps().stream().allMatch(app -> !app.texts().isEmpty())) {
      return apps;
    }
    Trial rest =
        trials.run(proof.undone().stream().filter(undo -> !undo.change().equals(failure)).toList());
    Set<String> drops = new HashSet<>();
    rest.trace().failing().forEach(branch -> drops.add(branch.last().device()));
    List<Entry> entries =
        proof.trace().ways().values().stream()
            .flatMap(List::stream)
            .filter(hop -> drops.contains(hop.device()))
            .flatMap(hop -> hop.entries().stream())
            .filter(entry -> entry.id() != null && Forwarding.isWritten(entry.tuple().relation()))
            .toList();
    past.reads()
        .<Entry>completeEach(
            entries,
            entry -> {
              StateRecord record = past.reads().record(requireNonNull(entry.id()));
              if (record != null && past.rulebook().ruleOf(record) == null) {
                StateRecord last = past.reads().versions(record, past.time()).getLast();
                boolean gone = last.op().removes() || !last.tuple().equals(record.tuple());
                if (gone && last.time() < failure.time()) {
                  apps.add(
                      past.rulebook().makers(record).stream()
                          .map(App::device)
                          .findFirst()
                          .orElse(record.device()));
                }
              }
            });
    return apps;
  }

  /** Whether a rule that adds tuples of its own is given more to work on by an undo. */
  private boolean getsNewInputs(Bug bug, Solution solution) {
    DeclaredRule rule = bug.rule().current();
    return rule != null
        && past.distrust().conductOf(bug).adds()
        && solution.proofs().stream()
            .flatMap(proof -> proof.world().countedOn().values().stream())
            .anyMatch(places -> rule.reads(places.first().key().relation()));
  }

  /**
   * Whether a broken rule may have put entries of its own on a switch that only the replay has
   * alive. One that has kept none of its entries may have moved them anywhere.
   */
  private boolean addsUnseen(Bug bug, Trial proof) {
    World world = proof.world();
    DeclaredRule rule = bug.rule().current();
    if (rule == null
        || !Forwarding.isWritten(rule.head().name())
        || world.undone().contains(bug.since())) {
      return false;
    }
    Conduct conduct = past.distrust().conductOf(bug);
    return (conduct.adds()
            && audit.outputs(rule).stream().anyMatch(place -> world.revives(place.device())))
        || (conduct.someKept().isEmpty()
            && !conduct.someOmitted().isEmpty()
            && proof.trace().switches().stream().anyMatch(world::revives));
  }

  /** Whether a second bug may lie under a tuple that an undone one had made. */
  private boolean mayTakeOver(Rulebook.Named rival, Fact freed, World world) {
    if (audit.untried(rival, world).isEmpty()
        || past.reads().complete(() -> world.at(freed.place()) != null)) {
      return false;
    }
    return past.distrust().breakersOf(rival).stream()
            .filter(deploy -> past.distrust().conductOf(new Bug(rival, deploy)).mayAdd(freed))
            .anyMatch(deploy -> audit.untried(rival, world).contains(deploy))
        || (Collections.disjoint(rival.app().deploys(), world.undone())
            && isShadowed(rival, freed.place(), world));
  }

  /**
   * Whether an app's new version declared nothing and has written nothing beside a key that another
   * app's bug held all the while. A second bug on that key would have left no record.
   */
  private boolean isShadowed(Rulebook.Named rival, Place place, World world) {
    return audit.untried(rival, world).stream()
        .filter(deploy -> deploy.earlier() == 0 && past.rulebook().changedBy(deploy).isEmpty())
        .filter(deploy -> !bugs.isRolledBack(rival, deploy))
        .anyMatch(
            deploy -> {
              Query all = new Query(place.device(), place.key().relation(), KeyFilter.ALL);
              return past
                  .reads()
                  .complete(() -> past.moment().versions(all, deploy.time(), false))
                  .stream()
                  .map(past.rulebook()::ruleOf)
                  .noneMatch(rule -> rule != null && rule.app().equals(rival.app()));
            });
  }
}
