package io.fabricwise.recorder.store;

import io.fabricwise.model.Expired;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.SweptReads;
import java.util.List;

/** Answers {@link SweptReads}, from stubs and from what stands in for the records of an export. */
final class SweptTimes {
  /** Each citation near a restart asks. Beyond so many records, one is taken to have expired. */
  private static final int MOST_RECORDS = 1024;

  private SweptTimes() {}

  static List<StateRecord> read(List<StreamView> views, Read.Select select, RecordId subject) {
    return views.stream()
        .filter(view -> view.stream().id().incarnation() == subject.incarnation())
        .map(
            view ->
                SweptReads.isOfAVersion(select)
                    ? before(view, subject.seq())
                    : between(view, select.since(), select.until()))
        .filter(time -> time > 0)
        .map(time -> SweptReads.item(subject, time))
        .toList();
  }

  private static long before(StreamView view, long version) {
    // An export's lines are noted only as they are sealed.
    if (!view.stream().gaps().leftOut().isEmpty()) {
      StateReader reader = new StateReader(view);
      for (long seq = Math.min(version, view.confirmed().length());
          seq > view.catalog().length();
          seq--) {
        StateRecord record = reader.record(seq);
        if (Expired.precedes(record) == version) {
          return record.time();
        }
      }
    }
    return view.stream().swept().timeBefore(version);
  }

  /** A stand-in is dated as the last of its run, so the first of a later run may lie within. */
  private static long between(StreamView view, long since, long until) {
    StateReader reader = new StateReader(view);
    long length = view.confirmed().length();
    long seq = 1;
    for (long end = length + 1; seq < end; ) {
      long middle = (seq + end) >>> 1;
      if (reader.record(middle).time() > since) {
        end = middle;
      } else {
        seq = middle + 1;
      }
    }
    for (long last = seq + MOST_RECORDS; seq <= length; seq++) {
      StateRecord record = reader.record(seq);
      if (Expired.standsIn(record) || seq == last) {
        return record.time();
      } else if (record.time() >= until) {
        break;
      }
    }
    return 0;
  }
}
