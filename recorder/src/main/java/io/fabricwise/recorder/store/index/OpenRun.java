package io.fabricwise.recorder.store.index;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fabricwise.model.codec.Wire;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The postings of a stream's newest rows, in memory and not yet sorted. Not thread-safe. */
final class OpenRun implements Terms.Sink {
  private static final int EMPTY_BYTES = 512;
  private static final int COLUMN_BYTES = 64;

  private long firstSeq;
  private final Int2ObjectOpenHashMap<LongArrayList> columns = new Int2ObjectOpenHashMap<>();
  private int heapBytes = EMPTY_BYTES;
  private int rows;
  private long lastCode;

  OpenRun(long firstSeq) {
    this.firstSeq = firstSeq;
  }

  int rows() {
    return rows;
  }

  int heapBytes() {
    return heapBytes;
  }

  /**
   * Empties it for the next run, which mostly has the same columns. They live for most of a minute,
   * so new ones would be copied as they grow, and die in the old generation.
   */
  void restartAt(long seq) {
    firstSeq = seq;
    rows = 0;
    columns.values().removeIf(postings -> postings.elements().length > 2 * postings.size() + 16);
    heapBytes = EMPTY_BYTES;
    for (LongArrayList postings : columns.values()) {
      postings.clear();
      heapBytes += COLUMN_BYTES + Long.BYTES * postings.elements().length;
    }
  }

  /** Returns the columns of its key, or null if it changes no state. */
  @CanIgnoreReturnValue
  @Nullable KeyColumns addRow(byte[] bytes, int from, int to) {
    Wire.In in = new Wire.In(bytes, from, to - from);
    KeyColumns key = KeyColumns.ofRow(in, bytes);
    if (key != null) {
      addKey(key, in, bytes);
    }
    rows++;
    return key;
  }

  private void addKey(KeyColumns key, Wire.In in, byte[] bytes) {
    if (key.standIn != null) {
      add(key.standIn.column(), key.standIn.code());
    }
    boolean hasSrc = false;
    boolean hasDst = false;
    for (int i = 0; i < key.columns.length; i++) {
      Terms.ofValue(in, bytes, key.columns[i], this);
      hasSrc |= i == key.src && Terms.isPrefix(lastCode);
      hasDst |= i == key.dst && Terms.isPrefix(lastCode);
    }
    // An entry whose address cannot be read may match any: see KeyFilter.
    if (!hasSrc && key.matchesSrc) {
      Terms.ofEveryAddress(Terms.column(key.relationName, "src"), this);
    }
    if (!hasDst && key.matchesDst) {
      Terms.ofEveryAddress(Terms.column(key.relationName, "dst"), this);
    }
  }

  @Override
  public void add(int column, long code) {
    lastCode = code;
    LongArrayList postings = columns.get(column);
    if (postings == null) {
      postings = new LongArrayList();
      columns.put(column, postings);
      heapBytes += COLUMN_BYTES;
    }
    int room = postings.elements().length;
    postings.add(code << Terms.OFFSET_BITS | rows);
    heapBytes += Long.BYTES * (postings.elements().length - room);
  }

  boolean has(Probe probe) {
    return columns.containsKey(probe.column()) && !passing(probe).isEmpty();
  }

  /** Gives the seqs that pass every probe, in order. */
  void find(List<Probe> probes, LongConsumer found) {
    if (!probes.stream().allMatch(probe -> columns.containsKey(probe.column()))) {
      return;
    }
    BitSet passed = passing(probes.getFirst());
    for (int i = 1; i < probes.size() && !passed.isEmpty(); i++) {
      passed.and(passing(probes.get(i)));
    }
    report(passed, found);
  }

  /** Gives the seqs of all the rows of the relation that this column belongs to, in order. */
  void findAll(int anyColumn, LongConsumer found) {
    BitSet present = new BitSet();
    for (IntIterator each = columns.keySet().iterator(); each.hasNext(); ) {
      int column = each.nextInt();
      if (Terms.sameRelation(column, anyColumn)) {
        columns.get(column).forEach((long posting) -> present.set(Terms.offset(posting)));
      }
    }
    report(present, found);
  }

  private void report(BitSet passed, LongConsumer found) {
    for (int row = passed.nextSetBit(0); row >= 0; row = passed.nextSetBit(row + 1)) {
      found.accept(firstSeq + row);
    }
  }

  private BitSet passing(Probe probe) {
    LongArrayList column = columns.get(probe.column());
    long[] postings = column.elements();
    BitSet passed = new BitSet(rows);
    for (int i = 0, size = column.size(); i < size; i++) {
      if (probe.matches(postings[i] >>> Terms.OFFSET_BITS)) {
        passed.set(Terms.offset(postings[i]));
      }
    }
    return passed;
  }

  void writeTo(RunWriter writer) {
    int[] ids = columns.keySet().toIntArray();
    Arrays.sort(ids);
    for (int id : ids) {
      if (!columns.get(id).isEmpty()) {
        writer.addColumn(id, columns.get(id));
      }
    }
  }
}
