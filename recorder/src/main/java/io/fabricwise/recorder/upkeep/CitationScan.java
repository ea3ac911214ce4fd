package io.fabricwise.recorder.upkeep;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.Cause;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Spelling;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Reason;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.store.Allowance;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Finds what citations of one device's keys mean by the clocks, by going through its records. That
 * is slow, but needs little memory, so it is for those whose selects do not fit.
 */
final class CitationScan {
  private static final int RECORDS_AT_ONCE = 1024;

  private final Map<Tuple.Key, NavigableSet<Long>> timesCited = new HashMap<>();
  private final Map<Tuple.Key, StateRecord> current = new HashMap<>();
  private final Consumer<RecordId> cited;

  CitationScan(Consumer<RecordId> cited) {
    this.cited = cited;
  }

  void add(Cause.ByKey cause, long time) {
    timesCited.computeIfAbsent(Spelling.plain(cause.key()), _ -> new TreeSet<>()).add(time);
  }

  /** Reads each incarnation up to its seq in {@code lastSeqs}. */
  void run(ClusterHistory history, String device, Map<Long, Long> lastSeqs) throws IOException {
    int most = RECORDS_AT_ONCE;
    for (Map.Entry<Long, Long> life : new TreeMap<>(lastSeqs).entrySet()) {
      for (long seq = 1; seq <= life.getValue(); ) {
        RecordId first = new RecordId(device, life.getKey(), seq);
        int count = (int) Math.min(most, life.getValue() - seq + 1);
        try (Allowance page = Allowance.current().part()) {
          List<Lookup<StateRecord>> some =
              page.whileCurrent(() -> history.rangeAsStored(first, count));
          if (count > 1 && some.contains(new Lookup.Missing<StateRecord>(Reason.TOO_LARGE))) {
            most = count / 2;
          } else {
            see(device, some);
            seq += count;
          }
        }
      }
    }
    current.forEach((key, version) -> end(key, version, Long.MAX_VALUE));
  }

  private void see(String device, List<Lookup<StateRecord>> some) throws IOException {
    for (Lookup<StateRecord> lookup : some) {
      if (lookup instanceof Lookup.Missing<StateRecord>(Reason why) && why != Reason.EXPIRED) {
        throw new IOException("cannot read what was cited of " + device);
      } else if (lookup instanceof Lookup.Found<StateRecord>(StateRecord record)
          && record.op().changesState()) {
        Tuple.Key key = Spelling.plain(record.tuple().key());
        StateRecord before = timesCited.containsKey(key) ? current.put(key, record) : null;
        if (before != null) {
          end(key, before, record.time());
        }
      }
    }
  }

  private void end(Tuple.Key key, StateRecord version, long time) {
    Long next = requireNonNull(timesCited.get(key)).ceiling(version.time());
    if (next != null && next <= time) {
      cited.accept(version.id());
    }
  }
}
