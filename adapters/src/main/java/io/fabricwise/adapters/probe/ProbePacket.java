package io.fabricwise.adapters.probe;

import io.fabricwise.model.packet.RackPair;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * What a probe carries, before its padding.
 *
 * @param number counts the probes of one pair, so that a copy is not taken for another probe
 */
record ProbePacket(RackPair pair, long sentAt, int number) {
  static final int BYTES = 24;

  /** "FWP1". */
  private static final int MAGIC = 0x46575031;

  ByteBuffer write(ByteBuffer out, int length) {
    out.clear().putInt(MAGIC).putInt(pair.src()).putInt(pair.dst()).putLong(sentAt).putInt(number);
    return out.position(0).limit(Math.max(length, BYTES));
  }

  /** Empty for anything else that comes to the port. */
  static Optional<ProbePacket> read(ByteBuffer in) {
    return in.remaining() < BYTES || in.getInt() != MAGIC
        ? Optional.empty()
        : Optional.of(
            new ProbePacket(new RackPair(in.getInt(), in.getInt()), in.getLong(), in.getInt()));
  }
}
