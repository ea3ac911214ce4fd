package io.fabricwise.recorder.streams;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Shards by their numbers, as one bit each. */
public record ShardSet(ByteString bits) {
  public static final ShardSet NONE = new ShardSet(ByteString.EMPTY);

  public static ShardSet all(int shards) {
    return of(shards, _ -> true);
  }

  public static ShardSet of(int shards, IntPredicate included) {
    BitSet bits = new BitSet();
    IntStream.range(0, shards).filter(included).forEach(bits::set);
    return new ShardSet(ByteString.copyFrom(bits.toByteArray()));
  }

  public boolean contains(int shard) {
    return shard / Byte.SIZE < bits.size()
        && (bits.byteAt(shard / Byte.SIZE) & (1 << (shard % Byte.SIZE))) != 0;
  }
}
