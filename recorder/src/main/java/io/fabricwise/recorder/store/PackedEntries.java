package io.fabricwise.recorder.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** Entries where a proposal has them: each after four bytes of length, lowest first. */
public final class PackedEntries {
  private static final VarHandle LENGTHS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** The bytes are valid only during the call. */
  interface Visitor {
    void entry(byte[] bytes, int from, int to);
  }

  private final byte[] bytes;
  private final int from;
  private final int to;
  private final int count;

  public PackedEntries(byte[] bytes, int from, int to, int count) {
    this.bytes = bytes;
    this.from = from;
    this.to = to;
    this.count = count;
  }

  public int count() {
    return count;
  }

  /** Without their lengths. */
  public int entryBytes() {
    return to - from - count * Integer.BYTES;
  }

  void forEach(Visitor visitor) {
    for (int at = from; at < to; ) {
      int start = at + Integer.BYTES;
      at = start + (int) LENGTHS.get(bytes, at);
      visitor.entry(bytes, start, at);
    }
  }

  /** Slices, not copies. */
  public List<ByteString> toList() {
    List<ByteString> entries = new ArrayList<>(count);
    forEach(
        (all, start, end) -> entries.add(UnsafeByteOperations.unsafeWrap(all, start, end - start)));
    return entries;
  }
}
