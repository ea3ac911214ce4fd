package io.fabricwise.agent;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * A stream's entries that are in memory, oldest first, charged to a budget. They are linked,
 * because most streams hold one or none, and an array for each would be one more cache miss at
 * every step.
 */
final class Entries {
  /** What an entry costs beyond its bytes: the array's header and its link. */
  private static final int OVERHEAD = 40;

  static final class Entry {
    final byte[] bytes;

    /** How many packets it holds, if it is a packet block. */
    final int packets;

    @Nullable Entry next;

    Entry(byte[] bytes, int packets) {
      this.bytes = bytes;
      this.packets = packets;
    }
  }

  private final Budget memory;
  private @Nullable Entry first;
  private @Nullable Entry last;
  private int size;
  private long heldBytes;

  Entries(Budget memory) {
    this.memory = memory;
  }

  void add(byte[] bytes, int packets) {
    Entry entry = new Entry(bytes, packets);
    if (last == null) {
      first = entry;
    } else {
      last.next = entry;
    }
    last = entry;
    size++;
    heldBytes += bytes.length + OVERHEAD;
    memory.add(bytes.length + OVERHEAD);
  }

  @Nullable Entry first() {
    return first;
  }

  int size() {
    return size;
  }

  long bytes() {
    return heldBytes;
  }

  /** Removes the oldest until no more than {@code kept} remain, and returns their packets. */
  long trimTo(long kept) {
    long packets = 0;
    long freed = 0;
    for (; size > kept; size--) {
      Entry entry = requireNonNull(first);
      packets += entry.packets;
      freed += entry.bytes.length + OVERHEAD;
      first = entry.next;
      // An old entry that kept its link would keep all later ones alive through young collections.
      entry.next = null;
    }
    last = size == 0 ? null : last;
    heldBytes -= freed;
    if (freed != 0) {
      memory.add(-freed);
    }
    return packets;
  }
}
