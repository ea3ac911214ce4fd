package io.fabricwise.diagnosis.causes;

import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.compare.Candidates;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.Rulebook;
import io.fabricwise.diagnosis.replay.Counterfactual;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.model.answer.CauseRelation;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Holds the blame of a deploy to the versions that really ran. A replay keeps the later edits that
 * stand by themselves, so the rules that it runs may be a mix.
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
    if (!(cause.change() instanceof Change.Deploy deploy)
        || !proof.world().undone().contains(deploy)) {
      return true;
    }
    Set<Change> undone = new LinkedHashSet<>(proof.world().undone());
    if (!undone.addAll(rulebook.releases().after(deploy)) || cause.steps().isEmpty()) {
      return true;
    }
    undone.removeIf(
        each -> each instanceof Change.KeptText kept && kept.text().deploy().equals(deploy));
    Counterfactual before = new Counterfactual(past, undone);
    undone.remove(cause.change());
    Counterfactual after = new Counterfactual(past, undone);
    Set<Probe> looks = Trial.probes(cause.branch().hops());
    return !past.reads().complete(() -> before.differences(after, looks)).isEmpty()
        || trials.delivers(before.undone());
  }

  /** Where a faulty rule has moved to another app, it takes a rollback of both to end the loss. */
  Solution withHeirs(Solution found) {
    Map<Change, Trial.Undo> causes = new LinkedHashMap<>();
    for (Trial.Undo cause : found.causes()) {
      causes.put(cause.change(), cause);
      for (Trial proof : found.proofs()) {
        for (Change.RuleText heir : neededHeirs(cause.change(), proof)) {
          var candidate =
              new Candidates.Candidate(heir.deploy(), List.of(heir.rule()), List.of(), false);
          causes.putIfAbsent(heir.deploy(), new Trial.Undo(candidate, cause.branch(), List.of()));
        }
      }
    }
    return causes.keySet().equals(found.changes())
        ? found
        : found.with(List.copyOf(causes.values()), CauseRelation.EACH_SUFFICIENT);
  }

  /** Of each other app whose rules a proof has to undo with a cause, the first such edit. */
  private List<Change.RuleText> neededHeirs(Change cause, Trial proof) {
    if (!(cause instanceof Change.Deploy deploy)) {
      return List.of();
    }
    Map<String, List<Change.RuleText>> byApp =
        proof.undone().stream()
            .filter(undo -> undo.change().equals(cause))
            .flatMap(undo -> undo.reverted().stream())
            .flatMap(step -> step.along().stream())
            .collect(
                Collectors.groupingBy(
                    text -> text.deploy().app(), TreeMap::new, Collectors.toList()));
    byApp.remove(deploy.app());
    return byApp.values().stream()
        .filter(
            texts -> !trials.delivers(Sets.difference(proof.world().undone(), Set.copyOf(texts))))
        .map(texts -> Collections.min(texts, Change.ORDER))
        .toList();
  }
}
