package io.fabricwise.recorder.streams.catchup;

import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.streams.replica.StreamEnd;
import io.fabricwise.wire.peer.Head;
import org.jspecify.annotations.Nullable;

/** How far this replica's copy of a stream should be written, and how far confirmed. */
record Goal(StreamEnd written, StreamEnd confirmed) {
  static Goal of(Head head) {
    return new Goal(StreamEnd.written(head), StreamEnd.confirmed(head));
  }

  static Goal confirmedThrough(StreamEnd extent) {
    return new Goal(StreamEnd.NONE, extent);
  }

  boolean isMetBy(@Nullable StreamLog log) {
    return StreamEnd.written(log).covers(written) && StreamEnd.confirmed(log).covers(confirmed);
  }

  Goal and(Goal other) {
    return new Goal(written.max(other.written), confirmed.max(other.confirmed));
  }
}
