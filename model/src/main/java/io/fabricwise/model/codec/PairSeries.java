package io.fabricwise.model.codec;

import static io.fabricwise.model.Checks.require;

import com.google.common.primitives.Bytes;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.RackPair;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The pair rows of many counts blocks, regrouped by pair and without their witnesses, so that one
 * pair's rows are read without decoding any other's. Nothing is summed.
 *
 * <p>The number of pairs and a sorted directory come first, then the spans that rows cover, then
 * three columns for each pair: steps through the spans, outcomes and packets.
 */
public final class PairSeries {
  /** Whoever writes a series keeps within this. */
  public static final int MAX_ROWS = 1 << 18;

  private static final int DIRECTORY_ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  private PairSeries() {}

  /** One pair's rows, in the order of their blocks. */
  public static List<Counts.PairRow> rows(byte[] series, RackPair pair) {
    ByteBuffer buffer = ByteBuffer.wrap(series);
    long key = (long) pair.src() << 32 | pair.dst();
    require(series.length >= entryAt(0), "malformed series: it ends too early");
    int pairs = Bits.within(buffer.getInt(0), (series.length - entryAt(0)) / DIRECTORY_ENTRY_BYTES);
    for (int low = 0, high = pairs - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      long found = buffer.getLong(entryAt(middle));
      if (found == key) {
        int start = Bits.within(buffer.getInt(entryAt(middle) + Long.BYTES), series.length);
        return read(new Bits.In(series, entryAt(pairs)), new Bits.In(series, start), pair);
      } else if (found < key) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return List.of();
  }

  private static int entryAt(int index) {
    return Integer.BYTES + index * DIRECTORY_ENTRY_BYTES;
  }

  private static List<Counts.PairRow> read(Bits.In spans, Bits.In in, RackPair pair) {
    int spanCount = spans.count(MAX_ROWS);
    long[] from = Column.read(spans, spanCount);
    long[] lengths = Column.read(spans, spanCount);
    int count = in.count(MAX_ROWS);
    int span = in.count(spanCount - 1);
    long[] steps = Column.read(in, Bits.within(count - 1L, MAX_ROWS));
    long[] outcomes = Column.read(in, count);
    long[] packets = Column.read(in, count);
    List<Counts.PairRow> rows = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      span = i == 0 ? span : Bits.within(span + steps[i - 1], spanCount - 1);
      rows.add(
          new Counts.PairRow(
              from[span],
              from[span] + lengths[span],
              pair,
              CountsBlock.outcome(outcomes[i]),
              packets[i],
              null));
    }
    return rows;
  }

  /** Makes one series after another, and keeps its arrays between them. For one thread. */
  public static final class Writer {
    private static final int SPAN = 0;
    private static final int OUTCOME = 1;
    private static final int PACKETS = 2;
    private static final int FIELDS = 3;

    private final Long2IntOpenHashMap numberOfPair = new Long2IntOpenHashMap();
    private final IntArrayList pairOfRow = new IntArrayList();
    private final LongArrayList fields = new LongArrayList();
    private final LongArrayList byPair = new LongArrayList();
    private final LongArrayList spanStarts = new LongArrayList();
    private final LongArrayList spanLengths = new LongArrayList();
    private final LongArrayList column = new LongArrayList();
    private final Bits.Out out = new Bits.Out(256);

    public byte[] write(List<byte[]> blocks) {
      numberOfPair.clear();
      pairOfRow.clear();
      fields.clear();
      spanStarts.clear();
      spanLengths.clear();
      blocks.forEach(block -> CountsBlock.forEachPairRow(block, this::add));
      return encode(groupByPair());
    }

    private void add(long pair, long from, long to, long outcome, long packets) {
      int span = spanStarts.size() - 1;
      if (span < 0 || spanStarts.getLong(span) != from || spanLengths.getLong(span) != to - from) {
        spanStarts.add(from);
        spanLengths.add(to - from);
        span++;
      }
      int known = numberOfPair.size();
      int number = numberOfPair.getOrDefault(pair, known);
      if (number == known) {
        numberOfPair.put(pair, number);
      }
      pairOfRow.add(number);
      fields.add(span);
      fields.add(outcome);
      fields.add(packets);
    }

    /** A counting sort. Returns the row at which each pair starts, and then the end. */
    private int[] groupByPair() {
      int[] starts = new int[numberOfPair.size() + 1];
      for (int row = 0; row < pairOfRow.size(); row++) {
        starts[pairOfRow.getInt(row) + 1]++;
      }
      for (int pair = 1; pair < starts.length; pair++) {
        starts[pair] += starts[pair - 1];
      }
      int[] next = starts.clone();
      byPair.size(fields.size());
      for (int row = 0; row < pairOfRow.size(); row++) {
        int place = next[pairOfRow.getInt(row)]++;
        for (int field = 0; field < FIELDS; field++) {
          byPair.elements()[place * FIELDS + field] = fields.elements()[row * FIELDS + field];
        }
      }
      return starts;
    }

    private byte[] encode(int[] starts) {
      long[] keys = numberOfPair.keySet().toLongArray();
      Arrays.sort(keys);
      int directoryEnd = entryAt(keys.length);
      ByteBuffer directory = ByteBuffer.allocate(directoryEnd).putInt(keys.length);
      out.clear();
      out.number(spanStarts.size());
      Column.write(out, spanStarts.elements(), spanStarts.size());
      Column.write(out, spanLengths.elements(), spanLengths.size());
      for (long key : keys) {
        int pair = numberOfPair.get(key);
        out.put(0, (int) -out.bits() & 7);
        directory.putLong(key).putInt(directoryEnd + out.size());
        writeColumns(starts[pair] * FIELDS, starts[pair + 1] - starts[pair]);
      }
      return Bytes.concat(directory.array(), out.toBytes());
    }

    private void writeColumns(int first, int count) {
      long[] values = byPair.elements();
      for (int at = first + (count - 1) * FIELDS; at > first; at -= FIELDS) {
        values[at + SPAN] -= values[at - FIELDS + SPAN];
      }
      out.number(count);
      out.number(values[first + SPAN]);
      writeColumn(first + FIELDS + SPAN, count - 1);
      writeColumn(first + OUTCOME, count);
      writeColumn(first + PACKETS, count);
    }

    private void writeColumn(int first, int count) {
      column.size(Math.max(count, column.size()));
      for (int i = 0; i < count; i++) {
        column.elements()[i] = byPair.elements()[first + i * FIELDS];
      }
      Column.write(out, column.elements(), count);
    }
  }
}
