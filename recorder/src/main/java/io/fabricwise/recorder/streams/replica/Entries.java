package io.fabricwise.recorder.streams.replica;

import static io.fabricwise.model.Checks.require;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Expired;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.BlockHeader;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.codec.PacketBlock;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.Stub;
import io.fabricwise.wire.Batch;
import java.util.List;

/** What the protocol needs to know about the bytes that it copies. */
public final class Entries {

  private Entries() {}

  /**
   * Checks all that can be checked of one entry.
   *
   * @param buffer takes a record that fits, which spares an array for each
   * @return its {@link #time}
   * @throws BadInputException if it is malformed
   */
  static long check(Batch batch, int index, byte[] buffer) {
    StreamKind kind = WireForms.kind(batch.getKind());
    ByteString bytes = batch.getEntries(index);
    byte[] entry =
        kind == StreamKind.STATE && bytes.size() <= buffer.length ? buffer : new byte[bytes.size()];
    bytes.copyTo(entry, 0);
    switch (kind) {
      case STATE -> RecordCodec.checkNew(entry, bytes.size());
      case COUNTS -> CountsBlock.check(entry);
      case PACKETS -> PacketBlock.check(entry);
    }
    return time(kind, entry);
  }

  /** How far a checked state entry says that its device has expired, or 0. */
  static long expiredThrough(ByteString entry) {
    if (entry.byteAt(0) != Op.GAP.ordinal()) {
      return 0;
    }
    StateRecord gap = RecordCodec.decode(new RecordId("any", 1, 1), entry.toByteArray());
    return Expired.standsIn(gap) ? Expired.of(gap).through() : 0;
  }

  /** The latest time that an entry's writer must have reached. An interval may be written early. */
  public static long time(StreamKind kind, ByteString entry) {
    return time(kind, front(entry));
  }

  private static long time(StreamKind kind, byte[] entry) {
    return switch (kind) {
      case STATE -> RecordCodec.time(entry);
      case COUNTS -> BlockHeader.Summary.at(entry, 0).to() - Counts.INTERVAL_MICROS;
      case PACKETS -> BlockHeader.Summary.at(entry, 0).to() - 1;
    };
  }

  /**
   * Checks the form of entries that a peer has accepted, which may be stubs. One that could not be
   * read would stop this node now, and again each time that it replayed its journal.
   */
  public static void checkCopies(StreamKind kind, List<ByteString> entries) {
    for (ByteString entry : entries) {
      byte[] bytes = entry.toByteArray();
      if (kind != StreamKind.STATE) {
        checkBlock(kind, bytes);
        continue;
      }
      var _ = RecordCodec.check(bytes);
      if (RecordCodec.op(bytes) == Op.EXPIRED) {
        Stub.read(bytes);
      }
    }
  }

  private static void checkBlock(StreamKind kind, byte[] block) {
    require(
        BlockHeader.read(block).kind() == kind, "malformed block: it belongs in the other stream");
  }

  /** The earliest mark that would claim that all of this entry is already written. */
  public static long coveredFrom(StreamKind kind, ByteString entry) {
    return switch (kind) {
      case STATE -> RecordCodec.time(front(entry));
      case COUNTS -> BlockHeader.Summary.at(front(entry), 0).to() + Counts.GRACE_MICROS;
      case PACKETS -> BlockHeader.Summary.at(front(entry), 0).to() - 1;
    };
  }

  /** The latest mark that an entry with this number leaves true of the entries before it. */
  public static Mark markBefore(StreamKind kind, long seq, ByteString entry) {
    return new Mark(seq - 1, kind == StreamKind.STATE ? coveredFrom(kind, entry) - 1 : 0);
  }

  /** Enough of an entry to hold its times. */
  private static byte[] front(ByteString entry) {
    return entry.substring(0, Math.min(entry.size(), BlockHeader.Summary.BYTES)).toByteArray();
  }
}
