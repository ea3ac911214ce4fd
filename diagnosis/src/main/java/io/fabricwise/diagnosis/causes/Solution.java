package io.fabricwise.diagnosis.causes;

import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.model.answer.CauseRelation;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The outcome of a search.
 *
 * @param causes none if nothing was found to end or lessen the loss
 * @param proofs the trials that end the loss; none if the causes only lessen it
 * @param steps the trials whose candidates led there
 * @param unsettled switches at which another guess would alter it
 * @param possible what is a cause only by a guess there, whether or not the likeliest names it
 * @param tooLarge whether the search stopped at a limit, with sets still untried
 */
record Solution(
    List<Trial.Undo> causes,
    CauseRelation relation,
    List<Trial> proofs,
    List<Trial> steps,
    Set<String> unsettled,
    List<Trial.Undo> possible,
    boolean tooLarge) {
  Solution(List<Trial.Undo> causes, CauseRelation relation, List<Trial> proofs, List<Trial> steps) {
    this(causes, relation, proofs, steps, Set.of(), List.of(), false);
  }

  Solution dependingOn(Set<String> switches, List<Trial.Undo> guessed) {
    return new Solution(causes, relation, proofs, steps, switches, guessed, tooLarge);
  }

  Solution with(List<Trial.Undo> others, CauseRelation related) {
    return new Solution(others, related, proofs, steps, unsettled, possible, tooLarge);
  }

  Solution stoppedAtALimit() {
    return new Solution(causes, relation, proofs, steps, unsettled, possible, true);
  }

  Set<Change> changes() {
    return causes.stream().map(Trial.Undo::change).collect(Collectors.toSet());
  }

  /** The fewest undos that are known to end the loss. */
  int size() {
    return proofs.stream().mapToInt(proof -> proof.undone().size()).min().orElse(Integer.MAX_VALUE);
  }
}
