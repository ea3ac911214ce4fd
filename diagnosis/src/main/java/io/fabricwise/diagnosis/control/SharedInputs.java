package io.fabricwise.diagnosis.control;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the replays of one history have in common. An incident's pairs cross the same switches, so
 * they run the same rules on the same inputs.
 *
 * <p>Nothing here is a verdict, and nothing is believed: each entry holds what it was worked out
 * from, and whoever uses it checks that first. So nothing is ever invalidated. Safe for many
 * threads.
 */
public final class SharedInputs {
  /** At a few hundred bytes a row, each of the two takes up to a hundredth of the heap or so. */
  private static final long MAX_ROWS = Math.min(400_000, Runtime.getRuntime().maxMemory() / 30_000);

  private final Cache<Query, Rows> inputs =
      Caffeine.newBuilder()
          .maximumWeight(MAX_ROWS)
          .executor(Runnable::run)
          .<Query, Rows>weigher((_, rows) -> weight(rows.facts()))
          .build();
  private final Cache<Start, Run> runs =
      Caffeine.newBuilder()
          .maximumWeight(MAX_ROWS)
          .executor(Runnable::run)
          .<Start, Run>weigher((_, run) -> run.weight())
          .build();

  /** What a query found at a time. It holds for as long as its table is unchanged. */
  record Rows(long time, List<StateRecord> records, List<Fact> facts) {}

  /** A rule, with what is bound before it runs. */
  record Start(DeclaredRule rule, Query head, List<@Nullable Value> frame) {}

  record Lookup(Query query, List<Fact> found) {}

  /** A rule's firings. They hold in any state in which its lookups find the same. */
  record Run(List<Lookup> lookups, List<Join.Firing> firings, long steps) {
    /** Makes the lookups that the rule itself would, up to the first that differs. */
    boolean holdsIn(State state) {
      for (Lookup lookup : lookups) {
        if (!lookup.found.equals(state.select(lookup.query))) {
          return false;
        }
      }
      return true;
    }

    private int weight() {
      long rows = 1;
      for (Lookup lookup : lookups) {
        rows += SharedInputs.weight(lookup.found);
      }
      for (Join.Firing firing : firings) {
        rows += BatchedReads.size(firing.row());
      }
      return Math.clamp(rows, 1, Integer.MAX_VALUE);
    }
  }

  private static int weight(List<Fact> facts) {
    long rows = 1;
    for (Fact fact : facts) {
      rows += BatchedReads.size(fact.tuple().valueFields().values());
    }
    return Math.clamp(rows, 1, Integer.MAX_VALUE);
  }

  @Nullable Rows rows(Query query) {
    return inputs.getIfPresent(query);
  }

  void keep(Query query, Rows rows) {
    inputs.put(query, rows);
  }

  void keep(Start start, Run run) {
    runs.put(start, run);
  }

  @Nullable Run run(Start start) {
    return runs.getIfPresent(start);
  }
}
