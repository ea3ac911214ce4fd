package io.fabricwise.recorder.streams.catchup;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.StreamHash;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.store.Stub;
import io.fabricwise.recorder.store.blockstore.BlockStoreException;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.recorder.streams.replica.StreamEnd;
import io.fabricwise.wire.peer.Head;
import io.fabricwise.wire.peer.Ping;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows the devices of which two replicas have confirmed different entries under one id, as they
 * can after a voter has forgotten its vote. No rule can choose, so both stay, and the device is
 * left out of answers until an operator empties a node.
 *
 * <p>The replica that finds a split tells every node in its pings. A node that restarts compares
 * again as it catches up. So what it found, and what was found of it, stands until it has done so.
 *
 * <p>{@link Leftovers} keeps them on the disk, and says what a node reports from there: after a
 * restart, and of a device that has left it, on which it does not catch up.
 */
public final class Splits {
  private static final Logger LOG = LoggerFactory.getLogger(Splits.class);

  private static final class Peer {
    long run;

    /** The streams that differ from this node's, each with the run in which they last did. */
    final Map<StreamId, Long> found = new HashMap<>();

    /** The devices that its pings have named. */
    final Set<String> told = new HashSet<>();
  }

  private final Host host;
  private final Map<String, Peer> peers = new TreeMap<>();
  private Set<String> remembered = Set.of();
  private SortedSet<String> found = Collections.emptySortedSet();
  private volatile Set<String> devices = Set.of();

  public Splits(Host host) {
    this.host = host;
  }

  /** Whichever node has found them. Safe on any thread. */
  public Set<String> devices() {
    return devices;
  }

  /** Those that this node has found. */
  public SortedSet<String> found() {
    return found;
  }

  /** The peers from which this node differs. */
  List<String> differing() {
    Set<String> all =
        new TreeSet<>(Maps.filterValues(peers, peer -> !peer.found.isEmpty()).keySet());
    remembered.forEach(device -> all.addAll(host.peersOf(device)));
    return List.copyOf(all);
  }

  /** The devices that were split once, and are not yet known to be whole again. */
  void setRemembered(Set<String> names) {
    if (!names.equals(remembered)) {
      remembered = names;
      publish();
    }
  }

  public void onPing(String from, Ping ping) {
    Peer peer = peer(from);
    peer.run = ping.getRun();
    boolean changed = peer.told.addAll(ping.getSplitList());
    if (ping.getCaughtUp() && !(peer.told.isEmpty() && peer.found.isEmpty())) {
      changed |= peer.told.retainAll(Set.copyOf(ping.getSplitList()));
      changed |= peer.found.values().removeIf(run -> run != peer.run);
    }
    if (changed) {
      publish();
    }
  }

  public void followMap() {
    if (peers.keySet().retainAll(host.peers())) {
      publish();
    }
  }

  /**
   * Whether the peer's confirmed part is known to differ from this node's.
   *
   * @param entries some that the peer has confirmed, from {@code firstSeq} on. A longer part is
   *     compared only if these bridge the difference
   */
  boolean compare(
      String from, @Nullable StreamLog log, Head head, long firstSeq, List<ByteString> entries) {
    if (log == null || !isComparable(log.id())) {
      return false;
    }
    // Packets are too many to hash twice, so they are compared once the copy has been taken.
    List<ByteString> bridge = log.id().kind() == StreamKind.STATE ? entries : List.of();
    if (differs(log, head, firstSeq, bridge)) {
      onFound(from, log.id());
    }
    return peer(from).found.containsKey(log.id());
  }

  void onFound(String from, StreamId id) {
    Peer peer = peer(from);
    if (peer.found.put(id, peer.run) == null) {
      LOG.error(
          "{}: {} has confirmed other entries than this node; keeping both. See \"Split histories\" in docs/replication.md",
          id,
          from);
      publish();
    }
  }

  /** Whether a peer's hash of its first confirmed changes shows it. This reads blocks. */
  static boolean differsAt(StreamLog log, long seq, long hash) {
    if (log.id().kind() != StreamKind.STATE || seq <= 0 || seq > log.confirmed().length()) {
      return false;
    }
    try {
      StreamLog.Past own = log.pastAt(seq);
      return own.seq() == seq && own.hash() != hash;
    } catch (BlockStoreException damaged) {
      LOG.error("{}: cannot read entry {}, to compare it with a peer's", log.id(), seq, damaged);
      return false;
    }
  }

  /** Whether the head alone shows it. */
  boolean differs(StreamLog log, Head head) {
    return isComparable(log.id()) && differs(log, head, 0, List.of());
  }

  /** A restore gives counts and packets hashes that depend on what fitted on each node. */
  boolean isComparable(StreamId id) {
    return id.kind() == StreamKind.STATE
        || host.store().origin().filter(origin -> origin.mayHold(id)).isEmpty();
  }

  private static boolean differs(
      StreamLog log, Head head, long firstSeq, List<ByteString> entries) {
    if (log.confirmed().isNothing() || StreamEnd.NONE.covers(StreamEnd.confirmed(head))) {
      return false;
    } else if (log.began() != head.getBegan()) {
      return true;
    }
    long own = log.confirmed().length();
    long theirs = head.getConfirmedLength();
    if (theirs <= own) {
      return theirs == own && log.hashAt(own) != head.getConfirmedHash();
    } else if (firstSeq > own + 1 || firstSeq + entries.size() - 1 != theirs) {
      return false;
    }
    long hash = log.hashAt(own);
    for (ByteString entry : entries.subList((int) (own + 1 - firstSeq), entries.size())) {
      // A stub's hash is that of its run's end, whatever came before.
      if (Stub.is(entry)) {
        return false;
      }
      hash = StreamHash.next(hash, entry);
    }
    return hash != head.getConfirmedHash();
  }

  private Peer peer(String name) {
    return peers.computeIfAbsent(name, _ -> new Peer());
  }

  private void publish() {
    found = new TreeSet<>(remembered);
    peers.values().forEach(peer -> peer.found.keySet().forEach(id -> found.add(id.device())));
    Set<String> all = new HashSet<>(found);
    peers.values().forEach(peer -> all.addAll(peer.told));
    devices = Set.copyOf(all);
  }
}
