package io.fabricwise.recorder.store;

import com.google.protobuf.ByteString;
import io.fabricwise.model.codec.BlockHeader;
import io.fabricwise.model.packet.Counts;
import java.util.List;

/** Dates the counts that a node or a backup of release 0.1.0 says only to have expired. */
public final class UndatedExpiry {
  /** An agent keeps this many intervals open, and may write them in any order. */
  private static final long OUT_OF_ORDER_MICROS = 16 * Counts.INTERVAL_MICROS;

  private UndatedExpiry() {}

  /** A time by which the blocks before these had ended, or 0 if there are none to go by. */
  public static long endOfCountsBefore(List<ByteString> blocks) {
    return blocks.isEmpty()
        ? 0
        : BlockHeader.read(blocks.getFirst().toByteArray()).to() + OUT_OF_ORDER_MICROS;
  }
}
