package io.fabricwise.recorder.api.bulk;

import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Incarnations;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.query.ClusterHistory;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the streams of one request that retention has freed. Their ids stay expired, so only a line
 * that is sent again can be acknowledged.
 */
final class FreedIncarnations {
  private final ClusterHistory history;

  /**
   * @param end when the next incarnation began
   * @param length how many records it had; null if it is too old to be listed
   */
  record Freed(long end, @Nullable Long length) {}

  private final Map<StreamId, Optional<Freed>> ends = new HashMap<>();

  /** Those of which the replica that answered holds less than its stubs count. */
  private final Map<StreamId, Freed> heldInPart = new HashMap<>();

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
    // A plain select could be answered from the cache, which may still list what was just freed.
    List<Result<StateRecord>> found =
        history.read(
            unknown.stream()
                .map(each -> new Read.Latest(ClusterHistory.coverageOf(each.device(), 0), 1))
                .toList());
    for (int i = 0; i < unknown.size(); i++) {
      StreamId stream = unknown.get(i);
      Coverage coverage = found.get(i).coverage();
      ends.put(stream, endIfFreed(stream.incarnation(), coverage));
      endIfHeldInPart(stream, coverage).ifPresent(end -> heldInPart.put(stream, end));
    }
  }

  /**
   * For a stream in which two replicas have found a hole. Only that tells a node that was away
   * while they freed it from one that is still copying it.
   */
  boolean explainsHoleIn(StreamId stream) {
    lookUp(List.of(stream));
    Freed end = heldInPart.get(stream);
    if (end != null) {
      ends.put(stream, Optional.of(end));
    }
    return of(stream).isPresent();
  }

  /** Empty unless the stream has been looked up, and may have been freed. */
  Optional<Freed> of(StreamId stream) {
    return ends.getOrDefault(stream, Optional.empty());
  }

  private static Optional<Freed> endIfHeldInPart(StreamId stream, Coverage coverage) {
    long length = coverage.forgotten().spent().lengths().getOrDefault(stream.incarnation(), 0L);
    if (RestoreGuard.lifeOf(stream, coverage).filter(own -> own.lastSeq() < length).isEmpty()) {
      return Optional.empty();
    }
    return coverage.lives().stream()
        .filter(life -> life.incarnation() > stream.incarnation())
        .findFirst()
        .map(next -> new Freed(next.began(), length));
  }

  private static Optional<Freed> endIfFreed(long incarnation, Coverage coverage) {
    Incarnations spent = coverage.forgotten().spent();
    Long length = spent.lengths().get(incarnation);
    return coverage.lives().stream()
        .filter(life -> life.incarnation() >= incarnation)
        .findFirst()
        .filter(next -> next.incarnation() > incarnation)
        // A device's first is never freed.
        .filter(
            _ ->
                length != null
                    || (incarnation < spent.unlistedBelow()
                        && incarnation > coverage.lives().getFirst().incarnation()))
        .map(next -> new Freed(next.began(), length));
  }
}
