package io.fabricwise.recorder.store.block;

import io.fabricwise.model.codec.Wire;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds {@link StateBlock}s, one after another. For one thread. */
public final class StateBlockWriter {
  /** The rows that share a skeleton, each given by where its numbers start. */
  private record Form(
      int ordinal,
      byte[] skeleton,
      long fingerprint,
      int numbers,
      int keyNumbers,
      IntArrayList rows) {}

  private final RowSplitter splitter = new RowSplitter();
  private final Long2ObjectOpenHashMap<Form> byFingerprint = new Long2ObjectOpenHashMap<>();
  private final List<Form> forms = new ArrayList<>();
  private final LongArrayList times = new LongArrayList();
  private final LongArrayList formOfRow = new LongArrayList();
  private final Wire.Out out = new Wire.Out();
  private final Wire.Out columns = new Wire.Out();
  private final CommonSkeletons common;

  public StateBlockWriter(CommonSkeletons common) {
    this.common = common;
  }

  public void add(byte[] bytes, int from, int to) {
    int firstNumber = splitter.numbers.size();
    splitter.split(bytes, from, to);
    long fingerprint = Rows.fingerprint(splitter.skeleton, 0, splitter.size);
    Form form = byFingerprint.get(fingerprint);
    if (form == null
        || !Arrays.equals(
            form.skeleton, 0, form.skeleton.length, splitter.skeleton, 0, splitter.size)) {
      form =
          new Form(
              forms.size(),
              Arrays.copyOf(splitter.skeleton, splitter.size),
              fingerprint,
              splitter.numbers.size() - firstNumber,
              splitter.keyNumbers,
              new IntArrayList());
      forms.add(form);
      byFingerprint.put(fingerprint, form);
    }
    form.rows.add(firstNumber);
    formOfRow.add(form.ordinal);
    times.add(splitter.time);
  }

  /** Adds the last row once more. */
  public void repeat() {
    long ordinal = formOfRow.getLong(formOfRow.size() - 1);
    IntArrayList rows = forms.get((int) ordinal).rows;
    rows.add(rows.getInt(rows.size() - 1));
    formOfRow.add(ordinal);
    times.add(splitter.time);
  }

  /** The block of the rows added since the last one, not yet compressed. */
  public byte[] finish() {
    try {
      return encode();
    } finally {
      splitter.numbers.clear();
      byFingerprint.clear();
      forms.clear();
      times.clear();
      formOfRow.clear();
    }
  }

  private byte[] encode() {
    int rows = times.size();
    out.clear();
    out.unsigned(rows);
    out.unsigned(forms.size());
    for (Form form : forms) {
      int number = common.numberFor(form.skeleton, form.fingerprint);
      out.signed(number);
      if (number == CommonSkeletons.NONE) {
        out.bytes(form.skeleton);
      }
      out.unsigned(form.numbers);
      out.unsigned(form.keyNumbers);
    }
    NumberColumn.write(out, formOfRow.elements(), rows);
    long[] column = new long[rows];
    for (Form form : forms) {
      columns.clear();
      for (int number = 0; number < form.numbers; number++) {
        for (int row = 0; row < form.rows.size(); row++) {
          column[row] = splitter.numbers.getLong(form.rows.getInt(row) + number);
        }
        NumberColumn.write(columns, column, form.rows.size());
      }
      out.bytes(columns.toBytes());
    }
    NumberColumn.write(out, times.elements(), rows);
    out.leading(0, NumberColumn.PADDING);
    return out.toBytes();
  }
}
