package io.fabricwise.recorder.streams.catchup;

import static io.fabricwise.model.Times.SECOND;

import com.google.protobuf.ByteString;
import io.fabricwise.model.StreamId;
import io.fabricwise.recorder.store.StreamHash;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.store.Stub;
import io.fabricwise.recorder.streams.Host;
import io.fabricwise.recorder.streams.Network.Link;
import io.fabricwise.recorder.streams.replica.WireForms;
import io.fabricwise.wire.peer.Copies;
import io.fabricwise.wire.peer.Copy;
import io.fabricwise.wire.peer.Fetch;
import io.fabricwise.wire.peer.Head;
import io.fabricwise.wire.peer.PeerMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Finds out whether a peer's longer stream continues the one here. It reads the peer's further
 * entries, carries its own hash through them, and compares at the end. It stores none of them, and
 * has one fetch out at a time.
 */
final class Continuations {
  private static final int STREAMS_PER_FETCH = 64;
  private static final int FETCH_BYTES = 256 << 10;
  private static final long TIMEOUT = 5 * SECOND;

  enum Verdict {
    CONTINUES,
    DIFFERS,
    /** Retention has taken the entries that would tell. */
    UNKNOWN
  }

  /**
   * This node's hash, carried through the peer's entries up to a length. The goal stays where it
   * was at first, or a busy stream might never be caught up with.
   */
  private record Position(StreamLog own, String peer, long length, long hash, Head goal) {}

  private final Host host;
  private final BiConsumer<StreamId, Verdict> onVerdict;
  private final Map<StreamId, Position> open = new LinkedHashMap<>();
  private List<StreamId> asked = List.of();
  private long fetchId;
  private long sentAt;

  Continuations(Host host, BiConsumer<StreamId, Verdict> onVerdict) {
    this.host = host;
    this.onVerdict = onVerdict;
  }

  /** There is no verdict if the peer does not answer, or cannot read the entries. */
  void compare(String peer, Head theirs, StreamLog own) {
    long length = own.confirmed().length();
    open.putIfAbsent(own.id(), new Position(own, peer, length, own.hashAt(length), theirs));
  }

  void clear() {
    open.clear();
    asked = List.of();
  }

  void tick() {
    if (!asked.isEmpty() && host.now() - sentAt >= TIMEOUT) {
      String silent = peerOfTheFirst();
      open.values().removeIf(position -> position.peer().equals(silent));
      asked = List.of();
    }
    if (asked.isEmpty() && !open.isEmpty()) {
      fetch(peerOfTheFirst());
    }
  }

  private String peerOfTheFirst() {
    return open.values().iterator().next().peer();
  }

  private void fetch(String peer) {
    List<Map.Entry<StreamId, Position>> next =
        open.entrySet().stream()
            .filter(each -> each.getValue().peer().equals(peer))
            .limit(STREAMS_PER_FETCH)
            .toList();
    asked = next.stream().map(Map.Entry::getKey).toList();
    fetchId = host.random().nextLong();
    sentAt = host.now();
    Fetch.Builder fetch = Fetch.newBuilder().setId(fetchId).setMaxBytes(FETCH_BYTES);
    for (Map.Entry<StreamId, Position> each : next) {
      long length = each.getValue().length();
      Head.Builder head = WireForms.emptyHead(each.getKey()).toBuilder();
      fetch.addStreamsBuilder().setHead(head.setLength(length).setConfirmedLength(length));
    }
    host.network().send(peer, Link.STATE, PeerMessage.newBuilder().setFetch(fetch).build());
  }

  void onCopies(Copies copies) {
    if (asked.isEmpty() || copies.getId() != fetchId) {
      return;
    }
    asked = List.of();
    for (Copy copy : copies.getCopiesList()) {
      StreamId id = WireForms.id(copy.getHead());
      Position from = open.remove(id);
      if (from != null) {
        advance(id, from, copy);
      }
    }
    tick();
  }

  private static Verdict byItsPast(Position from, Copy copy) {
    if (copy.getPastSeq() == from.length()) {
      return copy.getPastHash() == from.hash() ? Verdict.CONTINUES : Verdict.DIFFERS;
    }
    return Splits.differsAt(from.own(), copy.getPastSeq(), copy.getPastHash())
        ? Verdict.DIFFERS
        : Verdict.UNKNOWN;
  }

  private void advance(StreamId id, Position from, Copy copy) {
    long lacking = from.goal().getConfirmedLength() - from.length();
    List<ByteString> entries = copy.getEntriesList().stream().limit(lacking).toList();
    if (copy.hasHashAfterExpired() || entries.stream().anyMatch(Stub::is)) {
      onVerdict.accept(id, byItsPast(from, copy));
      return;
    } else if (copy.getFirstSeq() != from.length() + 1 || entries.isEmpty()) {
      return;
    }
    long hash = from.hash();
    for (ByteString entry : entries) {
      hash = StreamHash.next(hash, entry);
    }
    if (entries.size() < lacking) {
      open.put(
          id,
          new Position(from.own(), from.peer(), from.length() + entries.size(), hash, from.goal()));
    } else {
      boolean same = hash == from.goal().getConfirmedHash();
      onVerdict.accept(id, same ? Verdict.CONTINUES : Verdict.DIFFERS);
    }
  }
}
