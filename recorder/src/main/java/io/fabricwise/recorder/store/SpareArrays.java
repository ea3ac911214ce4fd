package io.fabricwise.recorder.store;

import static java.util.Comparator.comparingLong;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Arrays that tails have given up, for others to fill. A block of packets stays in its tail for
 * under a tenth of a second, and a new array for each was a tenth of a node's garbage. The last to
 * be given back is taken first, since the processor's cache may still hold it. Safe for many
 * threads.
 */
final class SpareArrays {
  private static final int LEAST_BITS = 12;
  private static final int MOST_BITS = 22;

  private final long mostBytes;
  private final List<Deque<byte[]>> bySize =
      Stream.<Deque<byte[]>>generate(ArrayDeque::new).limit(MOST_BITS - LEAST_BITS + 1).toList();
  private long bytes;

  SpareArrays(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  private static boolean isKept(int length) {
    return length >= 1 << LEAST_BITS && length <= 1 << MOST_BITS;
  }

  private Deque<byte[]> roomFor(int length) {
    return bySize.get(Integer.SIZE - Integer.numberOfLeadingZeros(length - 1) - LEAST_BITS);
  }

  /** It is under twice as long as asked for, and holds leftovers. */
  byte[] take(int length) {
    if (!isKept(length)) {
      return new byte[length];
    }
    synchronized (this) {
      byte[] spare = roomFor(length).poll();
      if (spare != null) {
        bytes -= spare.length;
        return spare;
      }
    }
    return new byte[Integer.highestOneBit(length - 1) << 1];
  }

  /** Nobody may read it afterwards. */
  void giveBack(byte[] array) {
    if (isKept(array.length) && Integer.bitCount(array.length) == 1) {
      synchronized (this) {
        roomFor(array.length).push(array);
        bytes += array.length;
        while (bytes > mostBytes) {
          bytes -= Collections.max(bySize, comparingLong(SpareArrays::bytesOf)).removeLast().length;
        }
      }
    }
  }

  private static long bytesOf(Deque<byte[]> arrays) {
    return arrays.isEmpty() ? 0 : (long) arrays.size() * arrays.getFirst().length;
  }
}
