package io.fabricwise.recorder.store.index;

import io.fabricwise.model.codec.*;
import io.fabricwise.recorder.store.block.*;
import io.fabricwise.recorder.store.blockstore.BlockStore;
import java.io.*;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;

/** Times each stage of sealing, on a tape's records cut into blocks as a node cuts them. Argument: TAPE. */
public class SealStages {
  record Block(byte[] bytes, int[] ends, String device) {}

  static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) java.lang.management.ManagementFactory.getThreadMXBean();
  static final Map<String, long[]> totals = new LinkedHashMap<>();
  static long cpu, garbage, sink;

  static void lap(String name) {
    long[] total = totals.computeIfAbsent(name, _ -> new long[2]);
    total[0] -= cpu - (cpu = System.nanoTime());
    total[1] -= garbage - (garbage = THREADS.getCurrentThreadAllocatedBytes());
  }

  public static void main(String[] arguments) throws Exception {
    Map<String, List<byte[]>> streams = new HashMap<>(), counts = new HashMap<>();
    try (var in = new DataInputStream(new BufferedInputStream(new FileInputStream(arguments[0]), 1 << 20))) {
      while (true) {
        in.readInt();
        String device = in.readUTF();
        int kind = in.readByte();
        byte[] entry = in.readNBytes(in.readInt());
        if (kind < 2) (kind == 0 ? streams : counts).computeIfAbsent(device, _ -> new ArrayList<>()).add(entry);
      }
    } catch (EOFException end) {
      // That is all.
    }
    List<Block> blocks = new ArrayList<>();
    long rows = 0;
    for (var stream : streams.entrySet()) {
      List<byte[]> all = stream.getValue();
      int size = all.size() > 1400 ? 1024 : 256;
      for (int from = 0; from < all.size(); from += size) {
        // A quiet stream's 4 s are played again to fill its block, and some are left out to make up for it.
        if (all.size() - from < size && Math.floorMod(stream.getKey().hashCode() * 0x9E3779B1 >> 8, size) >= all.size() - from) continue;
        var out = new ByteArrayOutputStream();
        int[] ends = new int[size + 1];
        for (int i = 0; i < size; i++) {
          byte[] row = all.get((from + i) % all.size());
          ByteBuffer.wrap(row).putLong(1, ByteBuffer.wrap(row).getLong(1) + (from + i >= all.size() ? 4_000_000 : 0));
          out.write(row);
          ends[i + 1] = out.size();
        }
        out.write(new byte[64]);
        blocks.add(new Block(out.toByteArray(), ends, stream.getKey()));
        rows += size;
      }
    }
    streams.clear();
    Collections.shuffle(blocks, new Random(1));
    CommonSkeletons common = new CommonSkeletons(List.of(), (_, _) -> {});
    StateBlockWriter writer = new StateBlockWriter(common);
    PairSeries.Writer series = new PairSeries.Writer();
    Path folder = Files.createTempDirectory("seal");
    BlockStore blockStore = new BlockStore(folder.resolve("a"), folder.resolve("b"), 1 << 20, BlockStore.Mode.CREATE);
    Map<String, long[]> best = new LinkedHashMap<>();
    long plain = 0, packed = 0, seriesBytes = 0;
    for (int round = 0; round < 8; round++) {
      Map<String, OpenRun> open = new HashMap<>();
      plain = packed = seriesBytes = 0;
      lap("");
      totals.clear();
      for (Block block : blocks) {
        for (int i = 1; i < block.ends.length; i++) writer.add(block.bytes, block.ends[i - 1], block.ends[i]);
        lap("split");
        byte[] sealed = writer.finish();
        lap("columns");
        new StateBlock(1, sealed, common).forEachLastOfItsForm((_, _, _, to) -> sink += to);
        lap("read back");
        byte[] stored = Compression.compress(sealed);
        lap("compress");
        plain += sealed.length;
        packed += stored.length;
        OpenRun run = open.computeIfAbsent(block.device, _ -> new OpenRun(1));
        for (int i = 1; i < block.ends.length; i++) run.addRow(block.bytes, block.ends[i - 1], block.ends[i]);
        lap("postings");
        if (run.rows() >= 2048) {
          RunWriter pages = new RunWriter(blockStore, new RunId(1, 1, 0));
          open.remove(block.device).writeTo(pages);
          pages.finish(true);
          lap("runs (of busy streams)");
        }
        StateBlock read = new StateBlock(1, Compression.expand(stored), common);
        lap("open");
        read.forEachKey(_ -> true, (_, _, key) -> sink += key);
        lap("keys");
        read.forEach(_ -> true, (_, _, _, to) -> sink += to);
        lap("unseal");
        for (int i = 1; i < block.ends.length; i += 16) sink += read.row(i).length;
        lap("one row in 16");
      }
      int devices = 0;
      for (List<byte[]> four : counts.values()) {
        if (devices++ % 16 == 0) seriesBytes += series.write(Collections.nCopies(16, four).stream().flatMap(List::stream).toList()).length;
      }
      lap("series");
      totals.forEach((name, total) -> best.merge(name, total, (a, b) -> a[0] < b[0] ? a : b));
    }
    long all = rows;
    best.forEach((name, total) -> System.out.printf("%s %d ns %d B; ", name, total[0] / all, total[1] / all));
    System.out.printf("%neach of %d records; %.2f B in a block, %.2f compressed; series %d B%n", rows, (double) plain / rows, (double) packed / rows, seriesBytes);
    blockStore.close();
    try (var files = Files.walk(folder)) {
      files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
    }
  }
}
