package io.fabricwise.recorder.streams.replica;

import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.wire.peer.Head;
import io.fabricwise.wire.peer.Heads;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Frees spent streams, and keeps them from being copied back from a peer that has yet to. That is
 * remembered only until a restart. The stubs' list of incarnations cannot stand in for it, since
 * that does not tell a stream that was freed from one that has yet to be copied here.
 */
public final class FreedStreams {
  private record Freed(long began, StreamEnd end) {}

  private final Replica replica;
  private final LinkedHashMap<StreamId, Freed> freed = new LinkedHashMap<>();

  FreedStreams(Replica replica) {
    this.replica = replica;
  }

  /** Unless it has been written to since it was found spent at this length. */
  public void free(StreamId id, long length) {
    StreamLog log = replica.find(id);
    if (log == null
        || log.length() != length
        || !StreamEnd.confirmed(log).covers(StreamEnd.written(log))) {
      return;
    }
    freed.putLast(id, new Freed(log.began(), StreamEnd.written(log)));
    replica.free(log);
    if (freed.size() > StoreOptions.MOST_FREED_REMEMBERED) {
      freed.pollFirstEntry();
    }
  }

  /** Whether this change was confirmed here, and has gone with its stream. */
  boolean includes(StreamId id, long seq) {
    Freed gone = id.kind() == StreamKind.STATE ? freed.get(id) : null;
    return gone != null && seq <= gone.end().length() && replica.find(id) == null;
  }

  /**
   * Whether a peer's copy was left behind before the stream ended. It may hold an entry without its
   * removal, and its unconfirmed part may have lost to what has expired since.
   */
  public boolean outdates(Head head) {
    return !freed.isEmpty() && includes(WireForms.id(head), head.getConfirmedLength() + 1);
  }

  public Heads without(Heads heads) {
    if (freed.isEmpty()) {
      return heads;
    }
    List<Head> others =
        heads.getHeadsList().stream().filter(head -> !outdates(head) && !covers(head)).toList();
    return heads.toBuilder().clearHeads().addAllHeads(others).build();
  }

  private boolean covers(Head head) {
    StreamId id = WireForms.id(head);
    Freed gone = freed.get(id);
    StreamEnd end = StreamEnd.written(head);
    // Only the ids of changes are never used again.
    return gone != null
        && gone.began() == head.getBegan()
        && (id.kind() == StreamKind.STATE ? gone.end().covers(end) : gone.end().equals(end));
  }
}
