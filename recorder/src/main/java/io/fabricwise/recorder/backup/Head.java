package io.fabricwise.recorder.backup;

import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.StreamLog;

/** How far one of a device's streams is confirmed. */
record Head(long incarnation, StreamKind kind, long began, long length, Mark mark) {
  static Head of(StreamLog log) {
    StreamLog.Confirmed confirmed = log.confirmed();
    return new Head(
        log.id().incarnation(), log.id().kind(), log.began(), confirmed.length(), confirmed.mark());
  }

  boolean isOfSameStream(Head other) {
    return incarnation == other.incarnation && kind == other.kind;
  }
}
