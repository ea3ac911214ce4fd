package io.fabricwise.diagnosis.causes;

import io.fabricwise.diagnosis.control.BaseChanges;
import io.fabricwise.diagnosis.control.BatchedReads;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.Conformance;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.control.SwitchRelations;
import io.fabricwise.diagnosis.replay.Counterfactual;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Entries that the revert of an edit brought up to date with a change that is still rolling out.
 * Had the edit never been made, they might have waited their turn in that rollout.
 */
final class HurriedEntries {
  private final ControlHistory past;
  private final BatchedReads reads;
  private final Trials trials;
  private final PendingChanges pending;

  HurriedEntries(ControlHistory past, Trials trials, PendingChanges pending) {
    this.past = past;
    this.reads = past.reads();
    this.trials = trials;
    this.pending = pending;
  }

  /**
   * The reverted edits without which the packets may arrive, although a cause is not undone.
   *
   * @param late the entries that the failing branch is waiting for
   */
  List<Change> editsBeside(Change cause, List<Conformance.Late> late) {
    if (late.isEmpty()) {
      return List.of();
    }
    Set<Change> edits = new TreeSet<>(Change.ORDER);
    edits.addAll(rewritten(List.of(trials.root().trace().failing().getFirst()), cause).values());
    if (edits.isEmpty()) {
      return List.of();
    }
    List<Conformance.Late> waiting =
        reads.complete(() -> reads.filter(late, key -> pending.awaitedBy(key).contains(cause)));
    return waiting.isEmpty()
        ? List.of()
        : edits.stream().filter(edit -> arriveWithout(edit, cause, waiting.getFirst())).toList();
  }

  /** Puts the entries back, switch after switch, as far as the packets then get. */
  private boolean arriveWithout(Change edit, Change cause, Conformance.Late waiting) {
    var undone = new Counterfactual(past, List.of(cause));
    Map<DeviceKey, Optional<Fact>> held = new TreeMap<>();
    Trace trace = trials.root().trace();
    while (!trace.delivered()) {
      int known = held.size();
      reads.<Map.Entry<StateRecord, Change>>completeEach(
          rewritten(trace.failing(), cause).entrySet(),
          each -> {
            DeviceKey place = DeviceKey.of(each.getKey());
            Fact before = past.at(edit.time() - 1).state().at(place);
            // The rollout must be all that tells the entry from what it was.
            if (each.getValue().equals(edit)
                && !SwitchRelations.alike(Fact.tupleOf(before), each.getKey().tuple())
                && SwitchRelations.alike(Fact.tupleOf(before), Fact.tupleOf(undone.at(place)))) {
              held.put(place, Optional.ofNullable(before));
            }
          });
      if (held.size() == known) {
        return false;
      }
      trace = trials.trace(trials.holding(new TreeMap<>(held), waiting.rule(), trials.root()));
    }
    return true;
  }

  /** The entries of some branches that a revert wrote after a cause, each with the edit. */
  private Map<StateRecord, Change> rewritten(List<Branch> branches, Change cause) {
    Map<StateRecord, Change> edits = new HashMap<>();
    reads.<RecordId>completeEach(
        branches.stream().flatMap(branch -> branch.records().stream()).distinct().toList(),
        id -> {
          StateRecord entry = reads.record(id);
          if (entry != null
              && entry.time() > cause.time()
              && SwitchRelations.isWritten(entry.tuple().relation())) {
            Optional.ofNullable(revertedBy(past.triggers(entry).getLast()))
                .filter(edit -> !edit.equals(cause))
                .ifPresent(edit -> edits.put(entry, edit));
          }
        });
    return edits;
  }

  /** The edit before this one, if the two leave their line as it was. */
  private @Nullable Change revertedBy(StateRecord origin) {
    StateRecord edit = origin.source() instanceof Source.Line ? past.previous(origin) : null;
    if (edit == null || edit.time() <= past.firstState()) {
      return null;
    }
    StateRecord before = past.previous(edit);
    return Objects.equals(Fact.heldAfter(origin), before == null ? null : Fact.heldAfter(before))
        ? new BaseChanges(past).of(edit)
        : null;
  }
}
