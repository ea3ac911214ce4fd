package io.fabricwise.recorder.store;

import com.google.protobuf.ByteString;
import io.fabricwise.recorder.store.block.Rows;

/**
 * The chained hash of a stream's prefix, by which replicas tell that they hold the same bytes. It
 * does not depend on how the entries were cut into batches. It finds accidents, not forgeries.
 */
public final class StreamHash {
  private StreamHash() {}

  /** The hash of a stream with no entries. */
  public static long first(long began) {
    return mix(began);
  }

  public static long next(long previous, ByteString entry) {
    return next(previous, entry.toByteArray(), 0, entry.size());
  }

  public static long next(long previous, byte[] bytes, int offset, int length) {
    return length > 0 && Stub.isAt(bytes, offset)
        ? Stub.read(bytes, offset, length).hash()
        : mix(previous + Rows.fingerprint(bytes, offset, offset + length));
  }

  private static long mix(long value) {
    long mixed = (value ^ (value >>> 32)) * 0x9E3779B97F4A7C15L;
    return mixed ^ (mixed >>> 29);
  }
}
