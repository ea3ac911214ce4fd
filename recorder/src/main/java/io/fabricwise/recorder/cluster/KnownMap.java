package io.fabricwise.recorder.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.Placement;
import io.fabricwise.model.codec.Json;
import java.io.IOException;

/** The map that a node acts on. It is on the node's disk first. Safe on any thread. */
public final class KnownMap {
  /** Where the map outlives the process. */
  public interface Disk {
    /** Returns once the map is synced. */
    void write(ClusterMap map) throws IOException;
  }

  private record Current(ClusterMap map, Placement placement, ByteString json, long digest) {
    Current(ClusterMap map) {
      this(
          map,
          map.placement(),
          ByteString.copyFromUtf8(Json.write(map)),
          Hashing.murmur3_128().hashString(Json.write(map.withoutAddresses()), UTF_8).asLong());
    }
  }

  private final Disk disk;
  private final ClusterMap first;
  private volatile Current current;

  public KnownMap(ClusterMap saved, Disk disk) {
    this(saved, saved, disk);
  }

  private KnownMap(ClusterMap first, ClusterMap used, Disk disk) {
    this.first = first;
    this.disk = disk;
    current = new Current(used);
  }

  /**
   * For an empty disk in a cluster that has changed. The map in its folder may be stale, or from
   * elsewhere. So it has version 0, and serves only to find a peer that has the real one.
   */
  public static KnownMap awaited(ClusterMap inFolder, Disk disk) {
    return new KnownMap(inFolder, inFolder.numbered(0), disk);
  }

  public boolean isAwaited() {
    return map().version() == 0;
  }

  /** The map that it began with, under its own version. */
  public ClusterMap first() {
    return first;
  }

  /** Tells two maps of one version apart. */
  public long digest() {
    return current.digest();
  }

  public ClusterMap map() {
    return current.map();
  }

  public Placement placement() {
    return current.placement();
  }

  public ByteString json() {
    return current.json();
  }

  public Disk disk() {
    return disk;
  }

  /** For the protocol's thread, once the map is on the disk. */
  public void set(ClusterMap map) {
    current = new Current(map);
  }
}
