package io.fabricwise.diagnosis.lists;

import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Reason;

/** A retirement excuses the gap that it opens, and no later one, such as a restore's. */
final class Retirements {
  private Retirements() {}

  /** For one that the device still holds at that time. */
  static boolean isSureAt(StateRecord retirement, Coverage coverage, long time) {
    long ownGap =
        coverage.lives().stream()
                .filter(life -> life.incarnation() == retirement.id().incarnation())
                .mapToLong(Coverage.Life::completeThrough)
                .reduce(retirement.time(), Math::max)
            + 1;
    return Relations.isRetirement(retirement)
        && coverage.holes().stream()
            .noneMatch(
                hole -> hole.reason() == Reason.GAP && ownGap < hole.from() && hole.from() <= time);
  }
}
