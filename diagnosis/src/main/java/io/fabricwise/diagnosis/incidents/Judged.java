package io.fabricwise.diagnosis.incidents;

import io.fabricwise.diagnosis.fabric.FabricView;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Reason;
import java.util.List;
import java.util.Set;

/**
 * What was found of one pair, and what that rests on.
 *
 * @param until where the shortest of the windows that were answered ends
 * @param asked when that was
 */
record Judged(List<Finding> found, Set<Missing> missing, Inputs inputs, long until, long asked) {
  /** While its inputs stay as they are, a pair is asked about again at this many times its age. */
  private static final int BACK_OFF = 8;

  static final Set<Reason> PASSING = Set.of(Reason.IN_FLIGHT, Reason.LAGGING, Reason.UNREACHABLE);

  /**
   * What the sweep and the counts show of a pair.
   *
   * @param shown equal for as long as they show the same
   * @param lastMove when it last came to a drop or left one
   * @param left when it left the drops in question
   * @param lastCame when it last came to any drop
   */
  record Inputs(List<?> shown, long lastMove, long left, long lastCame) {}

  /** No later change alters a loss that is over. */
  boolean isAlteredBy(long change) {
    return change > until && found.stream().anyMatch(it -> it.ended() == null);
  }

  /**
   * Time alone can change a finding: a failure outlasts a transient, a shut port stays unused, or a
   * missing record comes. That is the rarer the longer it has not happened.
   */
  boolean isDue(FabricView view) {
    if (until < inputs.lastMove) {
      return true;
    } else if (missing.isEmpty()) {
      return inputs.left > until
          && view.until() > until
          && view.until() - until >= lasts(until - inputs.lastMove);
    }
    long age = asked - inputs.lastMove;
    boolean onItsWay = missing.stream().anyMatch(it -> PASSING.contains(it.reason()));
    return view.history().now() - asked
        >= (onItsWay ? Math.min(age / BACK_OFF, Durations.TRANSIENT) : lasts(age));
  }

  private long lasts(long age) {
    return found.isEmpty()
        ? Math.min(age, Times.MINUTE)
        : Math.max(BACK_OFF * age, Durations.TRANSIENT);
  }
}
