package io.fabricwise.diagnosis.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The records behind the changes of routes that the index shows without ids. A withdrawal makes one
 * on every spine, and each question about it needs them all. They never change, so a node reads
 * each once, and reads just that moment. Safe for many threads.
 */
public final class RouteChanges {
  private static final int BYTES_EACH = 500;
  private static final long MOST_KEPT = Runtime.getRuntime().maxMemory() / 128 / BYTES_EACH;

  /** Where the index has a table change, in an incarnation that has no hole there. */
  record Moment(Read.Select select, long incarnation) {
    static Moment of(Read.Select table, long incarnation, long time) {
      return new Moment(table.during(time - 1, time), incarnation);
    }
  }

  private final Cache<Moment, List<StateRecord>> known =
      Caffeine.newBuilder()
          .maximumWeight(MOST_KEPT)
          .executor(Runnable::run)
          .<Moment, List<StateRecord>>weigher((_, records) -> records.size())
          .build();

  @Nullable List<StateRecord> atHand(Moment moment) {
    return known.getIfPresent(moment);
  }

  /** In one batch. Each gives the records that can move a packet. */
  void read(
      History history, Collection<Moment> moments, BiConsumer<Moment, List<StateRecord>> take) {
    if (moments.isEmpty()) {
      return;
    }
    var results =
        history.<StateRecord>read(moments.stream().map(Moment::select).toList()).iterator();
    for (Moment moment : moments) {
      Result<StateRecord> stored = results.next();
      long time = moment.select().until();
      TableTimeline table = new TableTimeline(moment.select());
      table.fill(stored);
      List<RecordId> ids = table.recordsAt(time).toList();
      if (ids.isEmpty()
          || stored.coverage().completeThrough() < time
          || ids.getFirst().incarnation() != moment.incarnation()) {
        throw new TableIndex.OutOfStep();
      }
      List<StateRecord> records =
          stored.items().stream().filter(record -> ids.contains(record.id())).toList();
      known.put(moment, records);
      take.accept(moment, records);
    }
  }
}
