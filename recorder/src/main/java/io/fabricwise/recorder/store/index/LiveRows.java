package io.fabricwise.recorder.store.index;

import io.fabricwise.recorder.store.block.StateBlock;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.Optional;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** The rows that are live at the end of a stream's sealed ones, and the work of finding them. */
record LiveRows(Roaring64NavigableMap seqs, long blocksRead) {
  /** For each slot of the table: itself, the table that it grew from, and the sorted seqs. */
  private static final int SLOT_BYTES = 30;

  /** As many as fit in an eighth of the heap. */
  private static final long KEYS_AT_ONCE =
      Long.highestOneBit(Math.min(1 << 29, Runtime.getRuntime().maxMemory() / 8 / SLOT_BYTES))
              / 4
              * 3
          - 1;

  /** Each part takes a pass over the rows, and other upkeep waits for them all. */
  private static final int MOST_PARTS = 4;

  private static final int MOST_EXPECTED = 1 << 16;

  private static final class TooManyKeys extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooManyKeys() {
      super(null, null, false, false);
    }
  }

  /** Empty if so many keys were live at once that the heap has no room to tell them apart. */
  static Optional<LiveRows> after(LiveSet before, RowSource rows) {
    for (int parts = 1; parts <= MOST_PARTS; parts *= 2) {
      try {
        Roaring64NavigableMap seqs = new Roaring64NavigableMap();
        long blocksRead = 0;
        for (int part = 0; part < parts; part++) {
          blocksRead += addPart(before, rows, part, parts, seqs);
        }
        return Optional.of(new LiveRows(seqs, blocksRead));
      } catch (TooManyKeys _) {
        // Smaller parts may fit.
      }
    }
    return Optional.empty();
  }

  private static long addPart(
      LiveSet before, RowSource rows, int part, int parts, Roaring64NavigableMap seqs) {
    // Most of a switch's keys stay, so the table need not grow to them step by step.
    long expected = before.seq() == 0 ? rows.sealedLength() : before.size() * 5 / 4;
    Long2LongOpenHashMap seqOfKey =
        new Long2LongOpenHashMap(
            (int) Math.min(expected / parts, Math.min(MOST_EXPECTED, KEYS_AT_ONCE)));
    StateBlock.KeyVisitor apply =
        (seq, adds, key) -> {
          if ((Long.hashCode(key) & (parts - 1)) != part) {
            return;
          } else if (adds) {
            seqOfKey.put(key, seq);
          } else {
            seqOfKey.remove(key);
          }
          if (seqOfKey.size() > KEYS_AT_ONCE) {
            throw new TooManyKeys();
          }
        };
    long blocksRead = before.chunks().mapToLong(chunk -> rows.forEachKeyOf(chunk, apply)).sum();
    rows.forEachKeyFrom(before.seq() + 1, apply);
    long[] live = seqOfKey.values().toLongArray();
    Arrays.sort(live);
    seqs.add(live);
    return blocksRead;
  }
}
