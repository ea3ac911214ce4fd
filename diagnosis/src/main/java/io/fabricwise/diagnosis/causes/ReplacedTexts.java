package io.fabricwise.diagnosis.causes;

import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import java.util.List;
import java.util.Objects;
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
                        .filter(enough, it -> !isGone(it.last().change().record(), past, onset)));
    return standing.isEmpty() ? enough : standing;
  }

  private static boolean isGone(StateRecord edit, ControlHistory past, LossOnset onset) {
    if (!(edit.source() instanceof Source.Line)) {
      return false;
    }
    StateRecord before = past.previous(edit);
    if (before == null) {
      return false;
    }
    StateRecord present =
        past.restatements(past.reads().versions(edit, past.time()).getLast()).getFirst();
    return !keeps(Fact.heldAfter(present), Fact.heldAfter(before), Fact.heldAfter(edit))
        && present.time() < onset.time();
  }

  /** Whether a line still has all that an edit of it changed. */
  private static boolean keeps(@Nullable Tuple now, @Nullable Tuple from, @Nullable Tuple to) {
    if (now == null || from == null || to == null) {
      return (now == null) == (to == null);
    }
    return to.shape().valueNames().stream()
        .filter(field -> !Objects.equals(from.find(field), to.find(field)))
        .allMatch(field -> Objects.equals(now.find(field), to.find(field)));
  }
}
