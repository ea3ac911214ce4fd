package io.fabricwise.recorder.store;

/**
 * How far one counts or packet stream is sure to have no gap whose record this node lacks. Those
 * records are in the state stream, which is copied apart. If the writer puts a {@link
 * io.fabricwise.model.codec.GapNotice notice} before each mark that passes a gap, only such marks
 * need a check with the peers. Otherwise every mark does. Safe for many threads.
 */
final class UnseenGaps {
  private volatile boolean trustsNotices;
  private volatile long beforeNotices = Long.MAX_VALUE;
  private volatile long checkedMark;
  private long notices;

  void trustNotices() {
    if (!trustsNotices) {
      trustsNotices = true;
    }
  }

  synchronized void announce(long markBefore) {
    notices++;
    beforeNotices = Math.min(beforeNotices, markBefore);
  }

  /** No such gap lies at or before this time, given the stream's beginning and confirmed mark. */
  long clearThrough(long began, long mark) {
    long checked = checkedMark;
    return trustsNotices || mark <= checked
        ? beforeNotices
        : Math.min(beforeNotices, Math.max(began - 1, checked));
  }

  /** The result is to be run once the state has been brought up to date, starting after now. */
  synchronized Runnable beginCheck(long mark) {
    long seen = notices;
    return () -> endCheck(seen, mark);
  }

  private synchronized void endCheck(long seen, long mark) {
    checkedMark = Math.max(checkedMark, mark);
    if (notices == seen) {
      beforeNotices = Long.MAX_VALUE;
    }
  }
}
