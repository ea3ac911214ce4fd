package io.fabricwise.model.codec;

import io.fabricwise.model.Prefix;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/** Reads network byte order. Whatever runs past the end throws {@link BufferUnderflowException}. */
public final class NetworkBytes {
  private NetworkBytes() {}

  public static int u16(ByteBuffer in) {
    return Short.toUnsignedInt(in.getShort());
  }

  public static String u32Text(ByteBuffer in) {
    return Integer.toUnsignedString(in.getInt());
  }

  /** The next bytes, as a buffer of their own. */
  public static ByteBuffer take(ByteBuffer in, int count) {
    int from = in.position();
    skip(in, count);
    return in.slice(from, count);
  }

  public static void skip(ByteBuffer in, int count) {
    if (count < 0 || count > in.remaining()) {
      throw new BufferUnderflowException();
    }
    in.position(in.position() + count);
  }

  public static Prefix address(ByteBuffer in, boolean v6) {
    return v6 ? new Prefix(true, in.getLong(), in.getLong(), 128) : Prefix.v4(in.getInt(), 32);
  }
}
