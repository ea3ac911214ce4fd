package io.fabricwise.recorder.store.index;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.jspecify.annotations.Nullable;

/**
 * The open runs of all of a store's streams, within one budget. One that is dropped is built again
 * from its rows when it is needed. Safe for many threads.
 */
public final class OpenRuns {
  private final Cache<StateIndex, OpenRun> runs;

  public OpenRuns(long mostBytes) {
    runs =
        Caffeine.newBuilder()
            .weakKeys()
            .maximumWeight(mostBytes)
            .executor(Runnable::run)
            .<StateIndex, OpenRun>weigher((_, run) -> run.heapBytes())
            .build();
  }

  public void limitTo(long mostBytes) {
    runs.policy().eviction().orElseThrow().setMaximum(mostBytes);
  }

  @Nullable OpenRun of(StateIndex index) {
    return runs.getIfPresent(index);
  }

  /** Again whenever it has grown. */
  void keep(StateIndex index, OpenRun run) {
    runs.put(index, run);
  }
}
