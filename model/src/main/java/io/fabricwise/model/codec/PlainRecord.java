package io.fabricwise.model.codec;

import io.fabricwise.model.Op;
import io.fabricwise.model.Shape;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Recognises the commonest valid records without building them: ASCII names, whole numbers,
 * prefixes, causes by id, and no source. Every copy of every record is checked, and nearly all are
 * of this kind. It never accepts what {@link RecordCodec#decode} refuses.
 */
final class PlainRecord {
  private static final int LONGEST_NAME = 127;
  private static final long EACH = 0x0101010101010101L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private PlainRecord() {}

  /** The record's shape, or null if only decoding can tell whether it is valid. */
  static @Nullable Shape shapeOf(byte[] entry, int length) {
    Wire.In in = new Wire.In(entry, 0, length);
    if (length > RecordCodec.MAX_RECORD_BYTES
        || Long.compareUnsigned(in.unsigned(), Op.TEMPLATE.ordinal()) > 0
        || in.leading(8) <= 0) {
      return null;
    }
    Shape shape = in.shape();
    return areValues(in, entry, shape.size(), true)
            && isName(in, entry, 0)
            && areCauses(in, entry)
            && in.unsigned() == 0
            && in.remaining() == 0
        ? shape
        : null;
  }

  private static boolean areValues(Wire.In in, byte[] entry, int count, boolean mayNest) {
    boolean plain = true;
    for (int i = 0; plain && i < count; i++) {
      plain =
          switch (entry[in.skip(1)]) {
            case Wire.TEXT -> isName(in, entry, 0);
            case Wire.INT -> {
              in.unsigned();
              yield true;
            }
            case Wire.FALSE, Wire.TRUE -> true;
            case Wire.V4 -> {
              int length = entry[in.skip(1)];
              yield length >= 0 && length <= 32 && in.leading(4) << length == 0;
            }
            case Wire.V6 -> {
              long length = in.unsigned();
              long high = in.leading(8);
              long low = in.leading(8);
              int zeros =
                  low != 0
                      ? Long.numberOfTrailingZeros(low)
                      : 64 + Long.numberOfTrailingZeros(high);
              yield length >= 128 - zeros && length <= 128;
            }
            case Wire.ITEMS -> mayNest && areValues(in, entry, in.count(), false);
            default -> false;
          };
    }
    return plain;
  }

  private static boolean areCauses(Wire.In in, byte[] entry) {
    int count = in.count();
    boolean plain = count <= RecordCodec.MAX_CAUSES;
    for (int i = 0; plain && i < count; i++) {
      plain = isName(in, entry, 1) && in.unsigned() > 0 && in.unsigned() > 0;
    }
    return plain;
  }

  /** Printable ASCII without a slash, which could make it a prefix or part of an id. */
  private static boolean isName(Wire.In in, byte[] entry, int shortest) {
    int length = in.count();
    int start = in.skip(length);
    long odd = 0;
    // Backwards, eight bytes at a time: the record's time stands before any name.
    for (int end = start + length; end > start; end -= 8) {
      long own = -1L << (8 * Math.max(0, 8 - (end - start)));
      long word = ((long) LONGS.get(entry, end - 8) & own) | ((EACH * 'a') & ~own);
      // A byte's top bit is set if it is not ASCII, under a space, 0x7F or a slash.
      odd |= word | (word - EACH * ' ') | (word + EACH) | ((word ^ (EACH * '/')) - EACH);
    }
    return length >= shortest && length <= LONGEST_NAME && (odd & (EACH << 7)) == 0;
  }
}
