package io.fabricwise.recorder.streams.catchup;

import io.fabricwise.model.StreamId;
import io.fabricwise.recorder.streams.catchup.Rejoining.Want;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/**
 * The streams of which an emptied node has copied all that is confirmed, and may take the rest only
 * once an absent node has returned. In the fetcher's queues they would come again with every fetch,
 * and the node would count as far behind on its other shards too.
 */
final class WaitingTails {
  private final Map<Integer, Map<Want, Goal>> byShard = new TreeMap<>();

  void add(int shard, String peer, StreamId id, Goal goal) {
    byShard
        .computeIfAbsent(shard, _ -> new LinkedHashMap<>())
        .merge(new Want(peer, id), goal, Goal::and);
  }

  /** Hands back those of the shards that wait no more. */
  void release(IntPredicate waits, BiConsumer<Want, Goal> to) {
    for (int shard : List.copyOf(byShard.keySet())) {
      if (!waits.test(shard)) {
        byShard.getOrDefault(shard, Map.of()).forEach(to);
        byShard.remove(shard);
      }
    }
  }
}
