package io.fabricwise.diagnosis.causes;

import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.control.App;
import io.fabricwise.diagnosis.control.BaseChanges;
import io.fabricwise.diagnosis.control.BatchedReads;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.Conformance;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.control.Rulebook;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Finds the changes to a replay's inputs that the records show to be still on their way. */
final class ChangesUnderWay {

  private final ControlHistory past;
  private final BatchedReads reads;
  private final Trials trials;
  private final ReplayBasis basis;

  ChangesUnderWay(ControlHistory past, Trials trials, ReplayBasis basis) {
    this.past = past;
    this.reads = past.reads();
    this.trials = trials;
    this.basis = basis;
  }

  /** Those that the replay does not undo, oldest first. */
  List<Change> in(Trial trial) {
    Set<Change> changes = new TreeSet<>(Change.ORDER);
    SortedSet<StateRecord> origins = reads.complete(() -> unstated(trial));
    reads.<Conformance.Late>completeEach(
        trials.candidates(trials.root()).late(),
        late -> {
          StateRecord unseen = late.seen().unseen();
          if (unseen != null && late.matters()) {
            origins.add(past.triggers(unseen).getLast());
          }
        });
    reads.<StateRecord>completeEach(origins, origin -> change(origin).ifPresent(changes::add));
    return changes.stream().filter(change -> !trial.world().undone().contains(change)).toList();
  }

  /** The origins of a replay's inputs that some app which they reach has yet to state. */
  private SortedSet<StateRecord> unstated(Trial trial) {
    SortedSet<StateRecord> origins = new TreeSet<>(StateRecord.ORDER);
    Rulebook rulebook = past.rulebook();
    if (basis.statedBy(trial.world().reliance().apps(), trial).values().stream()
        .allMatch(through -> through == 0)) {
      return origins;
    }
    Map<String, Long> stated =
        basis.statedBy(rulebook.apps().stream().map(App::device).toList(), trial);
    stated.values().removeIf(through -> through == 0);
    for (StateRecord origin : originsAfter(Collections.min(stated.values()), trial)) {
      String relation = origin.tuple().relation();
      if (rulebook.appsReading(Sets.union(Set.of(relation), rulebook.downstream(relation))).stream()
          .anyMatch(app -> stated.getOrDefault(app, past.time()) < origin.time())) {
        origins.add(origin);
      }
    }
    return origins;
  }

  /** Any field of an input may matter to the rules, so every new version counts. */
  private Set<StateRecord> originsAfter(long since, Trial trial) {
    Set<StateRecord> origins = new HashSet<>();
    reads.<Query>each(
        trial.world().reliance().queries(),
        input ->
            reads.<StateRecord>each(
                past.state().versions(input, since, false).stream()
                    .filter(version -> version.time() > since)
                    .toList(),
                version -> origins.add(past.triggers(version).getLast())));
    return origins;
  }

  /** The end of a failure is no cause, but takes time to arrive like any other change. */
  private Optional<Change> change(StateRecord origin) {
    return switch (origin.source()) {
      case Source.Line _ -> Optional.ofNullable(new BaseChanges(past).of(origin));
      case Source.Event _ -> Optional.of(new Change.Edit(past.restatements(origin)));
      case null, default -> Optional.empty();
    };
  }
}
