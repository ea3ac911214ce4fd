package io.fabricwise.recorder.store.blockstore;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The cache of decoded values. A select makes some twenty lookups of values that no processor has
 * cached, and Caffeine takes five waits for memory to find one. So it only decides what stays, from
 * a sample of the hits, and a flat table in front of it takes two. Safe for many threads.
 */
final class Decoded {
  private static final int COUNT_ONE_IN = 16;
  private static final int BYTES_FOR_EACH_SLOT = 512;

  private final Cache<Key, Entry> kept;

  /** A slot may be out of date, since an entry says itself what it is of and whether it is gone. */
  private final @Nullable Entry[] table;

  private static final class Entry {
    final Key.Type type;
    final int stream;
    final long number;
    final int part;
    final int bytes;
    volatile BlockStore.@Nullable Cached value;

    Entry(Key key, BlockStore.Cached value) {
      type = key.type();
      stream = key.stream();
      number = key.number();
      part = key.part();
      bytes = 144 + value.heapBytes();
      this.value = value;
    }

    boolean isOf(Key key) {
      return number == key.number()
          && stream == key.stream()
          && part == key.part()
          && type == key.type();
    }
  }

  Decoded(long bytes) {
    table = new Entry[Integer.highestOneBit(Math.clamp(bytes / BYTES_FOR_EACH_SLOT, 1, 1 << 22))];
    kept =
        Caffeine.newBuilder()
            .maximumWeight(bytes)
            .weigher((Key _, Entry entry) -> entry.bytes)
            .removalListener(Decoded::release)
            .executor(Runnable::run)
            .build();
  }

  private static void release(@Nullable Key key, @Nullable Entry entry, RemovalCause cause) {
    if (entry != null) {
      entry.value = null;
    }
  }

  BlockStore.@Nullable Cached find(Key key) {
    int slot = key.hashCode() & (table.length - 1);
    Entry entry = table[slot];
    BlockStore.Cached value = entry != null && entry.isOf(key) ? entry.value : null;
    if (value != null && ThreadLocalRandom.current().nextInt(COUNT_ONE_IN) != 0) {
      return value;
    }
    entry = kept.getIfPresent(key);
    if (entry != null && value == null) {
      table[slot] = entry;
    }
    return entry == null ? null : entry.value;
  }

  void put(Key key, BlockStore.Cached value) {
    Entry entry = new Entry(key, value);
    kept.put(key, entry);
    table[key.hashCode() & (table.length - 1)] = entry;
  }

  void forget(Iterable<Key> keys) {
    kept.invalidateAll(keys);
  }
}
