package io.fabricwise.diagnosis.control;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fabricwise.model.StateRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the rules have looked up in earlier replays of one history. An incident's pairs cross the
 * same switches, and so need the same inputs.
 *
 * <p>Nothing is ever invalidated: whoever uses some rows first checks that their table has not
 * changed between their time and its own. Safe for many threads.
 */
public final class SharedInputs {
  /** At about half a kilobyte each. */
  private static final long MAX_ROWS = Math.min(100_000, Runtime.getRuntime().maxMemory() / 30_000);

  private final Cache<Query, Rows> inputs =
      Caffeine.newBuilder()
          .maximumWeight(MAX_ROWS)
          .executor(Runnable::run)
          .<Query, Rows>weigher((_, rows) -> rows.weight())
          .build();

  /** What a query found at a time. */
  record Rows(long time, List<StateRecord> records, List<Fact> facts) {
    private int weight() {
      long rows = 1;
      for (Fact fact : facts) {
        rows += BatchedReads.size(fact.tuple().keyFields().values());
        rows += BatchedReads.size(fact.tuple().valueFields().values());
      }
      return Math.clamp(rows, 1, Integer.MAX_VALUE);
    }
  }

  @Nullable Rows rows(Query query) {
    return inputs.getIfPresent(query);
  }

  void keep(Query query, Rows rows) {
    inputs.put(query, rows);
  }
}
