package io.fabricwise.recorder.store;

import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.recorder.store.block.StateBlock;
import io.fabricwise.recorder.store.shelf.ShelfException;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Puts stubs in the place of some of a stream's sealed records. It never holds up the sealer. */
final class StreamSweep {
  private final StreamView view;
  private final long floor;
  private final Forgotten forgotten;
  private final Sealer sealer;
  private final Roaring64NavigableMap swept = new Roaring64NavigableMap();

  StreamSweep(Registry registry, StreamView view, long floor, Forgotten forgotten) {
    this.view = view;
    this.floor = floor;
    // A new run may take in older stubs, so it has to say all that they did.
    this.forgotten = view.stream().swept().level().forgotten().plus(forgotten);
    sealer = new Sealer(registry.skeletons, registry.runningTime);
  }

  /** Returns those that were not stubs already. */
  Roaring64NavigableMap run(Roaring64NavigableMap seqs) throws IOException {
    StateScan.forEachBlock(view, seqs.getLongIterator(), this::sweep);
    return swept;
  }

  private void sweep(long ordinal, StateBlock block, LongPredicate doomed) {
    Extent extent = view.catalog().get(ordinal);
    long first = extent.firstSeq();
    byte[][] entries = new byte[(int) (extent.lastSeq() - first) + 1][];
    // Of a run of stubs only the last is needed, since it holds the hash for them all.
    block.forEach(
        seq -> !block.isStub(seq) || seq == extent.lastSeq() || !block.isStub(seq + 1),
        (seq, row, from, to) -> entries[(int) (seq - first)] = Arrays.copyOfRange(row, from, to));
    long[] hashes = new long[entries.length];
    long hash = view.catalog().hashBefore(ordinal);
    for (int i = 0; i < entries.length; i++) {
      hash = entries[i] == null ? hash : StreamHash.next(hash, entries[i], 0, entries[i].length);
      hashes[i] = hash;
    }
    if (hash != extent.hash() && !block.isStub(extent.lastSeq())) {
      throw new ShelfException(view.stream().id() + " is damaged at " + first, null);
    }
    byte[] run = null;
    for (int i = entries.length - 1; i >= 0; i--) {
      long seq = first + i;
      if (!block.isStub(seq) && !doomed.test(seq)) {
        run = null;
        continue;
      } else if (run == null) {
        run = stubFor(entries[i], seq, hashes[i]).entry();
      }
      entries[i] = run;
    }
    sealer.rewrite(view.stream(), extent, Arrays.asList(entries));
    for (long seq = first; seq <= extent.lastSeq(); seq++) {
      if (doomed.test(seq)) {
        swept.addLong(seq);
      }
    }
  }

  /** The stub of a run that ends with this entry. An earlier run may go on past the block. */
  private Stub stubFor(byte[] entry, long seq, long hash) {
    if (!Stub.isAt(entry, 0)) {
      return new Stub(RecordCodec.time(entry), seq, hash, floor, forgotten);
    }
    Stub old = Stub.read(entry);
    return new Stub(old.time(), old.lastSeq(), old.hash(), Math.max(floor, old.floor()), forgotten);
  }
}
