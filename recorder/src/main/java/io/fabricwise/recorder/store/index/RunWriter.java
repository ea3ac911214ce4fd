package io.fabricwise.recorder.store.index;

import io.fabricwise.model.codec.Wire;
import io.fabricwise.recorder.store.block.Compression;
import io.fabricwise.recorder.store.blockstore.BlockStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Writes a {@link Run}: its pages as they fill, and then its header. */
final class RunWriter {
  private final BlockStore blockStore;
  private final RunId id;
  private final Wire.Out columns = new Wire.Out();
  private final Wire.Out fences = new Wire.Out();
  private final long[] page = new long[Run.PAGE_POSTINGS];
  private int columnCount;
  private int postings;
  private int pages;

  RunWriter(BlockStore blockStore, RunId id) {
    this.blockStore = blockStore;
    this.id = id;
  }

  /** Sorts the postings in place. Columns come in ascending order. */
  void addColumn(int column, LongArrayList unsorted) {
    long[] sorted = unsorted.elements();
    Arrays.sort(sorted, 0, unsorted.size());
    long lengths = 0;
    for (int i = 0; i < unsorted.size(); i++) {
      long code = sorted[i] >>> Terms.OFFSET_BITS;
      lengths |= Terms.isPrefix(code) ? 1L << Terms.length(code) : 0;
      page[postings++] = sorted[i];
      if (postings == page.length) {
        writePage();
      }
    }
    columnCount++;
    columns.signed(column);
    columns.unsigned(unsorted.size());
    columns.unsigned(lengths);
  }

  private void writePage() {
    blockStore.put(id.page(pages++), Compression.compress(Run.Page.encode(page, postings)));
    fences.unsigned(page[0]);
    postings = 0;
  }

  /** {@code addressed} if every entry without an address has the postings of every address. */
  void finish(boolean addressed) {
    if (postings > 0) {
      writePage();
    }
    Wire.Out header = new Wire.Out();
    header.unsigned(columnCount);
    header.unsigned(pages);
    header.raw(columns.toBytes(), 0, columns.size());
    header.raw(fences.toBytes(), 0, fences.size());
    if (addressed) {
      header.unsigned(1);
    }
    blockStore.put(id.header(), header.toBytes());
  }
}
