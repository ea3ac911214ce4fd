package io.fabricwise.adapters;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.model.Prefix;
import java.nio.ByteBuffer;

/** Steps that decoders of binary protocols share. */
public final class Buffers {
  private Buffers() {}

  /** Moves past the next bytes, and returns them as a buffer of the same byte order. */
  public static ByteBuffer take(ByteBuffer from, int length) {
    require(
        length >= 0 && length <= from.remaining(),
        "a field claims %d bytes where %d are left",
        length,
        from.remaining());
    ByteBuffer part = from.slice(from.position(), length).order(from.order());
    from.position(from.position() + length);
    return part;
  }

  /** The rest of the buffer, as an IPv4 or IPv6 address. */
  public static Prefix address(ByteBuffer bytes) {
    ByteBuffer bigEndian = bytes.slice();
    int length = bigEndian.remaining();
    require(length == 4 || length == 16, "an address cannot have %d bytes", length);
    return length == 4
        ? Prefix.v4(bigEndian.getInt(), 32)
        : new Prefix(true, bigEndian.getLong(), bigEndian.getLong(), 128);
  }
}
