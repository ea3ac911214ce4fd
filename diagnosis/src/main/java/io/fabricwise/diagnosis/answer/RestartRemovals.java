package io.fabricwise.diagnosis.answer;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.model.Op;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.Coverage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An entry that a device does not record again when it restarts has gone, and no record says so.
 */
final class RestartRemovals {
  private RestartRemovals() {}

  /**
   * The records, which are in order, and a made-up removal for each entry that went so by a time.
   */
  static List<StateRecord> addTo(List<StateRecord> records, Marks history, long until) {
    Map<String, Coverage> coverage =
        history.including(records.stream().map(StateRecord::device).toList(), until);
    List<StateRecord> all = new ArrayList<>(records);
    Map<List<Object>, Long> nextRecordAt = new HashMap<>();
    for (StateRecord record : records.reversed()) {
      Long next = nextRecordAt.put(List.of(record.device(), record.tuple().key()), record.time());
      Coverage known = requireNonNull(coverage.get(record.device()));
      known.lives().stream()
          .filter(life -> life.incarnation() > record.id().incarnation())
          .findFirst()
          .map(life -> restatedBy(known, life))
          .filter(time -> record.op().adds() && time <= until && (next == null || next > time))
          .ifPresent(time -> all.add(removal(record, time)));
    }
    all.sort(StateRecord.ORDER);
    return all;
  }

  /** A writer that states no gap is given a second. */
  private static long restatedBy(Coverage known, Coverage.Life life) {
    return known.holes().stream()
        .filter(hole -> hole.from() <= life.began() && life.began() < hole.to())
        .mapToLong(Coverage.Hole::to)
        .max()
        .orElse(life.began() + Times.SECOND);
  }

  private static StateRecord removal(StateRecord of, long time) {
    return new StateRecord(of.id(), time, Op.DELETE, of.tuple(), "", List.of(), null);
  }
}
