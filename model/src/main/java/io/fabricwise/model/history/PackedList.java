package io.fabricwise.model.history;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.fabricwise.model.history.Coverage.Hole;
import io.fabricwise.model.history.Coverage.Life;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The lives or holes of a device that has restarted hundreds of times. Every node keeps several
 * coverages of every device, which differ only in their last item. So all before that is packed
 * into columns, which equal lists share. Immutable. See journal/decisions/ended-streams.md.
 */
final class PackedList<T> extends AbstractList<T> implements RandomAccess {
  /** A shorter one is not worth the slower reading. */
  static final int LEAST_ITEMS = 128;

  private static final Reason[] REASONS = Reason.values();

  static final Layout<Life> LIVES =
      new Layout<>(
          List.of(Life::incarnation, Life::began, Life::completeThrough, Life::lastSeq),
          (all, i) -> new Life(all.get(0, i), all.get(1, i), all.get(2, i), all.get(3, i)));

  static final Layout<Hole> HOLES =
      new Layout<>(
          List.of(Hole::from, Hole::to, hole -> hole.reason().ordinal()),
          (all, i) -> new Hole(all.get(0, i), all.get(1, i), REASONS[(int) all.get(2, i)]));

  private static final Interner<Columns> SHARED = Interners.newWeakInterner();

  record Layout<T>(List<ToLongFunction<T>> fields, Reader<T> reader) {}

  interface Reader<T> {
    T read(Columns columns, int index);
  }

  /** Each number is kept as its distance from its column's least, in as few bytes as all need. */
  static final class Columns {
    private static final VarHandle WORDS =
        MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final int rows;
    private final long[] least;
    private final int[] widths;
    private final int[] starts;
    private final byte[] bytes;
    private final int hash;

    private Columns(long[][] columns) {
      rows = columns[0].length;
      least = new long[columns.length];
      widths = new int[columns.length];
      starts = new int[columns.length];
      int size = 0;
      for (int column = 0; column < columns.length; column++) {
        least[column] = Arrays.stream(columns[column]).min().orElseThrow();
        long span = Arrays.stream(columns[column]).max().orElseThrow() - least[column];
        widths[column] = Long.BYTES - Long.numberOfLeadingZeros(span | 1) / Byte.SIZE;
        starts[column] = size;
        size += widths[column] * rows;
      }
      bytes = new byte[size + Long.BYTES];
      for (int column = 0; column < columns.length; column++) {
        for (int row = 0; row < rows; row++) {
          WORDS.set(bytes, placeOf(column, row), columns[column][row] - least[column]);
        }
      }
      hash = 31 * Arrays.hashCode(least) + Arrays.hashCode(bytes);
    }

    private int placeOf(int column, int row) {
      return starts[column] + row * widths[column];
    }

    long get(int column, int row) {
      long word = (long) WORDS.get(bytes, placeOf(column, row));
      return least[column] + (word & (-1L >>> (Long.SIZE - Byte.SIZE * widths[column])));
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Columns that
          && rows == that.rows
          && Arrays.equals(least, that.least)
          && Arrays.equals(widths, that.widths)
          && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private final Reader<T> reader;
  private final Columns earlier;
  private final T last;

  private PackedList(List<T> items, Layout<T> layout) {
    long[][] columns = new long[layout.fields().size()][items.size() - 1];
    for (int row = 0; row < items.size() - 1; row++) {
      T item = items.get(row);
      for (int column = 0; column < columns.length; column++) {
        columns[column][row] = layout.fields().get(column).applyAsLong(item);
      }
    }
    reader = layout.reader();
    earlier = SHARED.intern(new Columns(columns));
    last = items.get(items.size() - 1);
  }

  static <T> List<T> copyOf(List<T> items, Layout<T> layout) {
    if (items.size() < LEAST_ITEMS) {
      return List.copyOf(items);
    }
    return items instanceof PackedList ? items : new PackedList<>(items, layout);
  }

  @Override
  public T get(int index) {
    return Objects.checkIndex(index, size()) == earlier.rows ? last : reader.read(earlier, index);
  }

  @Override
  public int size() {
    return earlier.rows + 1;
  }
}
