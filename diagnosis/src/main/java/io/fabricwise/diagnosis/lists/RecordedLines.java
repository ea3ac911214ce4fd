package io.fabricwise.diagnosis.lists;

import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Reason;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Looks for a line at any time: to tell a mistyped name from a quiet window, or a device that
 * records changes from one that does not. Devices are read from both ends, since most files are in
 * the first load and most authors in the latest edits.
 */
final class RecordedLines {
  private static final int MAX_BATCH = 4_096;

  private record Unread(RecordId first, long count, boolean oldestNext) {}

  private RecordedLines() {}

  /** Whether a record that has not expired is wanted. Only a no can lack anything. */
  static Known<Boolean> any(
      History history,
      Writers writers,
      Collection<String> devices,
      Predicate<StateRecord> wanted,
      int maxRecords) {
    Deque<Unread> spans = new ArrayDeque<>();
    Set<Missing> missing = new LinkedHashSet<>();
    for (String device : devices) {
      Coverage coverage = writers.coverageEver(device);
      if (Writers.mayLackLives(coverage, 0)) {
        missing.add(new Missing(device, Reason.UNREACHABLE));
      }
      for (Coverage.Life life : coverage.lives()) {
        spans.add(new Unread(new RecordId(device, life.incarnation(), 1), life.lastSeq(), true));
      }
    }
    spans.removeIf(span -> span.count() == 0);
    for (int left = maxRecords; left > 0 && !spans.isEmpty(); ) {
      Unread span = spans.removeFirst();
      RecordId first = span.first();
      int count = (int) Math.min(Math.min(MAX_BATCH, Math.ceilDiv(left, 2)), span.count());
      long rest = span.count() - count;
      for (Lookup<StateRecord> each :
          history.range(span.oldestNext() ? first : first.withSeq(first.seq() + rest), count)) {
        if (each instanceof Lookup.Found<StateRecord>(StateRecord record) && wanted.test(record)) {
          return Known.fully(true);
        } else if (each instanceof Lookup.Missing<StateRecord>(Reason reason)
            && reason != Reason.EXPIRED) {
          missing.add(new Missing(first.device(), reason));
        }
      }
      left -= count;
      if (rest > 0) {
        RecordId next = span.oldestNext() ? first.withSeq(first.seq() + count) : first;
        spans.add(new Unread(next, rest, !span.oldestNext()));
      }
    }
    spans.forEach(span -> missing.add(new Missing(span.first().device(), Reason.TOO_LARGE)));
    List<MissingEvidence> lacks = missing.stream().map(MissingEvidence::of).toList();
    return new Known<>(false, lacks);
  }
}
