package io.fabricwise.recorder.store;

import com.google.protobuf.ByteString;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.recorder.store.block.Rows;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/**
 * The relations that a stream's changes have used, as hashes of their names. It only grows, and on
 * the protocol's thread.
 */
public final class RelationSet {
  /** Each relation takes heap, here and in the index, for as long as its stream is kept. */
  public static final int LIMIT = 1024;

  private final IntOpenHashSet hashes = new IntOpenHashSet(4);

  /** The cursor stands at the tuple of a row in {@code bytes}. */
  void add(Wire.In in, byte[] bytes) {
    hashes.add(Rows.relationHash(in, bytes));
  }

  int prefetch() {
    return hashes.contains(1) ? 1 : 0;
  }

  /** Whether these entries bring a new relation that would make more than the limit. */
  public boolean isOverfilledBy(List<ByteString> entries) {
    if (hashes.size() + entries.size() <= LIMIT) {
      return false;
    }
    IntSet fresh = new IntOpenHashSet();
    for (ByteString entry : entries) {
      byte[] row = entry.toByteArray();
      Wire.In in = new Wire.In(row);
      if (Rows.op(in).changesState()) {
        Rows.time(in);
        int hash = Rows.relationHash(in, row);
        if (!hashes.contains(hash) && fresh.add(hash) && hashes.size() + fresh.size() > LIMIT) {
          return true;
        }
      }
    }
    return false;
  }

  void save(Wire.Out out) {
    out.unsigned(hashes.size());
    hashes.intStream().sorted().forEach(out::signed);
  }

  void restore(Wire.In in) {
    for (int left = in.count(); left > 0; left--) {
      hashes.add((int) in.signed());
    }
  }
}
