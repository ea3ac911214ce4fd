package io.fabricwise.diagnosis.index;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What questions have found out about alike switches, in a part of the index's budget. When that is
 * full it starts again. Thread-safe, and readers take no lock.
 */
final class ClassCache<K, V> {
  private static final int PARTS_OF_THE_BUDGET = 32;

  private record Kept<V>(V value, long bytes) {}

  private final Budget budget;
  private final Map<K, Kept<V>> kept = new ConcurrentHashMap<>();
  private long bytes;

  ClassCache(Budget budget) {
    this.budget = budget;
  }

  @Nullable V get(K key) {
    Kept<V> known = kept.get(key);
    return known == null ? null : known.value;
  }

  synchronized void put(K key, V value, long itsBytes) {
    if (bytes > budget.maxBytes / PARTS_OF_THE_BUDGET) {
      kept.clear();
      charge(-bytes);
    }
    if (budget.hasRoomFor(itsBytes)) {
      Kept<V> old = kept.put(key, new Kept<>(value, itsBytes));
      charge(itsBytes - (old == null ? 0 : old.bytes));
    }
  }

  private void charge(long more) {
    bytes += more;
    budget.charge(more);
  }
}
