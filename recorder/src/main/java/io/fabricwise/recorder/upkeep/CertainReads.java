package io.fabricwise.recorder.upkeep;

import io.fabricwise.model.StreamKind;
import io.fabricwise.model.history.ForwardingHistory;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.store.Allowance;
import io.fabricwise.recorder.store.LocalHistory;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.streams.Streams;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The history as one call of a mark reads it: from replicas that lack nothing that was acknowledged
 * before the call. A version that is still to come is not at risk.
 */
final class CertainReads extends ForwardingHistory<ClusterHistory> {
  private final LocalHistory local;
  private final Streams streams;

  /** Whether this node's own copy will do, so that a chain of citations needs no more rounds. */
  private final Map<String, Boolean> isCurrentHere = new HashMap<>();

  private @Nullable String unreadable;
  private boolean hasOverflowed;

  CertainReads(Store store, Streams streams, ClusterHistory cluster) {
    super(cluster);
    local = store.history(streams::now);
    this.streams = streams;
  }

  @Override
  public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
    refresh(reads.stream().map(Read::device).distinct().toList());
    List<Result<T>> results = new ArrayList<>();
    List<Integer> elsewhere = new ArrayList<>();
    try (Allowance batch = Allowance.current().part()) {
      for (Read<? extends T> read : reads) {
        Result<T> own =
            isCurrentHere.getOrDefault(read.device(), false)
                ? batch.whileCurrent(() -> local.<T>read(List.of(read)).getFirst())
                : Result.unreachable();
        // Asked after the read: a shard is deleted only once the map has taken it from this node.
        if (!(own.coverage().reachable() || own.hasOverflowed()) || !streams.holds(read.device())) {
          elsewhere.add(results.size());
        }
        results.add(own);
      }
    }
    if (!elsewhere.isEmpty()) {
      Iterator<Result<T>> others =
          history.<T>readCertain(elsewhere.stream().map(reads::get).toList()).iterator();
      elsewhere.forEach(place -> results.set(place, others.next()));
    }
    for (int i = 0; i < reads.size(); i++) {
      if (results.get(i).hasOverflowed()) {
        hasOverflowed = true;
      } else if (!results.get(i).coverage().reachable()) {
        unreadable = reads.get(i).device();
      }
    }
    return results;
  }

  private void refresh(List<String> devices) {
    List<String> unchecked =
        devices.stream().filter(it -> !isCurrentHere.containsKey(it) && streams.holds(it)).toList();
    if (unchecked.isEmpty()) {
      return;
    }
    try {
      Set<String> unsure =
          Marker.await(streams.refresh(unchecked, Set.of(StreamKind.STATE), Marker.REFRESH_MICROS));
      unchecked.forEach(device -> isCurrentHere.put(device, !unsure.contains(device)));
    } catch (IOException stopping) {
      throw new UncheckedIOException(stopping);
    }
  }

  /**
   * Whether all the reads since the last call fitted into memory. Throws if one failed otherwise.
   */
  boolean haveAllFitted() throws IOException {
    if (unreadable != null) {
      throw new IOException("cannot read what was cited of " + unreadable);
    }
    boolean fitted = !hasOverflowed;
    hasOverflowed = false;
    return fitted;
  }
}
