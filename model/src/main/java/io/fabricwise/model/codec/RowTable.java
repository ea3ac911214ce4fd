package io.fabricwise.model.codec;

import java.util.Arrays;
import java.util.function.IntConsumer;

/** A sequence of rows of numbers, in which a row that repeats is stored once. */
final class RowTable {
  /** Every row has this many, and a loop of a fixed length is unrolled. */
  private static final int FIRST_FIELDS = 6;

  private final Column isNew = new Column();
  private final Column repeats = new Column();
  private long[] rows = new long[256];
  private int[] slots = new int[0];
  private int mask;
  private int width;
  private int distinct;
  private int size;

  /** Makes the table ready for rows of this width. It grows if more than expected differ. */
  void reset(int rowWidth, int expected) {
    width = rowWidth;
    distinct = 0;
    size = 0;
    resize(Integer.highestOneBit(expected + 1) * 4);
  }

  private void resize(int slotCount) {
    if (slots.length < slotCount) {
      slots = new int[slotCount];
    }
    Arrays.fill(slots, 0, slotCount, 0);
    mask = slotCount - 1;
    for (int i = 0; i < distinct; i++) {
      slots[slotOf(rows, i * width)] = i + 1;
    }
  }

  private int slotOf(long[] row, int start) {
    long hash = 0;
    for (int i = 0; i < FIRST_FIELDS; i++) {
      hash = Long.rotateLeft(hash, 13) + row[start + i];
    }
    for (int i = FIRST_FIELDS; i < width; i++) {
      hash = Long.rotateLeft(hash, 13) + row[start + i];
    }
    hash = (hash ^ hash >>> 32) * 0x9E3779B97F4A7C15L;
    int slot = (int) (hash >>> 40) & mask;
    while (slots[slot] != 0 && !holds(slots[slot] - 1, row, start)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private boolean holds(int index, long[] row, int start) {
    long differs = 0;
    for (int i = 0; i < FIRST_FIELDS; i++) {
      differs |= rows[index * width + i] ^ row[start + i];
    }
    for (int i = FIRST_FIELDS; i < width; i++) {
      differs |= rows[index * width + i] ^ row[start + i];
    }
    return differs == 0;
  }

  void add(long[] row) {
    size++;
    int slot = slotOf(row, 0);
    if (slots[slot] != 0) {
      isNew.add(0);
      repeats.add(slots[slot] - 1L);
      return;
    }
    isNew.add(1);
    if ((distinct + 1) * width > rows.length) {
      rows = Arrays.copyOf(rows, 2 * rows.length);
    }
    System.arraycopy(row, 0, rows, distinct * width, width);
    slots[slot] = ++distinct;
    if (2 * distinct > mask) {
      resize(2 * (mask + 1));
    }
  }

  void drainTo(Bits.Out out) {
    isNew.drainTo(out);
    repeats.drainTo(out);
    for (int field = 0; size > 0 && field < width; field++) {
      Column.write(out, rows, field, width, distinct);
    }
  }

  /** A decoded table. */
  record Rows(int[] distinctOf, long[][] fields) {
    long get(int row, int field) {
      return fields[field][distinctOf[row]];
    }

    /** Visits each row that repeats no earlier one. */
    void forEachDistinct(IntConsumer visitor) {
      for (int row = 0, seen = 0; row < distinctOf.length; row++) {
        if (distinctOf[row] == seen) {
          seen++;
          visitor.accept(row);
        }
      }
    }
  }

  static Rows read(Bits.In in, int size, int width) {
    long[] isNew = Column.read(in, size);
    int distinct = 0;
    for (long flag : isNew) {
      distinct += Bits.within(flag, 1);
    }
    long[] repeats = Column.read(in, size - distinct);
    int[] distinctOf = new int[size];
    for (int i = 0, seen = 0; i < size; i++) {
      distinctOf[i] = isNew[i] == 1 ? seen++ : Bits.within(repeats[i - seen], seen - 1);
    }
    long[][] fields = new long[width][];
    for (int field = 0; field < width; field++) {
      fields[field] = Column.read(in, distinct);
    }
    return new Rows(distinctOf, fields);
  }
}
