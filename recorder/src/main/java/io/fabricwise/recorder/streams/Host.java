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
 * @param diskStamp differs in a copy of the data folder that was made file by file. Never 0
 * @param loop runs the protocol's tasks one at a time, in order; any thread may hand it one
 * @param loopForVotes the same, as {@link LoopQueue.Precedence#PROMPT}
 * @param loopForPackets the same, as {@link LoopQueue.Precedence#PACKETS}
 * @param loopForCopies the same, as {@link LoopQueue.Precedence#COPIES}
 * @param reader runs the reads that may wait for the disk, away from the loop
 */
public record Host(
    String name,
    KnownMap known,
    StreamStore store,
    long diskStamp,
    DiskAnchor anchor,
    Network network,
    Clocks clocks,
    RandomGenerator random,
    Executor loop,
    Executor loopForVotes,
    Executor loopForPackets,
    Executor loopForCopies,
    Executor reader) {

  public long now() {
    return clocks.monotonic();
  }

  public ClusterMap map() {
    return known.map();
  }

  public List<String> replicasOf(String device) {
    return map().shardOf(device).nodes();
  }

  /** Whether this node holds the device or is copying it. */
  public boolean keeps(String device) {
    return map().shardOf(device).involves(name);
  }

  /** The other replicas of a device. */
  public List<String> peersOf(String device) {
    return replicasOf(device).stream().filter(node -> !node.equals(name)).toList();
  }

  public List<String> peers() {
    return map().names().stream().filter(node -> !node.equals(name)).toList();
  }

  public void afterSync(Lane lane, Runnable task) {
    store.sync(lane, () -> loop.execute(task));
  }

  public void afterSyncOfBothLanes(Runnable task) {
    afterSync(Lane.STATE, () -> afterSync(Lane.PACKETS, task));
  }
}
