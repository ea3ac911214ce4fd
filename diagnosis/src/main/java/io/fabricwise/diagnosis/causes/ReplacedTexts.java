package io.fabricwise.diagnosis.causes;

import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.replay.Counterfactual;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.packet.Outcome;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Edits that were overwritten while the packets still arrived. The text from before such an edit
 * may happen to cover today's fault, but what the edit did is long gone.
 */
final class ReplacedTexts {
  private ReplacedTexts() {}

  /** The trials whose last undo is no such edit, or all of them if nothing else ends the loss. */
  static List<Trial> leftOutOf(List<Trial> enough, ControlHistory past, LossOnset onset) {
    if (enough.size() < 2) {
      return enough;
    }
    List<Trial> standing =
        past.reads()
            .complete(
                () ->
                    past.reads()
                        .filter(enough, it -> !isGone(it.last(), past, onset) || costASlot(it)));
    return standing.isEmpty() ? enough : standing;
  }

  /** A route that an edit took from a full table stays out, though the line is written again. */
  private static boolean costASlot(Trial trial) {
    return trial.last().branch().outcome() == Outcome.TABLE_FULL
        && trial.last().removals().stream()
            .anyMatch(new Counterfactual(trial.world().past(), trial.last().changes())::cites);
  }

  private static boolean isGone(Trial.Undo undo, ControlHistory past, LossOnset onset) {
    StateRecord edit = undo.change().record();
    if (!(edit.source() instanceof Source.Line)) {
      return false;
    }
    StateRecord before = past.previous(edit);
    if (before == null) {
      return false;
    }
    List<StateRecord> versions = past.reads().versions(edit, past.time());
    StateRecord present = past.restatements(versions.getLast()).getFirst();
    Set<Boolean> kept = kept(Fact.heldAfter(present), Fact.heldAfter(before), Fact.heldAfter(edit));
    return present.time() < onset.time()
        && kept.contains(false)
        && (!kept.contains(true)
            || matter(versions.subList(versions.indexOf(edit) + 1, versions.size()), undo, past));
  }

  /** For each thing that an edit changed, whether the line still has it. */
  private static Set<Boolean> kept(@Nullable Tuple now, @Nullable Tuple from, @Nullable Tuple to) {
    if (now == null || from == null || to == null) {
      return Set.of((now == null) == (to == null));
    }
    return to.shape().valueNames().stream()
        .filter(field -> !Objects.equals(from.find(field), to.find(field)))
        .map(field -> Objects.equals(now.find(field), to.find(field)))
        .collect(Collectors.toSet());
  }

  /** Whether a line's later texts have changed any entry that the lost packets meet. */
  private static boolean matter(List<StateRecord> later, Trial.Undo undo, ControlHistory past) {
    return !new Counterfactual(past, List.of(new Change.Edit(later)))
        .differences(new Counterfactual(past, List.of()), Trial.probes(undo.branch().hops()))
        .isEmpty();
  }
}
