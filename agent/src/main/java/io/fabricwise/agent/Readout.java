package io.fabricwise.agent;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.codec.BlockHeader;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.RackPair;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** One switch's counters for one interval, for {@link Device#count}. Reusable, for one thread. */
public final class Readout {
  /** Each pair's {@link BlockHeader#key key}, then its packets. A pair may repeat. */
  final LongArrayList sent = new LongArrayList();

  /** For each bucket, the packets received, then those handled. */
  final long[] transit = new long[2 * Counts.BUCKETS];

  private boolean empty = true;

  public Readout clear() {
    sent.clear();
    Arrays.fill(transit, 0);
    empty = true;
    return this;
  }

  /** As {@link Device#sent}. */
  public Readout sent(RackPair pair, long count) {
    if (isPositive(count)) {
      sent.add(BlockHeader.key(pair));
      sent.add(count);
      empty = false;
    }
    return this;
  }

  /** As {@link Device#transit}. */
  public Readout transit(int bucket, long received, long handled) {
    checkBucket(bucket);
    empty &= !isPositive(received | handled);
    transit[2 * bucket] += received;
    transit[2 * bucket + 1] += handled;
    return this;
  }

  boolean isEmpty() {
    return empty;
  }

  static void checkBucket(int bucket) {
    if (bucket < 0 || bucket >= Counts.BUCKETS) {
      throw new BadInputException("there is no bucket " + bucket);
    }
  }

  static boolean isPositive(long count) {
    if (count < 0) {
      throw new BadInputException("a count of packets cannot be negative");
    }
    return count > 0;
  }
}
