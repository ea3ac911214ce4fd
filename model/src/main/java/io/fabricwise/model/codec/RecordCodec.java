package io.fabricwise.model.codec;

import static io.fabricwise.model.Checks.require;

import com.google.common.primitives.Longs;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Shape;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A state record as a stream entry: op, time, tuple, rule, causes, source. The id is the entry's
 * place in its stream, and is not repeated.
 */
public final class RecordCodec {
  /** The version of the entries in a frame. */
  public static final int VERSION = 1;

  public static final int MAX_RECORD_BYTES = 256 * 1024;
  public static final int MAX_CAUSES = 4096;

  /** In the changes of one incarnation. Each takes a recorder's heap while the stream is kept. */
  public static final int MAX_RELATIONS = 1024;

  private static final Op[] OPS = Op.values();
  private static final RecordId ANY_ID = new RecordId("any", 1, 1);

  private RecordCodec() {}

  public static byte[] encode(StateRecord record) {
    Wire.Out out = new Wire.Out();
    encode(
        out,
        record.time(),
        record.op(),
        record.tuple(),
        record.rule(),
        record.causes(),
        record.source());
    return out.toBytes();
  }

  /** Appends a record to a buffer that the caller reuses. */
  public static void encode(
      Wire.Out out,
      long time,
      Op op,
      Tuple tuple,
      String rule,
      List<? extends Cause> causes,
      @Nullable Source source) {
    int start = out.size();
    out.unsigned(op.ordinal());
    out.leading(time, 8);
    out.tuple(tuple);
    out.text(rule);
    out.unsigned(causes.size());
    for (int i = 0; i < causes.size(); i++) {
      out.cause(causes.get(i));
    }
    out.source(source);
    checkLimits(out.size() - start, causes.size());
  }

  public static StateRecord decode(RecordId id, byte[] entry) {
    return decode(id, entry, 0, entry.length);
  }

  /** Also checks all that can be checked of a record alone. */
  public static StateRecord decode(RecordId id, byte[] bytes, int offset, int length) {
    checkLimits(length, 0);
    Wire.In in = new Wire.In(bytes, offset, length);
    Op op = op(in);
    long time = in.leading(8);
    Tuple tuple = in.tuple();
    String rule = in.text();
    int count = in.count();
    checkLimits(length, count);
    Cause[] causes = new Cause[count];
    for (int i = 0; i < count; i++) {
      causes[i] = in.cause();
    }
    StateRecord record = new StateRecord(id, time, op, tuple, rule, List.of(causes), in.source());
    require(in.remaining() == 0, "malformed entry: it has bytes left over");
    require(time > 0, "a record's time must be after 1970");
    if (op == Op.GAP) {
      Gaps.read(tuple);
    }
    return record;
  }

  /** Refuses just what {@link #decode} does, at a fraction of the cost. Gives the tuple's shape. */
  public static Shape check(byte[] entry) {
    return check(entry, entry.length);
  }

  private static Shape check(byte[] entry, int length) {
    Shape plain = PlainRecord.shapeOf(entry, length);
    return plain != null ? plain : decode(ANY_ID, entry, 0, length).tuple().shape();
  }

  /** All that is asked of a record on its way in, by the agent and by the recorders alike. */
  public static void checkNew(byte[] entry) {
    checkNew(entry, entry.length);
  }

  /** The same, for a record at the start of a buffer. */
  public static void checkNew(byte[] entry, int length) {
    TableKeys.check(check(entry, length));
    require(op(entry) != Op.EXPIRED, "malformed entry: unknown op");
  }

  public static Op op(byte[] entry) {
    return entry.length > 0 && entry[0] >= 0 && entry[0] < OPS.length
        ? OPS[entry[0]]
        : op(new Wire.In(entry));
  }

  public static long time(byte[] entry) {
    var unused = op(entry);
    require(entry.length > Long.BYTES, "malformed entry: it ends too early");
    return Longs.fromBytes(
        entry[1], entry[2], entry[3], entry[4], entry[5], entry[6], entry[7], entry[8]);
  }

  /** Changes the time of a valid record. */
  public static void setTime(byte[] entry, long time) {
    Bits.setWord(entry, 1, Long.reverseBytes(time));
  }

  private static Op op(Wire.In in) {
    long ordinal = in.unsigned();
    require(ordinal >= 0 && ordinal < OPS.length, "malformed entry: unknown op");
    return OPS[(int) ordinal];
  }

  private static void checkLimits(int bytes, int causes) {
    if (bytes > MAX_RECORD_BYTES) {
      throw new BadInputException(
          "a record may take " + MAX_RECORD_BYTES + " bytes, and this one takes " + bytes);
    } else if (causes > MAX_CAUSES) {
      throw new BadInputException(
          "a record may have " + MAX_CAUSES + " causes, and this one has " + causes);
    }
  }
}
