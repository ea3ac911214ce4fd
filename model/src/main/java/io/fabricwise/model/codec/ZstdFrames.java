package io.fabricwise.model.codec;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.util.Native;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Packs bytes into Zstandard frames, for one thread. The compressor is native code that must first
 * be unpacked into the temporary folder. While that fails, the frames hold the bytes as they are.
 */
final class ZstdFrames {
  private static final long RETRY_NANOS = Duration.ofMinutes(1).toNanos();

  // RFC 8878, section 3.1.1.
  private static final int MAGIC = 0xFD2FB528;
  private static final byte ONE_SEGMENT_WITH_A_FOUR_BYTE_SIZE = (byte) 0xA0;
  private static final int MOST_BLOCK_BYTES = 128 << 10;

  // Guarded by the class.
  private static long retryAtNanos = System.nanoTime();

  private @Nullable ZstdCompressCtx zstd;

  /** Returns the frame's length. */
  int pack(byte[] bytes, int length, byte[] frame) {
    if (zstd == null && isLoaded()) {
      // Matches in packets' bytes are chance, and cost more than they save; only the Huffman stage
      // helps.
      zstd = new ZstdCompressCtx().setLevel(1).setMinMatch(7).setHashLog(6);
    }
    return zstd == null
        ? store(bytes, length, frame)
        : zstd.compressByteArray(frame, 0, frame.length, bytes, 0, length);
  }

  /** The library's classes load it in their initialisers, where one failure is for good. */
  private static synchronized boolean isLoaded() {
    if (!Native.isLoaded() && System.nanoTime() - retryAtNanos >= 0) {
      try {
        Native.load();
      } catch (LinkageError failure) {
        retryAtNanos = System.nanoTime() + RETRY_NANOS;
        System.getLogger(ZstdFrames.class.getName())
            .log(System.Logger.Level.WARNING, "Packets go uncompressed for now: " + failure);
      }
    }
    return Native.isLoaded();
  }

  private static int store(byte[] bytes, int length, byte[] frame) {
    ByteBuffer out = ByteBuffer.wrap(frame).order(ByteOrder.LITTLE_ENDIAN);
    out.putInt(MAGIC).put(ONE_SEGMENT_WITH_A_FOUR_BYTE_SIZE).putInt(length);
    for (int from = 0; from < length; from += MOST_BLOCK_BYTES) {
      int size = Math.min(MOST_BLOCK_BYTES, length - from);
      int header = size << 3 | (from + size == length ? 1 : 0);
      out.putShort((short) header).put((byte) (header >> 16)).put(bytes, from, size);
    }
    return out.position();
  }
}
