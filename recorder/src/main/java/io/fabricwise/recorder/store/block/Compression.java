package io.fabricwise.recorder.store.block;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.fabricwise.model.BadInputException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** zstd for values of a few kilobytes, where making a context costs more than using it. */
public final class Compression {
  private static final int LEVEL = 1;
  // Several times the largest value: a block that ends in the largest record, all of it numbers.
  private static final int MAX_EXPANDED_BYTES = 16 << 20;
  // Each holds at most as many contexts as there have been callers at once.
  private static final Queue<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedQueue<>();
  private static final Queue<ZstdDecompressCtx> EXPANDERS = new ConcurrentLinkedQueue<>();

  private Compression() {}

  public static byte[] compress(byte[] bytes) {
    ZstdCompressCtx idle = COMPRESSORS.poll();
    ZstdCompressCtx context = idle != null ? idle : new ZstdCompressCtx().setLevel(LEVEL);
    try {
      return context.compress(bytes);
    } finally {
      COMPRESSORS.add(context);
    }
  }

  public static byte[] expand(byte[] compressed) {
    return expand(compressed, MAX_EXPANDED_BYTES);
  }

  public static byte[] expand(byte[] compressed, int mostBytes) {
    long size = Zstd.getFrameContentSize(compressed);
    if (size < 0 || size > mostBytes) {
      throw new BadInputException("it claims to expand to " + size + " bytes");
    }
    ZstdDecompressCtx idle = EXPANDERS.poll();
    ZstdDecompressCtx context = idle != null ? idle : new ZstdDecompressCtx();
    try {
      return context.decompress(compressed, (int) size);
    } catch (ZstdException malformed) {
      throw new BadInputException("it cannot be expanded: " + malformed.getMessage(), malformed);
    } finally {
      EXPANDERS.add(context);
    }
  }
}
