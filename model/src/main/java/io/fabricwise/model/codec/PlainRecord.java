package io.fabricwise.model.codec;

import io.fabricwise.model.Op;
import io.fabricwise.model.Shape;
import org.jspecify.annotations.Nullable;

/**
 * Recognises the commonest valid records without building them: ASCII names, whole numbers, IPv4
 * prefixes, causes by id, and no source. Every copy of every record is checked, and nearly all are
 * of this kind. It never accepts what {@link RecordCodec#decode} refuses.
 */
final class PlainRecord {
  private static final int LONGEST_NAME = 127;

  private PlainRecord() {}

  /** The record's shape, or null if only decoding can tell whether it is valid. */
  static @Nullable Shape shapeOf(byte[] entry) {
    Wire.In in = new Wire.In(entry);
    if (entry.length > RecordCodec.MAX_RECORD_BYTES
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
    boolean plain = length >= shortest && length <= LONGEST_NAME;
    for (int at = in.skip(length), end = at + length; at < end; at++) {
      plain &= entry[at] >= ' ' && entry[at] != '/' && entry[at] != 0x7F;
    }
    return plain;
  }
}
