package io.fabricwise.agent;

import java.util.Arrays;

/**
 * A map from keys that are not negative to numbers, with 0 for absent. A process has thousands, and
 * each is cold when it is used, so a key and its value share a cache line; a library map's do not.
 */
final class LongTable {
  /** Each key plus one, then its value. */
  private long[] cells;

  private int size;

  LongTable(int expected) {
    cells = new long[4 * Integer.highestOneBit(Math.max(2, expected + expected / 3))];
  }

  private int find(long key) {
    int mask = cells.length - 1;
    int at = (int) ((key * 0x9E3779B97F4A7C15L) >>> 40) * 2 & mask;
    while (cells[at] != 0 && cells[at] != key + 1) {
      at = (at + 2) & mask;
    }
    return at;
  }

  long get(long key) {
    return cells[find(key) + 1];
  }

  /** Returns the value as it was. */
  long add(long key, long amount) {
    int at = find(key);
    long before = cells[at + 1];
    cells[at + 1] = before + amount;
    if (cells[at] == 0) {
      cells[at] = key + 1;
      if (8 * ++size > 3 * cells.length) {
        grow();
      }
    }
    return before;
  }

  private void grow() {
    long[] old = cells;
    cells = new long[2 * old.length];
    for (int i = 0; i < old.length; i += 2) {
      if (old[i] != 0) {
        System.arraycopy(old, i, cells, find(old[i] - 1), 2);
      }
    }
  }

  /** Returns an empty table with room for as many: this one, unless it is far too large. */
  LongTable clear() {
    if (cells.length > 32 * size) {
      return new LongTable(size);
    }
    Arrays.fill(cells, 0);
    size = 0;
    return this;
  }

  int size() {
    return size;
  }

  long[] sortedKeys() {
    long[] keys = new long[size];
    for (int i = 0, found = 0; found < size; i += 2) {
      keys[found] = cells[i] - 1;
      found += cells[i] == 0 ? 0 : 1;
    }
    Arrays.sort(keys);
    return keys;
  }
}
