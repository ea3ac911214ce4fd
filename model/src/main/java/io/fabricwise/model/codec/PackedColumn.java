package io.fabricwise.model.codec;

import com.google.protobuf.CodedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Column} that is left where it lies. One of a fixed width is read in place, and Golomb
 * codes are decoded when the first of them is asked for. For one thread.
 */
final class PackedColumn {
  private final byte[] bytes;
  private final long start;
  private final int count;
  private long least;
  private boolean golomb;
  private int width;
  private long first;
  private long @Nullable [] decoded;

  /** Moves past the column, and refuses it if {@link Column#read} would. */
  PackedColumn(Bits.In in, int count) {
    this.count = count;
    bytes = in.array();
    start = in.position();
    if (count == 0) {
      return;
    }
    least = CodedInputStream.decodeZigZag64(in.number());
    golomb = in.get(1) == 1;
    width = (int) in.get(7);
    first = in.position();
    if (golomb) {
      in.skipGolombs(count, width);
    } else {
      in.skip((long) count * Bits.within(width, Long.SIZE));
    }
  }

  int size() {
    return count;
  }

  boolean isConstant() {
    return !golomb && width == 0;
  }

  long get(int row) {
    if (isConstant()) {
      return least;
    } else if (!golomb && width <= Bits.WORD) {
      return least + (Bits.peek(bytes, first + (long) row * width) & ((1L << width) - 1));
    } else if (decoded == null) {
      decoded = Column.read(Bits.In.atBit(bytes, start), count);
    }
    return decoded[row];
  }

  /** Whether every value is from {@code low}, which is not negative, to {@code high}. */
  boolean isWithin(long low, long high) {
    int bits = golomb ? Bits.WORD + 1 : width;
    // Mostly the least value and the width tell.
    if (least >= low && least <= high && bits < Long.SIZE - 1 && (1L << bits) - 1 <= high - least) {
      return true;
    }
    boolean within = true;
    for (int row = 0; row < count; row++) {
      long value = get(row);
      within &= value >= low && value <= high;
    }
    return within;
  }

  /** Up to 32 rows from this one on, as bits from the lowest. Refuses any value but 0 and 1. */
  int flags(int from) {
    int rows = Math.min(Integer.SIZE, count - from);
    if (!golomb && width == 1 && least == 0) {
      return (int) (Bits.peek(bytes, first + from) & ((1L << rows) - 1));
    }
    int flags = 0;
    for (int i = 0; i < rows; i++) {
      flags |= Bits.within(get(from + i), 1) << i;
    }
    return flags;
  }
}
