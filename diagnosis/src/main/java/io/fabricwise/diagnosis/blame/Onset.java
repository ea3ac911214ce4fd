package io.fabricwise.diagnosis.blame;

import io.fabricwise.diagnosis.replay.Change;
import io.fabricwise.diagnosis.replay.Past;
import io.fabricwise.diagnosis.replay.Query;
import io.fabricwise.diagnosis.trace.Incident;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a change began the loss. It did if it came just before, or if it set off a route
 * that did: a commit can take minutes to reach the routers.
 */
final class Onset {
  private static final int MAX_STEPS = 64;

  private final Past past;
  private final long recent;
  private final @Nullable Long began;
  private final List<Query> routes;
  private @Nullable Set<RecordId> triggers;

  /**
   * @param recent the time from which a change can have begun the loss at once
   */
  Onset(Past past, Incident incident, long recent) {
    this.past = past;
    this.recent = recent;
    began = incident.began();
    routes =
        incident.trace().failing().getFirst().hops().stream()
            .flatMap(
                hop ->
                    hop.searches().stream()
                        .filter(search -> search.relation().equals(Relations.ROUTE))
                        .map(search -> new Query(hop.device(), Relations.ROUTE, search.filter())))
            .toList();
  }

  /** Whether packets were already being lost when the change was made. */
  boolean precedes(Change change) {
    return began != null && began < change.time();
  }

  boolean cameWith(Change change) {
    if (change.time() >= recent) {
      return true;
    } else if (triggers == null) {
      Set<RecordId> found = new HashSet<>();
      past.reads().<Query>completeEach(routes, query -> addTriggers(query, found));
      triggers = found;
    }
    return triggers.contains(change.record().id());
  }

  private void addTriggers(Query query, Set<RecordId> found) {
    List<StateRecord> changes =
        past.moment().versions(query, recent, false).stream()
            .filter(each -> each.time() > recent && each.time() <= recent + Past.CONVERGENCE)
            .toList();
    past.reads()
        .<StateRecord>each(
            changes,
            change -> {
              StateRecord record = change;
              for (int step = 0; record != null && step < MAX_STEPS; step++) {
                found.add(record.id());
                record =
                    !record.causes().isEmpty() && record.causes().getFirst() instanceof RecordId id
                        ? past.reads().record(id)
                        : null;
              }
            });
  }
}
