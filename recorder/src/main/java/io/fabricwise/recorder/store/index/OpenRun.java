package io.fabricwise.recorder.store.index;

import io.fabricwise.model.Relations;
import io.fabricwise.model.Shape;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.recorder.store.block.Rows;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;

/** The postings of a stream's newest rows, in memory and not yet sorted. Not thread-safe. */
final class OpenRun implements Terms.Sink {
  private final long firstSeq;
  private final Int2ObjectOpenHashMap<LongArrayList> columns = new Int2ObjectOpenHashMap<>();
  private final Int2IntOpenHashMap rowsOfRelation = new Int2IntOpenHashMap(4);
  private int rows;
  private long lastCode;

  OpenRun(long firstSeq) {
    this.firstSeq = firstSeq;
  }

  long firstSeq() {
    return firstSeq;
  }

  int rows() {
    return rows;
  }

  int rowsOf(int relation) {
    return rowsOfRelation.get(relation);
  }

  /** Also notes the row's time under its relation. */
  void addRow(byte[] bytes, int from, int to, Int2LongMap timeOfRelation) {
    Wire.In in = new Wire.In(bytes, from, to - from);
    if (Rows.op(in).changesState()) {
      long time = Rows.time(in);
      Shape shape = in.shape();
      int relation = Terms.relationOf(shape.relation());
      timeOfRelation.mergeLong(relation, time, Math::max);
      rowsOfRelation.addTo(relation, 1);
      if (shape.keySize() > Terms.MOST_FIELDS) {
        Probe wide = Terms.wideKeys(shape.relation());
        add(wide.column(), wide.code());
      } else {
        addKey(shape, in, bytes);
      }
    }
    rows++;
  }

  private void addKey(Shape shape, Wire.In in, byte[] bytes) {
    if (shape.keySize() == 0) {
      add(Terms.column(shape.relation(), Terms.NO_FIELD), 0);
    }
    boolean hasSrc =
        !shape.relation().equals(Relations.ACL) && !shape.relation().equals(Relations.FLOW);
    boolean hasDst = false;
    for (int i = 0; i < shape.keySize(); i++) {
      Terms.ofValue(in, bytes, Terms.column(shape.relation(), shape.name(i)), this);
      hasSrc |= Terms.isPrefix(lastCode) && shape.name(i).equals("src");
      hasDst |= Terms.isPrefix(lastCode) && shape.name(i).equals("dst");
    }
    // An entry whose address cannot be read may match any: see KeyFilter.
    if (!hasSrc && Relations.isMatchEntry(shape)) {
      Terms.ofEveryAddress(Terms.column(shape.relation(), "src"), this);
    }
    if (!hasDst && Relations.isMatchEntry(shape)) {
      Terms.ofEveryAddress(Terms.column(shape.relation(), "dst"), this);
    }
  }

  @Override
  public void add(int column, long code) {
    lastCode = code;
    LongArrayList postings = columns.get(column);
    if (postings == null) {
      postings = new LongArrayList();
      columns.put(column, postings);
    }
    postings.add(code << Terms.OFFSET_BITS | rows);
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
      writer.addColumn(id, columns.get(id));
    }
  }
}
