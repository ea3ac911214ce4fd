package io.fabricwise.recorder.backup;

import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.StreamLog;
import java.util.List;
import java.util.LongSummaryStatistics;

/** How far one of a device's streams is confirmed. */
record Head(long incarnation, StreamKind kind, long began, long length, Mark mark) {
  static Head of(StreamLog log) {
    StreamLog.Confirmed confirmed = log.confirmed();
    return new Head(
        log.id().incarnation(), log.id().kind(), log.began(), confirmed.length(), confirmed.mark());
  }

  /** One more than the incarnations that are absent between two others. Freeing one raises it. */
  static long absentAmong(List<Head> heads) {
    LongSummaryStatistics held =
        heads.stream()
            .filter(head -> head.kind == StreamKind.STATE)
            .mapToLong(Head::incarnation)
            .summaryStatistics();
    return held.getCount() == 0 ? 1 : held.getMax() - held.getMin() - held.getCount() + 2;
  }

  boolean isOfSameStream(Head other) {
    return incarnation == other.incarnation && kind == other.kind;
  }
}
