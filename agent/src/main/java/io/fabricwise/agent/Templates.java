package io.fabricwise.agent;

import io.fabricwise.model.Tuple;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One device's templates, found by what they say and the versions that they cite. A change needs no
 * attention here: packets that match differently cite other versions, and so find another template.
 *
 * <p>A fabric has millions, so they are rows of numbers in one array. Most that are asked for are
 * new, which shows in one cold read of the index.
 */
final class Templates {
  /** Beyond this many, most cite versions that are long gone, and starting afresh is cheapest. */
  static final int MOST = 1 << 15;

  // A row. The seqs of its entries follow.
  private static final int SEQ = 0;
  private static final int DESCRIPTION_AND_COUNT = 1;
  private static final int HEAD = 2;

  /** Each is a row's hash above where the row's entries begin, or 0. */
  private long[] slots = new long[16];

  /** Rows in a run mostly say the same, and then share one. */
  private final List<Tuple> descriptions = new ArrayList<>();

  private @Nullable Tuple lastDescription;
  private long[] rows = {};
  private int rowsEnd;
  private int size;

  /** The template's seq, or 0. */
  long find(Tuple description, long[] entries) {
    int hash = hash(entries);
    int mask = slots.length - 1;
    for (int slot = hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      int first = (int) slots[slot];
      if ((int) (slots[slot] >>> 32) == hash) {
        long head = rows[first - HEAD + DESCRIPTION_AND_COUNT];
        if (Arrays.equals(rows, first, first + (int) head, entries, 0, entries.length)
            && descriptions.get((int) (head >>> 32)).equals(description)) {
          return rows[first - HEAD + SEQ];
        }
      }
    }
    return 0;
  }

  void add(Tuple description, long[] entries, long seq) {
    if (4 * size >= 3 * slots.length) {
      long[] old = slots;
      slots = new long[2 * old.length];
      Arrays.stream(old).filter(slot -> slot != 0).forEach(this::place);
    }
    if (rowsEnd + HEAD + entries.length > rows.length) {
      rows = Arrays.copyOf(rows, rowsEnd + rowsEnd / 2 + 16 + entries.length);
    }
    if (!description.equals(lastDescription)) {
      lastDescription = description;
      descriptions.add(description);
    }
    rows[rowsEnd + SEQ] = seq;
    rows[rowsEnd + DESCRIPTION_AND_COUNT] = (descriptions.size() - 1L) << 32 | entries.length;
    System.arraycopy(entries, 0, rows, rowsEnd + HEAD, entries.length);
    place((long) hash(entries) << 32 | (rowsEnd + HEAD));
    rowsEnd += HEAD + entries.length;
    size++;
  }

  private void place(long found) {
    int mask = slots.length - 1;
    int slot = (int) (found >>> 32) & mask;
    while (slots[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    slots[slot] = found;
  }

  private static int hash(long[] seqs) {
    long hash = 0;
    for (long seq : seqs) {
      hash = (hash + seq) * 0x9E3779B97F4A7C15L;
    }
    return (int) (hash >>> 32);
  }

  boolean isFull() {
    return size >= MOST;
  }
}
