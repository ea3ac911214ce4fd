package io.fabricwise.recorder.streams;

import io.fabricwise.model.ClusterMap;
import io.fabricwise.recorder.cluster.KnownMap;
import io.fabricwise.recorder.store.StreamStore;
import io.fabricwise.recorder.store.StreamStore.Lane;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * All that the protocol uses of the world.
 *
 * @param loop runs the protocol's tasks one at a time, in order; any thread may hand it one
 * @param reader runs the reads that may wait for the disk, away from the loop
 */
public record Host(
    String name,
    KnownMap known,
    StreamStore store,
    Network network,
    Clocks clocks,
    RandomGenerator random,
    Executor loop,
    Executor reader) {

  long now() {
    return clocks.monotonic();
  }

  ClusterMap map() {
    return known.map();
  }

  List<String> replicasOf(String device) {
    return map().shardOf(device).nodes();
  }

  /** Whether this node holds the device or is copying it. */
  boolean keeps(String device) {
    return map().shardOf(device).involves(name);
  }

  /** The other replicas of a device. */
  List<String> peersOf(String device) {
    return replicasOf(device).stream().filter(node -> !node.equals(name)).toList();
  }

  List<String> peers() {
    return map().names().stream().filter(node -> !node.equals(name)).toList();
  }

  void afterSync(Lane lane, Runnable task) {
    store.sync(lane, () -> loop.execute(task));
  }

  void afterSyncOfBothLanes(Runnable task) {
    afterSync(Lane.STATE, () -> afterSync(Lane.PACKETS, task));
  }
}
