package io.fabricwise.diagnosis.lists;

import com.google.common.collect.AbstractIterator;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Reason;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation's records, newest first, whatever their relations. No index serves that, but
 * times never go back within an incarnation, so the place to start is found by searching ids.
 */
final class Rewind extends AbstractIterator<StateRecord> {
  private static final int PROBES = 64;
  private static final int MAX_BATCH = 4_096;

  private final History history;
  private final RecordId first;
  private final Predicate<StateRecord> earlyEnough;
  private final Predicate<Missing> goesOnPast;
  private final Deque<Lookup<StateRecord>> fetched = new ArrayDeque<>();
  private long unread;
  private int batch = PROBES;

  /**
   * @param earlyEnough holds for the wanted records, which are all those before some point
   * @param goesOnPast asked at each record that cannot be read
   */
  Rewind(
      History history,
      String device,
      Coverage.Life life,
      Predicate<StateRecord> earlyEnough,
      Predicate<Missing> goesOnPast) {
    this.history = history;
    this.first = new RecordId(device, life.incarnation(), 1);
    this.earlyEnough = earlyEnough;
    this.goesOnPast = goesOnPast;
    this.unread = start(life.lastSeq());
  }

  @Override
  protected @Nullable StateRecord computeNext() {
    while (!fetched.isEmpty() || unread > 0) {
      if (fetched.isEmpty()) {
        int count = (int) Math.min(batch, unread);
        unread -= count;
        fetched.addAll(history.range(first.withSeq(unread + 1), count));
        batch = Math.min(MAX_BATCH, 4 * batch);
      }
      switch (fetched.removeLast()) {
        case Lookup.Found<StateRecord>(StateRecord record) -> {
          if (earlyEnough.test(record)) {
            return record;
          }
        }
        case Lookup.Missing<StateRecord>(Reason reason) -> {
          if (!goesOnPast.test(new Missing(first.device(), reason))) {
            return endOfData();
          }
        }
      }
    }
    return endOfData();
  }

  /** A sequence number after which every record is too late. */
  private long start(long lastSeq) {
    long low = 0;
    long high = lastSeq;
    for (long width = Long.MAX_VALUE; high - low > PROBES && high - low < width; ) {
      width = high - low;
      long top = high;
      long step = width / PROBES;
      List<RecordId> ids =
          LongStream.range(0, PROBES).mapToObj(i -> first.withSeq(top - i * step)).toList();
      Map<RecordId, Lookup<StateRecord>> found = history.records(ids);
      for (RecordId id : ids) {
        if (found.get(id) instanceof Lookup.Found<StateRecord>(StateRecord probe)) {
          if (earlyEnough.test(probe)) {
            low = Math.max(low, id.seq());
          } else {
            high = Math.min(high, id.seq() - 1);
          }
        }
      }
    }
    return high;
  }
}
