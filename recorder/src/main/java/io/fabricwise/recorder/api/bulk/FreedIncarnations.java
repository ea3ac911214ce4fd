package io.fabricwise.recorder.api.bulk;

import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.query.ClusterHistory;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Finds the streams of one request that retention has freed. Their ids stay expired, so a line for
 * one can only be a line that is sent again.
 */
final class FreedIncarnations {
  private final ClusterHistory history;

  /** When the next incarnation began, for each stream that has been asked about and is freed. */
  private final Map<StreamId, OptionalLong> ends = new HashMap<>();

  FreedIncarnations(ClusterHistory history) {
    this.history = history;
  }

  /** Makes one read for all of them. */
  void lookUp(Collection<StreamId> streams) {
    List<StreamId> unknown =
        streams.stream()
            .filter(each -> each.incarnation() > 1 && !ends.containsKey(each))
            .distinct()
            .toList();
    if (unknown.isEmpty()) {
      return;
    }
    List<Result<StateRecord>> found =
        history.read(
            unknown.stream().map(each -> ClusterHistory.coverageOf(each.device(), 0)).toList());
    for (int i = 0; i < unknown.size(); i++) {
      ends.put(unknown.get(i), endIfFreed(unknown.get(i).incarnation(), found.get(i).coverage()));
    }
  }

  /** Empty unless the stream has been looked up, and has been freed. */
  OptionalLong endOf(StreamId stream) {
    return ends.getOrDefault(stream, OptionalLong.empty());
  }

  private static OptionalLong endIfFreed(long incarnation, Coverage coverage) {
    return coverage.lives().stream()
        .filter(life -> life.incarnation() >= incarnation)
        .limit(1)
        .filter(
            next ->
                next.incarnation() > incarnation
                    && coverage.forgotten().spent().contains(incarnation))
        .mapToLong(Coverage.Life::began)
        .findFirst();
  }
}
