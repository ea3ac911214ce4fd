package io.fabricwise.recorder.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.store.index.LastChanges;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers selects of relations that have not changed since their window began, which most of a
 * question's are: links, ECMP members, rules, and tables that a switch never had.
 *
 * <p>Nothing is ever invalidated. Each reply says when its device's relations last changed, and a
 * select of a quiet relation finds what it would have found at that time. So results are kept under
 * that time, and a change leads to another key. Safe for many threads.
 */
final class QuietTables {
  private static final long CACHED_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 24);
  private static final int MAX_DEVICES = 1 << 14;

  /** Long enough for one question, and too short to pull its window back by much. */
  private static final long JUST_HEARD = 50 * Times.MILLISECOND;

  /** Well short of the age at which a mark makes its device lagging. */
  private static final long OLDEST_MARK = 1500 * Times.MILLISECOND;

  private final Cache<String, Standing> standings =
      Caffeine.newBuilder().maximumSize(MAX_DEVICES).executor(Runnable::run).build();
  private final Cache<Key, List<StateRecord>> results =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_BYTES)
          .executor(Runnable::run)
          .<Key, List<StateRecord>>weigher((_, items) -> 256 + HeapBytes.of(items))
          .build();

  /** A sweep changes what a select finds, so the floor is part of the key. */
  private record Key(Read.Select select, long expiredBefore) {}

  /** What a replica said of a device, and when it was asked. */
  record Standing(Coverage coverage, LastChanges changes, long askedAt) {
    /** Whether asking a replica again could not make the select's result more useful. */
    boolean isCurrentFor(Read<?> select, long now) {
      long mark = coverage.completeThrough();
      return (now - askedAt <= JUST_HEARD || (select.until() <= mark && now - mark <= OLDEST_MARK))
          && Doubt.settles(coverage, select, now);
    }

    /** Null unless the relation was quiet in the window, or all its history is asked for. */
    private @Nullable Key keyOf(Read.Select select) {
      long quiet = Math.max(changes.of(select.relation()), coverage.lives().getLast().began());
      boolean isQuiet = select.since() >= quiet || select.since() == 0;
      return isQuiet && quiet <= Math.min(select.until(), coverage.completeThrough())
          ? new Key(select.during(Math.min(select.since(), quiet), quiet), coverage.expiredBefore())
          : null;
    }
  }

  @Nullable Standing standing(String device) {
    return standings.getIfPresent(device);
  }

  /** What the select finds as of that standing; null if a replica has to be asked. */
  @Nullable Result<StateRecord> find(Standing standing, Read.Select select) {
    if (standing.changes().of(select.relation()) == 0) {
      return new Result<>(List.of(), standing.coverage());
    }
    Key key = standing.keyOf(select);
    List<StateRecord> items = key == null ? null : results.getIfPresent(key);
    return items == null ? null : new Result<>(items, standing.coverage());
  }

  /** Takes a result that leaves no doubt, with the changes as of that result or later. */
  void keep(Read.Select select, Result<StateRecord> result, LastChanges changes, long askedAt) {
    Standing heard = new Standing(result.coverage(), changes, askedAt);
    Standing known = standing(select.device());
    if (known == null
        || (known.askedAt() < askedAt
            && known.coverage().completeThrough() <= heard.coverage().completeThrough())) {
      standings.put(select.device(), heard);
    }
    Key key = changes.of(select.relation()) == 0 ? null : heard.keyOf(select);
    if (key != null) {
      results.put(key, result.items());
    }
  }

  /** After a sweep, so that every node says the same of what has expired. */
  void forget() {
    standings.invalidateAll();
    results.invalidateAll();
  }
}
