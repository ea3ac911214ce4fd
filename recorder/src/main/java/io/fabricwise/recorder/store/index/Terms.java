package io.fabricwise.recorder.store.index;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.Value;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.recorder.store.block.Rows;
import java.util.ArrayList;
import java.util.List;

/**
 * What the index knows of a key field: a column (a hash of relation and field) and a 40-bit code.
 *
 * <p>A code is a kind, 32 bits and a length. For a prefix the bits are its address, so that what it
 * contains is a range of codes; IPv6 takes two columns, for its first two words. For any other
 * value they are a hash. A posting is a code followed by a row's offset in its run.
 */
final class Terms {
  static final int OFFSET_BITS = 22;

  private static final int FIELD_BITS = 10;
  static final long V4 = 1L << 38;
  private static final long V6 = 2L << 38;
  private static final int LENGTH_BITS = 6;

  interface Sink {
    void add(int column, long code);
  }

  private Terms() {}

  /** Stands in for the key of a relation that has no key fields. */
  static final String NO_FIELD = "";

  /**
   * A wider key gets the one posting of {@link #wideKeys}, since the postings of a stream's newest
   * rows are on the heap.
   */
  static final int MOST_FIELDS = 64;

  /** Finds the rows that may match any filter. No value has this code: a hash has no length. */
  static Probe wideKeys(String relation) {
    return new Probe(column(relation, NO_FIELD), 1, false);
  }

  /** Finds the rows in which a field is no plain prefix: their codes are of the first kind. */
  static Probe noPrefix(String relation, String field) {
    return new Probe(column(relation, field), 0, true);
  }

  /** A relation's columns are neighbours, so that all its rows can be found without a column. */
  static int column(String relation, String field) {
    int fieldBits = (field.hashCode() * 0x85EBCA6B) >>> (33 - FIELD_BITS) << 1;
    return relationOf(relation) << FIELD_BITS | fieldBits;
  }

  static int relationOf(String relation) {
    return (relation.hashCode() * 0x9E3779B1) >>> FIELD_BITS;
  }

  static int relationOf(int column) {
    return column >>> FIELD_BITS;
  }

  static boolean sameRelation(int column, int other) {
    return relationOf(column) == relationOf(other);
  }

  static int offset(long posting) {
    return (int) posting & ((1 << OFFSET_BITS) - 1);
  }

  static boolean isPrefix(long code) {
    return code >= V4;
  }

  static int length(long code) {
    return (int) code & ((1 << LENGTH_BITS) - 1);
  }

  /** The bits of a code that a prefix of this length fixes: the kind and some of the address. */
  static long fixedBits(int length) {
    return -1L << (LENGTH_BITS + 32 - length);
  }

  /** Gives the terms of the value at the cursor, and moves past it. */
  static void ofValue(Wire.In in, byte[] bytes, int column, Sink sink) {
    int start = in.position();
    int tag = (int) in.unsigned();
    if (tag == Wire.V4 || tag == Wire.V6) {
      int length = (int) in.unsigned();
      long high = in.leading(tag == Wire.V4 ? 4 : 8);
      in.skip(tag == Wire.V4 ? 0 : 8);
      ofPrefix(tag == Wire.V6, high, length, column, sink);
    } else if (tag == Wire.INT) {
      sink.add(column, hashCode(Long.hashCode(in.signed())));
    } else if (tag == Wire.TEXT) {
      ofText(bytes, in.skip(in.count()), in.position(), column, sink);
    } else {
      Wire.In value = new Wire.In(bytes, start, in.position() + in.remaining() - start);
      Rows.skipValue(value);
      in.skip(value.position() - in.position());
      sink.add(column, hashCode(hash(bytes, start, in.position())));
    }
  }

  private static void ofText(byte[] bytes, int from, int to, int column, Sink sink) {
    sink.add(column, hashCode(hash(bytes, from, to)));
    if (mayBeAddress(bytes, from, to)) {
      Prefix prefix =
          KeyFilter.prefixOf(new Value.Text(new String(bytes, from, to - from, US_ASCII)));
      if (prefix != null) {
        ofPrefix(prefix.v6(), prefix.high(), prefix.length(), column, sink);
      }
    }
  }

  private static boolean mayBeAddress(byte[] bytes, int from, int to) {
    int weight = 0;
    for (int at = from; at < to; at++) {
      byte next = bytes[at];
      if (next == '.' || next == ':') {
        weight += next == '.' ? 1 : 2;
      } else if (next != '/' && Character.digit(next, 16) < 0) {
        return false;
      }
    }
    return weight >= 3;
  }

  static void ofEveryAddress(int column, Sink sink) {
    ofPrefix(false, 0, 0, column, sink);
    ofPrefix(true, 0, 0, column, sink);
  }

  private static void ofPrefix(boolean v6, long high, int length, int column, Sink sink) {
    sink.add(column, prefixCode(v6 ? V6 : V4, high >>> 32, length));
    if (v6) {
      sink.add(column + 1, prefixCode(V6, high & 0xFFFF_FFFFL, length - 32));
    }
  }

  private static long prefixCode(long kind, long word, int length) {
    int clipped = Math.clamp(length, 0, 32);
    return ((kind | word << LENGTH_BITS) & fixedBits(clipped)) | clipped;
  }

  // Names that differ only in a final number get neighbouring codes, which compress well.
  private static int hash(byte[] bytes, int from, int to) {
    int hash = 0;
    for (int at = from; at < to; at++) {
      int digit = bytes[at] - '0';
      hash = digit >= 0 && digit <= 9 ? hash * 10 + digit : (hash ^ bytes[at]) * 0x01000193;
    }
    return hash;
  }

  private static long hashCode(int hash) {
    return Integer.toUnsignedLong(hash) << LENGTH_BITS;
  }

  /** Probes that every matching row passes. */
  static List<Probe> probes(String relation, KeyFilter filter) {
    List<Probe> probes = new ArrayList<>();
    filter
        .overlapping()
        .forEach(
            (field, prefix) ->
                ofPrefix(
                    prefix.v6(),
                    prefix.high(),
                    prefix.length(),
                    column(relation, field),
                    (column, code) -> probes.add(new Probe(column, code, true))));
    filter
        .equal()
        .forEach(
            (field, value) -> {
              Wire.Out out = new Wire.Out();
              out.value(value);
              byte[] bytes = out.toBytes();
              ofValue(
                  new Wire.In(bytes),
                  bytes,
                  column(relation, field),
                  (column, code) -> probes.add(new Probe(column, code, false)));
            });
    return probes;
  }
}
