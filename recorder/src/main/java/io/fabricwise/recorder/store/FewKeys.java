package io.fabricwise.recorder.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.KeyFilter;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a filter matches among a stream's rows, from one live set through one seq. Where a
 * few keys have many versions, a select can stop once it has each key's opening one. Immutable.
 *
 * @param firstSeqs the first such row of each key. The search ends at one more than {@link #MOST}
 */
record FewKeys(long through, Map<Tuple.Key, Long> firstSeqs, long heapBytes) {
  static final int MOST = 16;
  static final FewKeys NONE = new FewKeys(0, Map.of(), 512);

  private static final long CACHE_BYTES = HeapShare.FEW_KEYS.bytes();

  /** A sweep or a repair changes the {@link Edition}, so nothing from before it is found. */
  record Search(int stream, long edition, String relation, KeyFilter filter, long liveSet) {}

  static Cache<Search, FewKeys> newCache() {
    return Caffeine.newBuilder()
        .maximumWeight(CACHE_BYTES)
        .<Search, FewKeys>weigher((_, keys) -> (int) Math.min(CACHE_BYTES, keys.heapBytes))
        .executor(Runnable::run)
        .build();
  }

  /** Takes in the candidates that are new. {@code matching} gives null for one that is none. */
  FewKeys extendedBy(long[] seqs, LongFunction<@Nullable StateRecord> matching) {
    if (through >= seqs[seqs.length - 1] || firstSeqs.size() > MOST) {
      return this;
    }
    Map<Tuple.Key, Long> more = new HashMap<>(firstSeqs);
    long bytes = heapBytes;
    for (int i = 0; i < seqs.length && more.size() <= MOST; i++) {
      StateRecord record = seqs[i] > through ? matching.apply(seqs[i]) : null;
      if (record != null && more.putIfAbsent(record.tuple().key(), seqs[i]) == null) {
        bytes += HeapBytes.of(record);
      }
    }
    return new FewKeys(seqs[seqs.length - 1], more, bytes);
  }

  /** Whether no row up to this one has a key that has not been seen. */
  boolean areAllSeenThrough(long seq, Set<Tuple.Key> seen) {
    return firstSeqs.size() <= MOST
        && firstSeqs.entrySet().stream()
            .allMatch(key -> key.getValue() > seq || seen.contains(key.getKey()));
  }
}
