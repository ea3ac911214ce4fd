package io.fabricwise.recorder.store;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.protobuf.ByteString;
import io.fabricwise.model.Expired;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.Forgotten;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What stands in the place of a swept record, so that no id moves and a swept stream is copied like
 * any other. All the stubs of a run are alike, which is why they take almost no space.
 *
 * <p>The stream's hash inside a run is lost. So no replica ends inside one: it completes the run.
 *
 * @param time that of the run's last record
 * @param lastSeq where the run ends
 * @param hash the stream's hash there
 * @param floor the time before which the sweep left the device's state incomplete
 * @param forgotten what this sweep and earlier ones left no trace of
 * @param replaces the seq of the kept version that the run's last record replaced, or 0. Without it
 *     that version would seem to last until the next one that was kept
 * @param precedes the seq of the kept version that replaced the run's last record, or 0. Without it
 *     that version would pass for its key's first
 */
public record Stub(
    long time,
    long lastSeq,
    long hash,
    long floor,
    Forgotten forgotten,
    long replaces,
    long precedes) {
  private static final byte FIRST_BYTE = (byte) Op.EXPIRED.ordinal();
  private static final RecordId ANY_ID = new RecordId("stub", 1, 1);

  /** A sweep writes one text into all of a stream's runs, and reads each of them back. */
  private static final LoadingCache<String, Forgotten> PARSED =
      Caffeine.newBuilder().maximumSize(64).executor(Runnable::run).build(Forgotten::parse);

  Stub(long time, long lastSeq, long hash, long floor, Forgotten forgotten, long replaces) {
    this(time, lastSeq, hash, floor, forgotten, replaces, 0);
  }

  public static boolean is(ByteString stateEntry) {
    return stateEntry.byteAt(0) == FIRST_BYTE;
  }

  /** No block of counts or packets begins with this byte either, so any entry may be tried. */
  static boolean isAt(byte[] bytes, int offset) {
    return bytes[offset] == FIRST_BYTE;
  }

  static Stub read(byte[] bytes, int offset, int length) {
    return of(RecordCodec.decode(ANY_ID, bytes, offset, length));
  }

  /** For a record with the op {@code expired}. */
  public static Stub of(StateRecord record) {
    Tuple tuple = record.tuple();
    return new Stub(
        record.time(),
        tuple.number("last_seq"),
        tuple.number("hash"),
        tuple.number("floor"),
        tuple.find("forgot") == null ? Forgotten.UNLISTED : PARSED.get(tuple.text("forgot")),
        tuple.find("replaces") == null ? 0 : tuple.number("replaces"),
        Expired.precedes(record));
  }

  public static Stub read(byte[] entry) {
    return read(entry, 0, entry.length);
  }

  byte[] entry() {
    Map<String, Object> values =
        new HashMap<>(
            Map.of(
                "last_seq", lastSeq, "hash", hash, "floor", floor, "forgot", forgotten.toString()));
    if (replaces > 0) {
      values.put("replaces", replaces);
    }
    if (precedes > 0) {
      values.put(Expired.PRECEDES, precedes);
    }
    Tuple tuple = Tuple.of("expired", Map.of(), values);
    return RecordCodec.encode(
        new StateRecord(ANY_ID, time, Op.EXPIRED, tuple, "", List.of(), null));
  }
}
