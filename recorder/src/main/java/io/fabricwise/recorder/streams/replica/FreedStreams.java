package io.fabricwise.recorder.streams.replica;

import io.fabricwise.model.StreamId;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.wire.peer.Head;
import io.fabricwise.wire.peer.Heads;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Frees spent streams, and keeps them from being copied back from a peer that has yet to. That is
 * remembered only for a while: one that comes back is merely freed again.
 */
public final class FreedStreams {
  private static final long MOST_REMEMBERED = Runtime.getRuntime().maxMemory() / (16 << 10);

  private record Freed(StreamId id, long began, StreamEnd end) {}

  private final Replica replica;
  private final SequencedSet<Freed> freed = new LinkedHashSet<>();

  public FreedStreams(Replica replica) {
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
    freed.add(new Freed(id, log.began(), StreamEnd.written(log)));
    replica.free(log);
    if (freed.size() > MOST_REMEMBERED) {
      freed.removeFirst();
    }
  }

  public Heads without(Heads heads) {
    if (freed.isEmpty()) {
      return heads;
    }
    List<Head> others =
        heads.getHeadsList().stream()
            .filter(
                head ->
                    !freed.contains(
                        new Freed(WireForms.id(head), head.getBegan(), StreamEnd.written(head))))
            .toList();
    return heads.toBuilder().clearHeads().addAllHeads(others).build();
  }
}
