package io.fabricwise.recorder.streams.replica;

import static io.fabricwise.model.Times.SECOND;

import io.fabricwise.recorder.streams.Host;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * How much is written to each shard here. Moving a shard copies all its history, so the window is
 * long: five times the patience with a dead node, which is ten minutes by default.
 */
public final class ShardLoads {
  /** A small record costs about as much processor time as this many bytes of packets. */
  private static final int BYTES_FOR_AN_ENTRY = 300;

  private static final long REPORT_INTERVAL = 2 * SECOND;

  private final Host host;
  private final Replica replica;
  private long windowBegan;
  private long reportedAt;
  private Map<Integer, Long> perSecond = Map.of();

  public ShardLoads(Host host, Replica replica) {
    this.host = host;
    this.replica = replica;
    windowBegan = host.now();
    reportedAt = windowBegan;
  }

  static long of(long entries, long bytes) {
    return BYTES_FOR_AN_ENTRY * entries + bytes;
  }

  /** The last whole window's. */
  public Map<Integer, Long> latest() {
    return perSecond;
  }

  /** The same, or nothing if they were reported lately. */
  public Map<Integer, Long> takeReport() {
    long seconds = (host.now() - windowBegan) / SECOND;
    if (seconds >= 5L * host.map().replaceAfterSeconds()) {
      windowBegan = host.now();
      perSecond =
          IntStream.range(0, host.map().shards().size())
              .filter(shard -> host.map().shards().get(shard).involves(host.name()))
              .boxed()
              .collect(
                  Collectors.toMap(shard -> shard, shard -> replica.takeLoad(shard) / seconds));
    }
    if (host.now() - reportedAt < REPORT_INTERVAL) {
      return Map.of();
    }
    reportedAt = host.now();
    return perSecond;
  }
}
