package io.fabricwise.recorder.store.block;

import io.fabricwise.model.Op;
import io.fabricwise.model.codec.Wire;

/** Reads parts of an encoded state record without building the record. */
public final class Rows {
  private static final Op[] OPS = Op.values();
  private static final int TUPLE_START = 1 + Long.BYTES;

  /** Receives rows. The bytes are valid only during the call. */
  public interface Visitor {
    void row(long seq, byte[] bytes, int from, int to);
  }

  private Rows() {}

  /** Reads the op, at the start of a row. The time comes next, and then the tuple. */
  public static Op op(Wire.In in) {
    return in.oneOf(OPS);
  }

  /** Of the row that starts at this place. */
  public static Op opAt(byte[] bytes, int from) {
    int ordinal = bytes[from];
    return ordinal >= 0 && ordinal < OPS.length ? OPS[ordinal] : op(new Wire.In(bytes, from, 1));
  }

  public static long time(Wire.In in) {
    return in.leading(8);
  }

  /** Of the row that starts at this place. */
  public static long timeAt(byte[] bytes, int from) {
    return Long.reverseBytes((long) RowPattern.WORDS.get(bytes, from + 1));
  }

  public static void skipValue(Wire.In in) {
    int tag = (int) in.unsigned();
    switch (tag) {
      case Wire.TEXT, Wire.JSON -> in.skip(in.count());
      case Wire.INT -> in.unsigned();
      case Wire.V4, Wire.V6 -> {
        in.unsigned();
        in.skip(tag == Wire.V4 ? 4 : 16);
      }
      case Wire.ITEMS -> {
        for (int i = in.count(); i > 0; i--) {
          skipValue(in);
        }
      }
      default -> {}
    }
  }

  /** A hash of the relation of the change that lies between these places. */
  public static int relationHash(byte[] bytes, int from, int to) {
    Wire.In in = new Wire.In(bytes, from + TUPLE_START, to - from - TUPLE_START);
    in.count();
    return (int) fingerprint(bytes, in.skip(in.count()), in.position());
  }

  /** The name of a change's relation and its length as one number, or 0 if they do not fit. */
  public static long shortRelation(byte[] bytes, int from, int to) {
    int name = from + TUPLE_START + 1;
    if (to - name < Long.BYTES || bytes[name - 1] < 0) {
      return 0;
    }
    long word = (long) RowPattern.WORDS.get(bytes, name);
    int length = (int) word & 0xFF;
    return length < Long.BYTES ? word & (-1L >>> (8 * (Long.BYTES - 1 - length))) : 0;
  }

  /** Skips a list of texts, and says how many there were. */
  static int skipTexts(Wire.In in) {
    int count = in.count();
    for (int i = 0; i < count; i++) {
      in.skip(in.count());
    }
    return count;
  }

  /** A 64-bit fingerprint of the relation and key of the tuple at which the cursor stands. */
  static long keyFingerprint(Wire.In in, byte[] bytes) {
    int shapeEnd = in.count() + in.position();
    int namesStart = in.position();
    in.skip(in.count());
    int keyFields = skipTexts(in);
    long names = fingerprint(bytes, namesStart, in.position());
    in.skip(shapeEnd - in.position());
    for (int i = 0; i < keyFields; i++) {
      skipValue(in);
    }
    return names * 0x9E3779B97F4A7C15L + fingerprint(bytes, shapeEnd, in.position());
  }

  public static long fingerprint(byte[] bytes, int from, int to) {
    return Fingerprint.of(bytes, from, to);
  }
}
