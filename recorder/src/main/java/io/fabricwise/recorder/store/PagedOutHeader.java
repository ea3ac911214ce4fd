package io.fabricwise.recorder.store;

import com.google.protobuf.ByteString;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.recorder.store.index.LastChanges;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Comes before the manifest of a stream that is paged out. It has all that a start needs, and the
 * mark and the note, which for any other stream are only in the journal.
 *
 * @param gaps as {@link GapSummary.View#toBytes} gives them
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record PagedOutHeader(
    int number,
    StreamId id,
    long began,
    long length,
    long hash,
    long lastTime,
    Mark mark,
    ByteString note,
    byte[] gaps,
    LastChanges changes) {
  /** A manifest of version 7 has its stream's number, which is never 0, in the third place. */
  private static final byte[] SIGN = {0, 0, 0};

  byte[] before(byte[] manifest) {
    Wire.Out out = new Wire.Out();
    out.raw(SIGN, 0, SIGN.length);
    out.unsigned(number);
    JournalRecord.writeIdentity(out, id, began);
    for (long field : new long[] {length, hash, lastTime, mark.seq(), mark.time()}) {
      out.unsigned(field);
    }
    out.bytes(note.toByteArray());
    out.bytes(gaps);
    changes.writeTo(out);
    out.raw(manifest, 0, manifest.length);
    return out.toBytes();
  }

  /** The cursor stands at the start of the saved value, and is left at the manifest proper. */
  static @Nullable PagedOutHeader read(byte[] saved, Wire.In in) {
    if (!Arrays.equals(saved, 0, Math.min(saved.length, SIGN.length), SIGN, 0, SIGN.length)) {
      return null;
    }
    in.skip(SIGN.length);
    return new PagedOutHeader(
        (int) in.unsigned(),
        JournalRecord.readId(in),
        in.unsigned(),
        in.unsigned(),
        in.unsigned(),
        in.unsigned(),
        new Mark(in.unsigned(), in.unsigned()),
        ByteString.copyFrom(in.bytes()),
        in.bytes(),
        LastChanges.read(in));
  }
}
