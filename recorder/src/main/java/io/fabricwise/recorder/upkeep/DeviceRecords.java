package io.fabricwise.recorder.upkeep;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.Maps;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.codec.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * One device's part of a {@link RecordSet}: a bitmap for each incarnation. A bitmap takes 400 bytes
 * however little it holds, and a sweep names every incarnation that there ever was. So those of a
 * device that has many are packed between uses, into about five bytes each.
 */
final class DeviceRecords {
  static final int LEAST_PACKED = 32;

  private static final int MOST_LISTED = 32;

  private enum Form {
    RANGE,
    LIST,
    BITMAP
  }

  private static final Form[] FORMS = Form.values();

  private NavigableMap<Long, Roaring64NavigableMap> open = new TreeMap<>();
  private byte @Nullable [] packed;
  private long packedRecords;

  /** For changing. The bitmaps are this part's until the next {@link #pack}. */
  NavigableMap<Long, Roaring64NavigableMap> open() {
    if (packed != null) {
      open = unpack(packed, _ -> true);
      packed = null;
    }
    return open;
  }

  /** Those that have any, for reading. It changes nothing. */
  NavigableMap<Long, Roaring64NavigableMap> read() {
    if (packed != null) {
      return unpack(packed, _ -> true);
    }
    NavigableMap<Long, Roaring64NavigableMap> lives = new TreeMap<>(open);
    lives.values().removeIf(Roaring64NavigableMap::isEmpty);
    return lives;
  }

  boolean contains(long incarnation, long seq) {
    Roaring64NavigableMap seqs =
        (packed == null ? open : unpack(packed, each -> each == incarnation)).get(incarnation);
    return seqs != null && seqs.contains(seq);
  }

  long size() {
    return packed != null
        ? packedRecords
        : open.values().stream().mapToLong(Roaring64NavigableMap::getLongCardinality).sum();
  }

  boolean isEmpty() {
    return packed == null && open.values().stream().allMatch(Roaring64NavigableMap::isEmpty);
  }

  /** If it has enough incarnations. */
  void pack() {
    open.values().removeIf(Roaring64NavigableMap::isEmpty);
    if (open.size() >= LEAST_PACKED) {
      packedRecords = size();
      packed = packed(open);
      open = new TreeMap<>();
    }
  }

  private static byte[] packed(NavigableMap<Long, Roaring64NavigableMap> lives) {
    Wire.Out all = new Wire.Out();
    Wire.Out one = new Wire.Out();
    long previous = 0;
    for (Map.Entry<Long, Roaring64NavigableMap> life : lives.entrySet()) {
      one.clear();
      write(one, life.getValue());
      all.unsigned(life.getKey() - previous);
      all.bytes(one);
      previous = life.getKey();
    }
    return all.toBytes();
  }

  private static void write(Wire.Out out, Roaring64NavigableMap seqs) {
    long count = seqs.getLongCardinality();
    if (seqs.last() - seqs.first() + 1 == count) {
      out.unsigned(Form.RANGE.ordinal());
      out.unsigned(seqs.first());
      out.unsigned(count);
    } else if (count <= MOST_LISTED) {
      out.unsigned(Form.LIST.ordinal());
      seqs.forEach(out::unsigned);
    } else {
      out.unsigned(Form.BITMAP.ordinal());
      out.bytes(portable(seqs));
    }
  }

  private static NavigableMap<Long, Roaring64NavigableMap> unpack(
      byte[] bytes, LongPredicate wanted) {
    NavigableMap<Long, Roaring64NavigableMap> lives = new TreeMap<>();
    Wire.In in = new Wire.In(bytes);
    for (long incarnation = 0; in.remaining() > 0; ) {
      incarnation += in.unsigned();
      int length = in.count();
      int from = in.skip(length);
      if (wanted.test(incarnation)) {
        lives.put(incarnation, readSeqs(new Wire.In(bytes, from, length)));
      }
    }
    return lives;
  }

  private static Roaring64NavigableMap readSeqs(Wire.In in) {
    Roaring64NavigableMap seqs = new Roaring64NavigableMap();
    switch (in.oneOf(FORMS)) {
      case RANGE -> {
        long first = in.unsigned();
        seqs.addRange(first, first + in.unsigned());
      }
      case LIST -> {
        while (in.remaining() > 0) {
          seqs.addLong(in.unsigned());
        }
      }
      case BITMAP -> {
        try {
          seqs.deserializePortable(ByteStreams.newDataInput(in.bytes()));
        } catch (IOException malformed) {
          throw new BadInputException("a set of records is malformed", malformed);
        }
      }
    }
    return seqs;
  }

  private static byte[] portable(Roaring64NavigableMap seqs) {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    seqs.runOptimize();
    try {
      seqs.serializePortable(out);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return out.toByteArray();
  }

  /** A string if it is packed, which an earlier release refuses. */
  @JsonValue
  Object toJson() {
    if (packed != null) {
      return packed;
    }
    NavigableMap<Long, Roaring64NavigableMap> lives = read();
    return lives.size() >= LEAST_PACKED
        ? packed(lives)
        : Maps.transformValues(lives, DeviceRecords::portable);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static DeviceRecords fromJson(String packed) {
    DeviceRecords part = new DeviceRecords();
    part.open = unpack(Base64.getDecoder().decode(packed), _ -> true);
    part.pack();
    return part;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static DeviceRecords fromJson(Map<Long, byte[]> bitmaps) throws IOException {
    DeviceRecords part = new DeviceRecords();
    for (Map.Entry<Long, byte[]> life : bitmaps.entrySet()) {
      Roaring64NavigableMap seqs = new Roaring64NavigableMap();
      seqs.deserializePortable(ByteStreams.newDataInput(life.getValue()));
      part.open.put(life.getKey(), seqs);
    }
    return part;
  }
}
