package io.fabricwise.diagnosis.causes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Incident;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.model.StateRecord;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which changes took effect on a branch as its loss began, or later, whenever they were made. */
final class LossOnset {
  private final ControlHistory past;
  private final @Nullable Long began;
  private final Branch first;
  private final IdentityHashMap<Branch, Set<StateRecord>> origins = new IdentityHashMap<>(2);

  LossOnset(ControlHistory past, Incident incident) {
    this.past = past;
    began = incident.began();
    first = incident.trace().failing().getFirst();
  }

  @Nullable Long began() {
    return began;
  }

  /** Whether the loss is known to have begun no sooner than a record. */
  boolean cameAfter(StateRecord record) {
    return began != null && record.time() <= time();
  }

  /** False if the loss is as old as the first state. */
  boolean mayHaveWorked() {
    return began == null || began > past.firstState();
  }

  boolean includes(Change change, Branch branch) {
    return began != null && (change.time() >= began || origins(branch).contains(change.record()));
  }

  /** When the earliest of them was made. Until then the pair worked. */
  long time() {
    return began == null
        ? 0
        : origins(first).stream().mapToLong(StateRecord::time).reduce(began, Math::min);
  }

  private Set<StateRecord> origins(Branch branch) {
    return origins.computeIfAbsent(
        branch,
        _ -> {
          Set<StateRecord> found = new HashSet<>();
          long worked = requireNonNull(began) - 1;
          past.reads()
              .<Probe>completeEach(
                  Sets.filter(
                      Trial.probes(branch.hops()),
                      probe -> !past.state().isUnchangedSince(Query.of(probe), worked)),
                  probe ->
                      past.reads()
                          .<StateRecord>each(
                              past.turns(Query.of(probe), worked),
                              turn -> found.addAll(past.triggers(turn))));
          return found;
        });
  }
}
