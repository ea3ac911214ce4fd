package io.fabricwise.agent;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Sums by key, for keys that are not negative. A process has thousands, and each is cold when it is
 * used. So amounts are only appended, and are summed many at a time, in a table that stays warm.
 */
final class RowLog {
  private static final int LEAST_TO_SUM = 4096;

  /** Each key plus one, then its sum. */
  private static final ThreadLocal<long[]> TABLE = ThreadLocal.withInitial(() -> new long[0]);

  /** Each row's key, then its amount. */
  private long[] cells = {};

  private int size;
  private int summed;

  void add(long key, long amount) {
    if (size > summed && cells[2 * size - 2] == key) {
      cells[2 * size - 1] += amount;
      return;
    }
    if (2 * size == cells.length) {
      cells = Arrays.copyOf(cells, 2 * (size + size / 2 + 8));
    }
    cells[2 * size] = key;
    cells[2 * size + 1] = amount;
    if (++size >= 2 * summed + LEAST_TO_SUM) {
      sum();
    }
  }

  /** It has at least so many distinct keys. */
  int leastKeys() {
    return summed;
  }

  /** Leaves one row for each key, in their order, and returns how many. */
  int sum() {
    int mask = 8 * Integer.highestOneBit(size | 1) - 1;
    long[] table = LongArrays.ensureCapacity(TABLE.get(), mask + 1, 0);
    TABLE.set(table);
    Arrays.fill(table, 0, mask + 1, 0);
    long[] keys = new long[size];
    int distinct = 0;
    for (int row = 0; row < size; row++) {
      int at = find(table, mask, key(row));
      keys[distinct] = key(row);
      distinct += table[at] == 0 ? 1 : 0;
      table[at] = key(row) + 1;
      table[at + 1] += amount(row);
    }
    Arrays.sort(keys, 0, distinct);
    for (int row = 0; row < distinct; row++) {
      cells[2 * row] = keys[row];
      cells[2 * row + 1] = table[find(table, mask, keys[row]) + 1];
    }
    size = distinct;
    summed = distinct;
    return distinct;
  }

  private static int find(long[] table, int mask, long key) {
    int at = (int) ((key * 0x9E3779B97F4A7C15L) >>> 40) * 2 & mask;
    while (table[at] != 0 && table[at] != key + 1) {
      at = (at + 2) & mask;
    }
    return at;
  }

  long key(int row) {
    return cells[2 * row];
  }

  long amount(int row) {
    return cells[2 * row + 1];
  }

  /** Returns an empty log: this one, unless it is far too large. */
  RowLog clear() {
    if (cells.length > 64 * size + 8 * LEAST_TO_SUM) {
      return new RowLog();
    }
    size = 0;
    summed = 0;
    return this;
  }
}
