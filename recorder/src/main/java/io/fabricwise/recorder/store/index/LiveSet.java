package io.fabricwise.recorder.store.index;

import io.fabricwise.model.codec.Wire;
import io.fabricwise.recorder.store.block.Compression;
import io.fabricwise.recorder.store.blockstore.BlockStore;
import io.fabricwise.recorder.store.blockstore.Key;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.longlong.LongIterator;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * A checkpoint of a stream's state: the seqs of the records that were live just after one seq. It
 * is a bitmap in chunks, and this header lists those that are not empty. Immutable.
 */
final class LiveSet implements BlockStore.Cached {
  private static final int CHUNK_BITS = 16;

  private record Chunk(BitSet bits) implements BlockStore.Cached {
    static Chunk decode(byte[] compressed) {
      return new Chunk(BitSet.valueOf(Compression.expand(compressed)));
    }

    @Override
    public int heapBytes() {
      return 64 + bits.size() / 8;
    }
  }

  private final BlockStore blockStore;
  private final int stream;
  private final long seq;
  private final long[] chunks;

  private LiveSet(BlockStore blockStore, int stream, long seq, long[] chunks) {
    this.blockStore = blockStore;
    this.stream = stream;
    this.seq = seq;
    this.chunks = chunks;
  }

  /** At seq 0 nothing is live. */
  static LiveSet at(BlockStore blockStore, int stream, long seq) {
    if (seq == 0) {
      return new LiveSet(blockStore, stream, 0, new long[0]);
    }
    return blockStore.get(
        key(stream, seq, 0),
        header -> {
          Wire.In in = new Wire.In(header);
          long[] chunks = new long[in.count()];
          Arrays.setAll(chunks, _ -> in.unsigned());
          return new LiveSet(blockStore, stream, seq, chunks);
        });
  }

  static void write(BlockStore blockStore, int stream, long seq, Roaring64NavigableMap live) {
    LongArrayList chunks = new LongArrayList();
    LongIterator seqs = live.getLongIterator();
    for (long next = seqs.hasNext() ? seqs.next() : -1; next >= 0; ) {
      long chunk = next >>> CHUNK_BITS;
      BitSet bits = new BitSet();
      for (; next >>> CHUNK_BITS == chunk; next = seqs.hasNext() ? seqs.next() : -1) {
        bits.set(bit(next));
      }
      chunks.add(chunk);
      blockStore.put(key(stream, seq, chunks.size()), Compression.compress(bits.toByteArray()));
    }
    Wire.Out header = new Wire.Out();
    header.unsigned(chunks.size());
    chunks.forEach((long chunk) -> header.unsigned(chunk));
    blockStore.put(key(stream, seq, 0), header.toBytes());
  }

  private static Key key(int stream, long seq, int part) {
    return new Key(Key.Type.LIVE_SET, stream, seq, part);
  }

  private static int bit(long seq) {
    return (int) seq & ((1 << CHUNK_BITS) - 1);
  }

  @Override
  public int heapBytes() {
    return 64 + 8 * chunks.length;
  }

  /** Whether the record had been replaced or removed by then, or is itself a removal. */
  boolean rulesOut(long recordSeq) {
    if (recordSeq > seq) {
      return false;
    }
    int index = Arrays.binarySearch(chunks, recordSeq >>> CHUNK_BITS);
    return index < 0
        || !blockStore.get(key(stream, seq, index + 1), Chunk::decode).bits().get(bit(recordSeq));
  }

  /** True only if it rules out every record of the span. */
  boolean rulesOutAll(long firstSeq, long lastSeq) {
    int index = Arrays.binarySearch(chunks, firstSeq >>> CHUNK_BITS);
    int next = index < 0 ? -index - 1 : index;
    return lastSeq <= seq && (next == chunks.length || chunks[next] > lastSeq >>> CHUNK_BITS);
  }

  long seq() {
    return seq;
  }

  long size() {
    return IntStream.range(0, chunks.length).mapToLong(i -> chunk(i).cardinality()).sum();
  }

  private BitSet chunk(int index) {
    return Chunk.decode(blockStore.get(key(stream, seq, index + 1))).bits();
  }

  /** The live seqs in order, a chunk at a time. */
  Stream<long[]> chunks() {
    return IntStream.range(0, chunks.length)
        .mapToObj(
            i -> chunk(i).stream().mapToLong(bit -> (chunks[i] << CHUNK_BITS) + bit).toArray());
  }
}
