package io.fabricwise.diagnosis.causes;

import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.Rulebook;
import io.fabricwise.diagnosis.replay.Counterfactual;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.model.answer.CauseRelation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Holds the blame of a deploy to the versions that really ran. A replay keeps the later deploys
 * that stand by themselves, so the rules that it runs may be a mix.
 */
final class WholeVersions {
  private final ControlHistory past;
  private final Rulebook rulebook;
  private final Trials trials;

  WholeVersions(ControlHistory past, Trials trials) {
    this.past = past;
    this.trials = trials;
    rulebook = past.rulebook();
  }

  /** Whether the whole versions before and after a cause treat these packets differently. */
  boolean bearOut(Trial.Undo cause, Trial proof) {
    List<Rulebook.Named> own = rulebook.changedBy(cause.change());
    List<Change> later = rulebook.releases().after(cause.change());
    if (!proof.world().undone().contains(cause.change())
        || later.stream()
            .filter(each -> !proof.world().undone().contains(each))
            .allMatch(each -> own.containsAll(rulebook.changedBy(each)))) {
      return true;
    }
    List<Change> undone = new ArrayList<>(proof.world().undone());
    undone.addAll(later);
    Counterfactual before = new Counterfactual(past, undone);
    undone.remove(cause.change());
    Counterfactual after = new Counterfactual(past, undone);
    Set<Probe> looks = Trial.probes(cause.branch().hops());
    return !past.reads().complete(() -> before.differences(after, looks)).isEmpty()
        || trials.trace(before).delivered();
  }

  /** Where a faulty rule has moved to another app, it takes a rollback of both to end the loss. */
  Solution withHeirs(Solution found) {
    Map<Change, Trial.Undo> causes = new LinkedHashMap<>();
    for (Trial.Undo cause : found.causes()) {
      causes.put(cause.change(), cause);
      for (Change heir : rulebook.releases().heirs(cause.change())) {
        if (cause.changes().contains(heir)) {
          causes.putIfAbsent(heir, Trial.Undo.of(heir, cause.branch()));
        }
      }
    }
    return causes.keySet().equals(found.changes())
        ? found
        : found.with(List.copyOf(causes.values()), CauseRelation.EACH_SUFFICIENT);
  }
}
