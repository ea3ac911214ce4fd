package io.fabricwise.diagnosis.causes;

import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.replay.Counterfactual;
import io.fabricwise.diagnosis.replay.UnheardChange;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Lines that a failure left with nothing to write, such as the shutdown of a link that was down. A
 * rollout that writes nothing leaves no record of how far it has got, so such a line may not yet be
 * needed for the loss.
 */
final class UnwrittenLines {
  private final ControlHistory past;
  private final Trials trials;

  UnwrittenLines(ControlHistory past, Trials trials) {
    this.past = past;
    this.trials = trials;
  }

  /** Whether the other undos of a set are enough, unless such a line has been rolled out. */
  boolean areIn(Trial proof) {
    return proof.undone().size() > 1
        && proof.undone().stream().anyMatch(undo -> mayBeNeedless(undo, proof));
  }

  private boolean mayBeNeedless(Trial.Undo undo, Trial proof) {
    Change line = undo.change();
    if (!(line.record().source() instanceof Source.Line)
        || proof.without(undo).stream()
            .map(other -> other.change().record())
            .noneMatch(
                other -> other.source() instanceof Source.Event && other.time() < line.time())) {
      return false;
    }
    Trial rest = trials.run(proof.without(undo));
    return !rest.trace().failing().isEmpty()
        && !hasWritten(line, rest.failingProbes())
        && trials.trace(new UnheardChange(rest.world(), line)).delivered();
  }

  private boolean hasWritten(Change line, Set<Probe> probes) {
    var without = new Counterfactual(past, List.of(line));
    Set<StateRecord> written = new HashSet<>();
    past.reads()
        .<Probe>completeEach(
            probes,
            probe ->
                written.addAll(
                    past.reads()
                        .filter(
                            past.state().versions(Query.of(probe), line.time() - 1, false),
                            without::cites)));
    return !written.isEmpty();
  }
}
