package io.fabricwise.diagnosis.control;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Lookup;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Reads what a device recorded in a span, whatever the relation. No index has that, so it goes by
 * sequence.
 */
public final class DeviceLog {
  private static final int MAX_RECORDS = 10_000;

  private final RecordedState moment;
  private final BatchedReads reads;
  private final String device;

  public DeviceLog(RecordedState moment, String device) {
    this.moment = moment;
    this.device = device;
    reads = moment.reads();
  }

  /**
   * The changes of state from a time up to the moment, newest first; empty if they are too many.
   */
  public Optional<List<StateRecord>> since(long since) {
    List<StateRecord> found = new ArrayList<>();
    int read = 0;
    for (Coverage.Life life : reads.complete(() -> moment.coverageOf(device)).lives().reversed()) {
      if (life.began() > moment.time()) {
        continue;
      }
      long first = lastBy(life, since - 1) + 1;
      long last = lastBy(life, moment.time());
      if (last - first >= MAX_RECORDS - read) {
        return Optional.empty();
      }
      List<RecordId> ids =
          LongStream.rangeClosed(first, last).mapToObj(seq -> id(life, seq)).toList();
      reads.<RecordId>completeEach(ids, reads::lookup);
      read += ids.size();
      ids.reversed().stream()
          .map(reads::record)
          .filter(each -> each != null && each.op().changesState())
          .forEach(found::add);
      if (life.began() < since) {
        break;
      }
    }
    return Optional.of(found);
  }

  /** The sequence of an incarnation's last record by a time. What has expired came before it. */
  private long lastBy(Coverage.Life life, long time) {
    long low = 0;
    long high = life.lastSeq();
    while (low < high) {
      RecordId middle = id(life, low + (high - low + 1) / 2);
      if (reads.complete(() -> reads.lookup(middle))
              instanceof Lookup.Found<StateRecord>(StateRecord record)
          && record.time() > time) {
        high = middle.seq() - 1;
      } else {
        low = middle.seq();
      }
    }
    return low;
  }

  private RecordId id(Coverage.Life life, long seq) {
    return new RecordId(device, life.incarnation(), seq);
  }
}
