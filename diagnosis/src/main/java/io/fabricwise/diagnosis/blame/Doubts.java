package io.fabricwise.diagnosis.blame;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.replay.App;
import io.fabricwise.diagnosis.replay.Change;
import io.fabricwise.diagnosis.replay.Conduct;
import io.fabricwise.diagnosis.replay.DeclaredRule;
import io.fabricwise.diagnosis.replay.Derivation;
import io.fabricwise.diagnosis.replay.Distrust.Bug;
import io.fabricwise.diagnosis.replay.Fact;
import io.fabricwise.diagnosis.replay.Forwarding;
import io.fabricwise.diagnosis.replay.Moment;
import io.fabricwise.diagnosis.replay.Past;
import io.fabricwise.diagnosis.replay.Place;
import io.fabricwise.diagnosis.replay.Query;
import io.fabricwise.diagnosis.replay.Rulebook;
import io.fabricwise.diagnosis.replay.World;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.rules.forwarding.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Finds the apps whose real rules could change a solution in a way that no record decides: two
 * networks with other causes would have recorded the very same.
 */
final class Doubts {
  /** More tuples than this do not all go with one undo. */
  private static final int MAX_BLOCKERS = 64;

  /** A rule's absence, asked without one of its key fields. */
  private record Widening(DeclaredRule rule, String relation, String field) {}

  private final Past past;
  private final Trials trials;
  private final Explorer explorer;
  private final Audit audit;

  Doubts(Past past, Trials trials, Explorer explorer, Audit audit) {
    this.trials = trials;
    this.past = past;
    this.explorer = explorer;
    this.audit = audit;
  }

  /**
   * The apps' devices.
   *
   * @param named those of the solution's causes that the answer names
   */
  SortedSet<String> about(Solution solution, List<Trial.Undo> named) {
    SortedSet<String> apps = new TreeSet<>();
    for (Bug bug : past.distrust().bugs()) {
      if (mayAwaitAnAbsence(bug, solution)
          || solution.proofs().stream().anyMatch(proof -> addsUnseen(bug, proof.world()))) {
        apps.add(bug.rule().app().device());
      }
    }
    for (Trial proof : solution.proofs()) {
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
              (rival, place) -> {
                if (isShadowed(rival, place, proof.world())) {
                  apps.add(rival.app().device());
                }
              });
    }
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

  /**
   * Whether a rule that adds entries of its own writes to a switch that only the replay has alive.
   */
  private boolean addsUnseen(Bug bug, World world) {
    DeclaredRule rule = bug.rule().current();
    return rule != null
        && Forwarding.isWritten(rule.head().name())
        && !world.undone().contains(bug.since())
        && past.distrust().conductOf(bug).adds()
        && audit.outputs(rule).stream().anyMatch(place -> world.revives(place.device()));
  }

  /**
   * Whether an app's new version has never shown what it does with a rule, for a key that another
   * app's bug held all the while. A second bug on that key would have left no record.
   */
  private boolean isShadowed(Rulebook.Named rival, Place place, World world) {
    return audit.untried(rival, world).stream()
        .filter(deploy -> deploy.earlier() == 0)
        .anyMatch(
            deploy -> {
              Query all = new Query(place.device(), place.key().relation(), KeyFilter.ALL);
              return past
                  .reads()
                  .complete(() -> past.moment().versions(all, deploy.time(), false))
                  .stream()
                  .noneMatch(record -> rival.equals(past.rulebook().ruleOf(record)));
            });
  }

  /**
   * A rule cites what it read, but not what had to be absent. If the real one asks more widely for
   * an absence than its text does, whatever is there instead is a cause too.
   */
  private boolean mayAwaitAnAbsence(Bug bug, Solution solution) {
    DeclaredRule rule = bug.rule().current();
    Conduct conduct = past.distrust().conductOf(bug);
    List<Change> causes = solution.causes().stream().map(Trial.Undo::change).toList();
    if (rule == null || !causes.contains(bug.since()) || conduct.someOmitted().isEmpty()) {
      return false;
    }
    List<Change> known = solution.relation() == CauseRelation.JOINT ? causes : List.of(bug.since());
    Map<Widening, Set<Query>> blocking = new HashMap<>();
    past.reads()
        .<Fact>completeEach(
            conduct.someOmitted(),
            fact ->
                wider(rule, fact, past.moment())
                    .forEach(
                        (widening, query) -> {
                          if (!past.moment().select(query).isEmpty()) {
                            blocking.computeIfAbsent(widening, _ -> new HashSet<>()).add(query);
                          }
                        }));
    if (!blocking.isEmpty()) {
      audit.check(bug, conduct.someOmitted().stream().map(Fact::place).toList());
    }
    return blocking.entrySet().stream()
        .filter(each -> past.reads().complete(() -> fits(each.getKey(), conduct)))
        .flatMap(each -> each.getValue().stream())
        .anyMatch(query -> canBeEmptied(query, known));
  }

  /** Whether the wider absence failed for each tuple when it went, and holds for those kept. */
  private boolean fits(Widening widening, Conduct conduct) {
    Set<Boolean> fit = new HashSet<>();
    past.reads()
        .both(
            () ->
                past.reads()
                    .<Fact>each(
                        conduct.someOmitted(),
                        fact -> {
                          fit.add(isBlocked(widening, fact, past.moment(), true));
                          fit.add(isBlocked(widening, fact, lastChanged(fact.place()), true));
                        }),
            () ->
                past.reads()
                    .<Fact>each(
                        conduct.someKept(),
                        fact ->
                            fit.add(
                                past.moment().at(fact.place()) == null
                                    || !isBlocked(widening, fact, past.moment(), false))));
    return !fit.contains(false);
  }

  private Moment lastChanged(Place place) {
    List<StateRecord> last = past.moment().versions(place.query(), past.time(), true);
    return last.isEmpty() ? past.moment() : new Moment(past.reads(), last.getLast().time(), null);
  }

  /**
   * @param otherwise the answer if the text does not derive the tuple then anyway
   */
  private boolean isBlocked(Widening widening, Fact fact, Moment moment, boolean otherwise) {
    Query query = wider(widening.rule(), fact, moment).get(widening);
    return query == null ? otherwise : !moment.select(query).isEmpty();
  }

  private Map<Widening, Query> wider(DeclaredRule rule, Fact fact, Moment moment) {
    Derivation derived = Derivation.at(past.reads(), List.of(rule), fact.place(), moment);
    Map<Widening, Query> wider = new HashMap<>();
    for (Query absence :
        derived == null ? List.<Query>of() : derived.witnesses().getFirst().absences()) {
      for (String field : absence.filter().equal().keySet()) {
        Map<String, Value> rest = new HashMap<>(absence.filter().equal());
        rest.remove(field);
        wider.put(
            new Widening(rule, absence.relation(), field),
            new Query(
                absence.device(),
                absence.relation(),
                new KeyFilter(rest, absence.filter().overlapping())));
      }
    }
    return wider;
  }

  private boolean canBeEmptied(Query query, List<Change> except) {
    List<Fact> blockers = past.reads().complete(() -> past.moment().select(query));
    if (blockers.size() > MAX_BLOCKERS) {
      return false;
    }
    List<World> worlds = new ArrayList<>();
    for (Candidates.Candidate candidate : explorer.behind(blockers.getFirst()).changes()) {
      if (!except.contains(candidate.change())) {
        worlds.add(new World(past, List.of(candidate.change())));
      }
    }
    return worlds.stream()
        .anyMatch(world -> past.reads().complete(() -> world.select(query)).isEmpty());
  }
}
