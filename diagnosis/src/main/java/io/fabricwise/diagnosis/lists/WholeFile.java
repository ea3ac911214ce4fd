package io.fabricwise.diagnosis.lists;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The records of a file's lines that were in force at a time. No index finds records by their file,
 * so it reads all of the device's incarnation, in order, and keeps only the file's.
 */
final class WholeFile {
  private static final int BATCH = 4_096;
  private static final long MAX_RECORDS = 10_000_000;

  private final History history;
  private final String device;
  private final String file;
  private final Map<Tuple.Key, StateRecord> held = new LinkedHashMap<>();
  private final Set<Missing> missing = new LinkedHashSet<>();
  private long left = MAX_RECORDS;

  WholeFile(History history, String device, String file, Coverage coverage, long time) {
    this.history = history;
    this.device = device;
    this.file = file;
    long current = coverage.incarnationAt(time);
    List<Coverage.Life> lives = new ArrayList<>();
    for (Coverage.Life life : coverage.lives()) {
      if (life.incarnation() <= current) {
        lives = coverage.beganUnannounced(life) ? lives : new ArrayList<>();
        lives.add(life);
      }
    }
    lives.forEach(life -> read(life, time));
    // A line held before a restart has been neither recorded again nor removed.
    if (held.values().removeIf(line -> line.id().incarnation() != current)) {
      missing.add(new Missing(device, Reason.GAP));
    }
  }

  Collection<StateRecord> lines() {
    return held.values();
  }

  Set<Missing> missing() {
    return missing;
  }

  private void read(Coverage.Life life, long time) {
    for (long seq = 1; seq <= life.lastSeq(); seq += BATCH) {
      int count = (int) Math.min(BATCH, life.lastSeq() - seq + 1);
      left -= count;
      if (left < 0) {
        missing.add(new Missing(device, Reason.TOO_LARGE));
        return;
      }
      RecordId first = new RecordId(device, life.incarnation(), seq);
      for (Lookup<StateRecord> each : history.range(first, count)) {
        switch (each) {
          case Lookup.Found<StateRecord>(StateRecord record) -> {
            if (record.time() > time) {
              return;
            }
            held.compute(record.tuple().key(), (_, _) -> adds(record, file) ? record : null);
          }
          // A line that is still in force outlives its expired neighbours.
          case Lookup.Missing<StateRecord>(Reason reason) when reason == Reason.EXPIRED -> {}
          case Lookup.Missing<StateRecord>(Reason reason) ->
              missing.add(new Missing(device, reason));
        }
      }
    }
  }

  private static boolean adds(StateRecord record, String file) {
    return record.op().adds()
        && record.source() instanceof Source.Line line
        && line.file().equals(file);
  }
}
