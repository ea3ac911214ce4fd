package io.fabricwise.diagnosis.causes;

import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.HeaderSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Old lines may end a loss by themselves, as default denies do, while each change that began the
 * loss ends only its own part of it. Those changes are then the causes.
 */
final class WhatBeganIt {
  private WhatBeganIt() {}

  static Solution addedTo(Solution found, Trials trials, LossOnset onset) {
    Predicate<Trial.Undo> beganIt = undo -> onset.includes(undo.change(), undo.branch());
    if (!onset.mayHaveWorked()
        || found.proofs().isEmpty()
        || found.proofs().stream().anyMatch(proof -> proof.undone().stream().allMatch(beganIt))
        || (found.size() == 1 && found.causes().stream().anyMatch(beganIt))) {
      return found;
    }
    List<Trial> steps = new ArrayList<>(found.steps());
    Trial latest = trials.root();
    while (!latest.trace().failing().isEmpty()) {
      Trial parent = latest;
      Branch branch = parent.trace().failing().getFirst();
      Optional<Trial> better =
          trials.extend(parent, change -> onset.includes(change, branch)).stream()
              .filter(child -> savesSomeHeaders(parent, child) || passesTheDeny(parent, child))
              .findFirst();
      if (better.isEmpty()) {
        return found;
      } else if (!parent.undone().isEmpty()) {
        steps.add(parent);
      }
      latest = better.get();
    }
    List<Trial.Undo> more =
        latest.undone().stream().filter(undo -> !found.changes().contains(undo.change())).toList();
    if (latest.undone().size() < 2 || more.isEmpty() || !latest.delivered()) {
      return found;
    } else if (found.size() == 1) {
      // No relation says "this line, or else all of those".
      return new Solution(latest.undone(), CauseRelation.EACH_SUFFICIENT, List.of(latest), steps);
    }
    return new Solution(
        Stream.concat(found.causes().stream(), more.stream()).toList(),
        CauseRelation.EACH_SUFFICIENT,
        Stream.concat(found.proofs().stream(), Stream.of(latest)).toList(),
        steps);
  }

  private static boolean savesSomeHeaders(Trial parent, Trial child) {
    return losesFewer(parent, child, _ -> true);
  }

  /** The packets may still be lost further on, or on the other paths. */
  private static boolean passesTheDeny(Trial parent, Trial child) {
    Branch branch = child.last().branch();
    return branch.outcome() == Outcome.ACL_DENY
        && Steering.reaches(child.trace(), branch)
        && Branch.sent(parent.trace().failing()).contains(Branch.sent(child.trace().failing()))
        && losesFewer(parent, child, other -> other.site().equals(branch.site()));
  }

  private static boolean losesFewer(Trial parent, Trial child, Predicate<Branch> among) {
    HeaderSet before = Branch.sent(parent.trace().failing().stream().filter(among).toList());
    HeaderSet after = Branch.sent(child.trace().failing().stream().filter(among).toList());
    return before.contains(after) && !after.contains(before);
  }
}
