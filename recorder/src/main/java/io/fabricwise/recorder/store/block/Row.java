package io.fabricwise.recorder.store.block;

import com.google.common.hash.Hashing;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Shape;
import io.fabricwise.model.Source;
import io.fabricwise.model.Spelling;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.Wire;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An encoded state record, of which only the parts that are asked for are decoded. It is valid for
 * as long as its bytes are.
 */
public final class Row {
  private final byte[] bytes;
  private final int start;
  private final int end;
  private final Op op;
  private final long time;
  private final Shape shape;
  private final int tupleStart;
  private final int keyStart;
  private final int keyEnd;
  private final int tupleEnd;

  public Row(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    start = from;
    end = to;
    Wire.In in = at(from);
    op = Rows.op(in);
    time = Rows.time(in);
    tupleStart = in.position();
    shape = in.shape();
    keyStart = in.position();
    keyEnd = skipValues(in, shape.keyNames().size());
    tupleEnd = skipValues(in, shape.valueNames().size());
  }

  private Wire.In at(int position) {
    return new Wire.In(bytes, position, end - position);
  }

  private static int skipValues(Wire.In in, int count) {
    for (int i = 0; i < count; i++) {
      Rows.skipValue(in);
    }
    return in.position();
  }

  public StateRecord decode(RecordId id) {
    return RecordCodec.decode(id, bytes, start, end - start);
  }

  /** This very row, unless its tuple is in other than the {@linkplain Spelling plain} spelling. */
  public Row plain() {
    if (!mayHoldAnAddressAsText()) {
      return this;
    }
    Tuple written = at(tupleStart).tuple();
    Tuple plain = Spelling.plain(written);
    if (plain.equals(written)) {
      return this;
    }
    Wire.Out out = new Wire.Out();
    out.raw(bytes, start, tupleStart - start);
    out.tuple(plain);
    out.raw(bytes, tupleEnd, end - tupleEnd);
    return new Row(out.toBytes(), 0, out.size());
  }

  /** Spares nearly every row its decoding. */
  private boolean mayHoldAnAddressAsText() {
    Wire.In in = at(keyStart);
    while (in.position() < tupleEnd) {
      int from = in.position();
      Rows.skipValue(in);
      for (int i = from + 1; bytes[from] == Wire.TEXT && i < in.position(); i++) {
        if (bytes[i] == '.' || bytes[i] == ':') {
          return true;
        }
      }
    }
    return false;
  }

  public Op op() {
    return op;
  }

  public long time() {
    return time;
  }

  public String relation() {
    return shape.relation();
  }

  public @Nullable Value keyField(String name) {
    int index = shape.keyNames().indexOf(name);
    return index < 0 ? null : at(skipValues(at(keyStart), index)).value();
  }

  /** Of the relation and the key. */
  public long keyFingerprint() {
    return Rows.keyFingerprint(at(tupleStart), bytes);
  }

  /** A second hash of the same, which has nothing in common with the first. */
  public long keyCheck() {
    return Hashing.murmur3_128().hashBytes(bytes, keyStart, keyEnd - keyStart).asLong()
        + 31L * relation().hashCode()
        + shape.keyNames().hashCode();
  }

  public long tupleFingerprint() {
    return Rows.fingerprint(bytes, tupleStart, tupleEnd);
  }

  public List<Cause> causes() {
    Wire.In in = afterRule();
    Cause[] causes = new Cause[in.count()];
    for (int i = 0; i < causes.length; i++) {
      causes[i] = in.cause();
    }
    return List.of(causes);
  }

  public @Nullable Source source() {
    Wire.In in = afterRule();
    for (int i = in.count(); i > 0; i--) {
      in.skip(in.count());
      if (in.unsigned() == 0) {
        skipValues(in, in.shape().size());
      } else {
        in.unsigned();
      }
    }
    return in.source();
  }

  private Wire.In afterRule() {
    Wire.In in = at(tupleEnd);
    in.skip(in.count());
    return in;
  }
}
