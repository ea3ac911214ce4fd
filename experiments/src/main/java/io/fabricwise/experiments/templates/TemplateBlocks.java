package io.fabricwise.experiments.templates;

import io.fabricwise.recorder.store.block.CommonSkeletons;
import io.fabricwise.recorder.store.block.Compression;
import io.fabricwise.recorder.store.block.StateBlockWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts templates, and the bytes that they take in the store's blocks, without an index. */
final class TemplateBlocks {
  private static final int BLOCK_ROWS = 256;

  private final StateBlockWriter writer =
      new StateBlockWriter(new CommonSkeletons(List.of(), (_, _) -> {}));
  private final Map<String, List<byte[]>> tails = new HashMap<>();
  private long count;
  private long sealedCount;
  private long sealedBytes;

  void add(String device, byte[] template) {
    count++;
    List<byte[]> tail = tails.computeIfAbsent(device, _ -> new ArrayList<>());
    tail.add(template);
    if (tail.size() == BLOCK_ROWS) {
      tail.forEach(row -> writer.add(row, 0, row.length));
      sealedBytes += Compression.compress(writer.finish()).length;
      sealedCount += BLOCK_ROWS;
      tail.clear();
    }
  }

  /** How many were added since the last call. */
  long takeCount() {
    long taken = count;
    count = 0;
    return taken;
  }

  double bytesEach() {
    return (double) sealedBytes / sealedCount;
  }
}
