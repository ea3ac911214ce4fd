package io.fabricwise.recorder.store.index;

import io.fabricwise.model.Relations;
import io.fabricwise.model.Shape;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.recorder.store.block.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Where the postings of one shape of tuple go, worked out once for all its rows. Immutable. */
final class KeyColumns {
  private static final int MOST_KEPT_BYTES = 512;

  /** Threads may overwrite each other's, which only costs working one out again. */
  private static final @Nullable KeyColumns[] RECENT = new KeyColumns[1024];

  final String relationName;
  final int relation;

  /** The one posting of a key that has no fields, or too many. It then has no columns. */
  final @Nullable Probe standIn;

  final int[] columns;

  // The places of the addresses among the columns, or -1, and whether packets are matched on them.
  final int src;
  final int dst;
  final boolean matchesSrc;
  final boolean matchesDst;

  private final byte[] encoded;

  private KeyColumns(byte[] encoded) {
    this.encoded = encoded;
    Shape shape = new Wire.In(encoded).shape();
    relationName = shape.relation();
    relation = Terms.relationOf(relationName);
    boolean wide = shape.keySize() > Terms.MOST_FIELDS;
    List<String> fields =
        IntStream.range(0, wide ? 0 : shape.keySize()).mapToObj(shape::name).toList();
    Probe noField = new Probe(Terms.column(relationName, Terms.NO_FIELD), 0, false);
    standIn = wide ? Terms.wideKeys(relationName) : fields.isEmpty() ? noField : null;
    columns = fields.stream().mapToInt(field -> Terms.column(relationName, field)).toArray();
    src = fields.indexOf("src");
    dst = fields.indexOf("dst");
    matchesDst = !wide && Relations.isMatchEntry(shape);
    matchesSrc = matchesDst && matchesSources(relationName);
  }

  static boolean matchesSources(String relation) {
    return relation.equals(Relations.ACL) || relation.equals(Relations.FLOW);
  }

  /**
   * Moves the cursor, which is at a row in {@code bytes}, past its tuple's shape. Null if the row
   * changes no state.
   */
  static @Nullable KeyColumns ofRow(Wire.In in, byte[] bytes) {
    if (!Rows.op(in).changesState()) {
      return null;
    }
    in.skip(Long.BYTES);
    int from = in.position();
    in.skip(in.count());
    int to = in.position();
    int slot =
        (((to - from) * 31 + bytes[from + 1]) * 31 + bytes[from + 2] * 7 + bytes[to - 1])
            & (RECENT.length - 1);
    KeyColumns known = RECENT[slot];
    if (known == null || !Arrays.equals(known.encoded, 0, known.encoded.length, bytes, from, to)) {
      known = new KeyColumns(Arrays.copyOfRange(bytes, from, to));
      RECENT[slot] = to - from <= MOST_KEPT_BYTES ? known : null;
    }
    return known;
  }
}
