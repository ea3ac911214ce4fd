package io.fabricwise.recorder.store.block;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fabricwise.model.codec.Wire;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Splits well-formed rows into a {@link Skeleton} and numbers. For one thread. */
final class RowSplitter {
  static final int MAX_DIGITS = 18;
  private static final int LINE_SOURCE = 1;

  /** The last row's numbers. */
  final LongArrayList numbers = new LongArrayList();

  /** The last row's skeleton is {@code skeleton[0, size)}. */
  byte[] skeleton = new byte[0];

  int size;

  /** How many of the last row's numbers, from its first, belong to its key. */
  int keyNumbers;

  private byte[] row = skeleton;
  private Wire.In in = new Wire.In(row);

  void split(byte[] bytes, int from, int to) {
    if (skeleton.length < 3 * (to - from)) {
      skeleton = new byte[3 * (to - from)];
    }
    row = bytes;
    in = new Wire.In(bytes, from, to - from);
    size = 0;
    numbers.clear();
    structure();
    in.skip(Long.BYTES);
    skeleton[size++] = Skeleton.TIME;
    keyNumbers = tuple();
    name();
    for (long causes = structure(); causes > 0; causes--) {
      text();
      if (structure() == 0) {
        tuple();
      } else {
        varint();
      }
    }
    if (structure() == LINE_SOURCE) {
      name();
      varint();
      text();
      name();
      text();
    }
    verbatim(in.position(), to);
  }

  /** Returns how many numbers the key has. */
  @CanIgnoreReturnValue
  private int tuple() {
    int start = in.position();
    int shapeEnd = in.count() + in.position();
    in.skip(in.count());
    int keyFields = Rows.skipTexts(in);
    int valueFields = in.count();
    in.skip(shapeEnd - in.position());
    verbatim(start, shapeEnd);
    int before = numbers.size();
    for (int i = 0; i < keyFields; i++) {
      value();
    }
    int inKey = numbers.size() - before;
    for (int i = 0; i < valueFields; i++) {
      value();
    }
    return inKey;
  }

  private void value() {
    switch ((int) structure()) {
      case Wire.TEXT, Wire.JSON -> text();
      case Wire.INT -> varint();
      case Wire.V4 -> {
        varint();
        number(Skeleton.FOUR_BYTES, in.leading(4) >>> 32);
      }
      case Wire.V6 -> {
        varint();
        number(Skeleton.EIGHT_BYTES, in.leading(8));
        number(Skeleton.EIGHT_BYTES, in.leading(8));
      }
      case Wire.ITEMS -> {
        for (long items = structure(); items > 0; items--) {
          value();
        }
      }
      default -> {}
    }
  }

  /** Reads a tag or count, which stays in the skeleton. */
  private long structure() {
    int start = in.position();
    if (row[start] >= 0) {
      in.skip(1);
      skeleton[size++] = row[start];
      return row[start];
    }
    long number = in.unsigned();
    verbatim(start, in.position());
    return number;
  }

  private void varint() {
    int start = in.position();
    long number = in.unsigned();
    int length = in.position() - start;
    // Only the shortest form would be rebuilt the same.
    if (length == 1 || (length < 10 && row[in.position() - 1] != 0)) {
      number(Skeleton.VARINT, number);
    } else {
      verbatim(start, in.position());
    }
  }

  private void name() {
    int start = in.position();
    in.skip(in.count());
    verbatim(start, in.position());
  }

  private void text() {
    if (row[in.position()] < 0) {
      name();
      return;
    }
    byte[] source = row;
    byte[] out = skeleton;
    int at = in.skip(1 + source[in.position()]) + 1;
    int end = in.position();
    int next = size;
    out[next++] = Skeleton.TEXT_START;
    while (at < end) {
      byte letter = source[at++];
      if (!isDigit(letter) || (letter == '0' && at < end && isDigit(source[at]))) {
        if (Skeleton.isCode(letter)) {
          out[next++] = Skeleton.VERBATIM;
          out[next++] = 1;
        }
        out[next++] = letter;
        continue;
      }
      long number = (long) letter - '0';
      for (int last = Math.min(end, at - 1 + MAX_DIGITS); at < last && isDigit(source[at]); at++) {
        number = number * 10 + (source[at] - '0');
      }
      out[next++] = Skeleton.DECIMAL;
      numbers.add(number);
    }
    out[next] = Skeleton.TEXT_END;
    size = next + 1;
  }

  static boolean isDigit(byte value) {
    return value >= '0' && value <= '9';
  }

  private void number(byte code, long number) {
    skeleton[size++] = code;
    numbers.add(number);
  }

  private void verbatim(int from, int to) {
    for (int at = from; at < to; at += 255) {
      int count = Math.min(255, to - at);
      skeleton[size++] = Skeleton.VERBATIM;
      skeleton[size++] = (byte) count;
      System.arraycopy(row, at, skeleton, size, count);
      size += count;
    }
  }
}
