package io.fabricwise.diagnosis.causes;

import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.rules.forwarding.HeaderSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An old line may end a loss alone, as a default deny does, while each change that began the loss
 * ends only its own part of it. Each of those is a fault, with the old line as its joint cause.
 */
final class WhatBeganIt {
  private WhatBeganIt() {}

  static Solution addedTo(Solution found, Trials trials, LossOnset onset) {
    if (!onset.mayHaveWorked()
        || found.causes().stream().anyMatch(undo -> onset.includes(undo.change(), undo.branch()))) {
      return found;
    }
    List<Trial> steps = new ArrayList<>();
    Trial latest = trials.root();
    while (!latest.trace().failing().isEmpty()) {
      Trial parent = latest;
      Branch branch = parent.trace().failing().getFirst();
      Optional<Trial> better =
          trials
              .extend(
                  parent,
                  change -> !found.changes().contains(change) && onset.includes(change, branch))
              .stream()
              .filter(child -> savesSomeHeaders(parent, child))
              .findFirst();
      if (better.isEmpty()) {
        return found;
      }
      steps.add(parent);
      latest = better.get();
    }
    return latest.undone().size() < 2 || !latest.delivered()
        ? found
        : new Solution(
            Stream.concat(found.causes().stream(), latest.undone().stream()).toList(),
            CauseRelation.EACH_SUFFICIENT,
            Stream.concat(found.proofs().stream(), Stream.of(latest)).toList(),
            steps);
  }

  private static boolean savesSomeHeaders(Trial parent, Trial child) {
    HeaderSet before = Branch.sent(parent.trace().failing());
    HeaderSet after = Branch.sent(child.trace().failing());
    return before.contains(after) && !after.contains(before);
  }
}
