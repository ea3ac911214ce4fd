package io.fabricwise.diagnosis.causes;

import com.google.common.base.Suppliers;
import io.fabricwise.diagnosis.control.BaseChanges;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.replay.Counterfactual;
import io.fabricwise.diagnosis.trace.Probe;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * An edit that makes no difference to the packets, as a new ticket number does, repeats any fault
 * of the text before it. The edit that brought that text still stands.
 */
final class StandingEdits {
  private static final int MAX_IDLE_EDITS = 100;

  private final ControlHistory past;
  private final Trial parent;
  private final Supplier<Set<Probe>> looks;

  StandingEdits(ControlHistory past, Trial parent) {
    this.past = past;
    this.parent = parent;
    looks = Suppliers.memoize(() -> Trial.probes(parent.hops()));
  }

  /** The undo of the line's last edit that did make a difference, if this one made none. */
  Optional<Trial.Undo> beneath(Trial.Undo latest) {
    Trial.Undo undo = latest;
    while (undo.overwrites().size() < MAX_IDLE_EDITS) {
      Trial.Undo later = undo;
      Optional<Change> earlier = past.reads().complete(() -> repeatedBy(later));
      if (earlier.isEmpty()) {
        break;
      }
      undo = later.backTo(earlier.get());
    }
    return Optional.of(undo).filter(found -> !found.overwrites().isEmpty());
  }

  private Optional<Change> repeatedBy(Trial.Undo later) {
    return new BaseChanges(past)
        .overwrittenBy(later.change())
        .filter(earlier -> !parent.world().undone().contains(earlier) && isIdle(later));
  }

  private boolean isIdle(Trial.Undo undo) {
    List<Change> undone = Trial.changes(parent.with(undo));
    return new Counterfactual(past, undone).differences(parent.world(), looks.get()).isEmpty();
  }
}
