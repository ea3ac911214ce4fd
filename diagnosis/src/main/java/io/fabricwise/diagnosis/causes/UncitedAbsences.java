package io.fabricwise.diagnosis.causes;

import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.compare.CandidateSearch;
import io.fabricwise.diagnosis.compare.Candidates;
import io.fabricwise.diagnosis.control.BugPattern;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.DeclaredRule;
import io.fabricwise.diagnosis.control.Derivation;
import io.fabricwise.diagnosis.control.Deviations.Bug;
import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.control.RecordedState;
import io.fabricwise.diagnosis.replay.Counterfactual;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.history.KeyFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A firing cites what it read, but not what had to be absent. If a broken rule really asks for a
 * wider absence than its text does, whatever is there instead is a cause too.
 */
final class UncitedAbsences {
  /** More tuples than this do not all go with one undo. */
  private static final int MAX_BLOCKERS = 64;

  /** A rule's absence, asked without one of its key fields. */
  private record Widening(DeclaredRule rule, String relation, String field) {}

  private final ControlHistory past;
  private final CandidateSearch explorer;
  private final DeployAudit audit;

  UncitedAbsences(ControlHistory past, CandidateSearch explorer, DeployAudit audit) {
    this.past = past;
    this.explorer = explorer;
    this.audit = audit;
  }

  /**
   * Whether a wider absence fits the record, and undos that leave the deploy in place would bring
   * it about.
   */
  boolean mayHideACause(Bug bug, Solution solution) {
    DeclaredRule rule = bug.rule().current();
    BugPattern conduct = past.deviations().conductOf(bug);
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
                wider(rule, fact, past.state())
                    .forEach(
                        (widening, query) -> {
                          if (!past.state().select(query).isEmpty()) {
                            blocking.computeIfAbsent(widening, _ -> new HashSet<>()).add(query);
                          }
                        }));
    if (!blocking.isEmpty()) {
      audit.check(bug, conduct.someOmitted().stream().map(Fact::place).toList());
    }
    return blocking.entrySet().stream()
        .filter(each -> past.reads().complete(() -> fits(each.getKey(), conduct)))
        .flatMap(each -> each.getValue().stream())
        .anyMatch(query -> canBeEmptied(query, known) || goesWithTheOthers(query, bug, solution));
  }

  /** Whether the wider absence failed for each tuple when it went, and holds for those kept. */
  private boolean fits(Widening widening, BugPattern conduct) {
    Set<Boolean> fit = new HashSet<>();
    past.reads()
        .both(
            () ->
                past.reads()
                    .<Fact>each(
                        conduct.someOmitted(),
                        fact -> {
                          fit.add(isBlocked(widening, fact, past.state(), true));
                          fit.add(isBlocked(widening, fact, lastChanged(fact.place()), true));
                        }),
            () ->
                past.reads()
                    .<Fact>each(
                        conduct.someKept(),
                        fact ->
                            fit.add(
                                past.state().at(fact.place()) == null
                                    || !isBlocked(widening, fact, past.state(), false))));
    return !fit.contains(false);
  }

  private RecordedState lastChanged(DeviceKey place) {
    List<StateRecord> last = past.state().versions(place.query(), past.time(), true);
    return last.isEmpty()
        ? past.state()
        : new RecordedState(past.reads(), last.getLast().time(), null);
  }

  /**
   * @param otherwise the answer if the text does not derive the tuple then anyway
   */
  private boolean isBlocked(Widening widening, Fact fact, RecordedState moment, boolean otherwise) {
    Query query = wider(widening.rule(), fact, moment).get(widening);
    return query == null ? otherwise : !moment.select(query).isEmpty();
  }

  private Map<Widening, Query> wider(DeclaredRule rule, Fact fact, RecordedState moment) {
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

  /** Whether the rest of a set of undos empties it, so that the deploy need not be undone. */
  private boolean goesWithTheOthers(Query query, Bug bug, Solution solution) {
    return solution.proofs().stream()
        .map(proof -> proof.world().undone())
        .filter(undone -> undone.contains(bug.since()))
        .map(undone -> new Counterfactual(past, Sets.difference(undone, Set.of(bug.since()))))
        .anyMatch(world -> past.reads().complete(() -> world.select(query)).isEmpty());
  }

  private boolean canBeEmptied(Query query, List<Change> except) {
    List<Fact> blockers = past.reads().complete(() -> past.state().select(query));
    if (blockers.size() > MAX_BLOCKERS) {
      return false;
    }
    List<Counterfactual> worlds = new ArrayList<>();
    for (Candidates.Candidate candidate : explorer.behind(blockers.getFirst()).changes()) {
      if (!except.contains(candidate.change())) {
        worlds.add(new Counterfactual(past, List.of(candidate.change())));
      }
    }
    return worlds.stream()
        .anyMatch(world -> past.reads().complete(() -> world.select(query)).isEmpty());
  }
}
