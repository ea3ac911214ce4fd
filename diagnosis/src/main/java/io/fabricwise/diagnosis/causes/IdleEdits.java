package io.fabricwise.diagnosis.causes;

import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.model.Source;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Edits of a faulty line that leave the same packets lost in the same way, as a new priority or its
 * removal may. A replay has to undo them to get back past the fault, but they are no part of it.
 */
final class IdleEdits {
  private static final double EPSILON = 1e-9;

  private IdleEdits() {}

  static Set<Change> among(Solution solution, Trials trials) {
    return solution.proofs().stream()
        .filter(proof -> proof.undone().size() > 1)
        .flatMap(proof -> proof.undone().stream().filter(undo -> isIdle(undo, proof, trials)))
        .map(Trial.Undo::change)
        .collect(Collectors.toSet());
  }

  private static boolean isIdle(Trial.Undo edit, Trial proof, Trials trials) {
    List<Trial.Undo> withOldText =
        proof.undone().stream().filter(other -> !isEarlierText(other, edit)).toList();
    if (withOldText.size() == proof.undone().size()) {
      return false;
    }
    List<Trial.Undo> withNewText = withOldText.stream().filter(each -> !each.equals(edit)).toList();
    // The recorded trace has the unused headers too, which every replay leaves out.
    Trace now =
        withNewText.isEmpty()
            ? trials.trace(trials.root().world())
            : trials.run(withNewText).trace();
    // Only an entry that drops the packets shows all that the new text does to them.
    return now.failing().stream()
            .allMatch(
                branch ->
                    branch.outcome() == Outcome.ACL_DENY || branch.outcome() == Outcome.DISCARD)
        && loseAlike(trials.run(withOldText).trace(), now);
  }

  /** A removal counts: it leaves the line an empty text. */
  private static boolean isEarlierText(Trial.Undo one, Trial.Undo edit) {
    return one.change().record().source() instanceof Source.Line
        && edit.change().record().source() instanceof Source.Line
        && DeviceKey.of(one.change().record()).equals(DeviceKey.of(edit.change().record()))
        && Change.ORDER.compare(one.change(), edit.change()) < 0;
  }

  private static boolean loseAlike(Trace one, Trace other) {
    Map<List<Object>, HeaderSet> first = lost(one);
    Map<List<Object>, HeaderSet> second = lost(other);
    // A port's share depends on how many others the filters name.
    boolean weighAlike =
        Branch.sent(one.failing()).parts().stream().allMatch(HeaderSpace::isEveryService);
    return (!weighAlike || Math.abs(one.lostShare() - other.lostShare()) < EPSILON)
        && first.keySet().equals(second.keySet())
        && first.entrySet().stream()
            .allMatch(
                each -> {
                  HeaderSet theirs = second.getOrDefault(each.getKey(), HeaderSet.NONE);
                  return theirs.contains(each.getValue()) && each.getValue().contains(theirs);
                });
  }

  /** By switch and outcome. */
  private static Map<List<Object>, HeaderSet> lost(Trace trace) {
    Map<List<Object>, HeaderSet> lost = new HashMap<>();
    for (Branch branch : trace.failing()) {
      lost.merge(
          List.of(branch.last().device(), branch.outcome()),
          Branch.sent(List.of(branch)),
          HeaderSet::union);
    }
    return lost;
  }
}
