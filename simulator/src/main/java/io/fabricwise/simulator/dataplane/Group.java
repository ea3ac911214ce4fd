package io.fabricwise.simulator.dataplane;

import io.fabricwise.model.Tuple;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** An ECMP group. Changed under its switch's lock; {@link #slots} may be read without it. */
final class Group {
  private static final Comparator<Tuple> BY_NEXT =
      Comparator.comparing(member -> member.get("next"));

  private Tuple[] members = {};

  /** For each member in name order: its record's seq, and its neighbour's port in the low bits. */
  private volatile long[] slots = {};

  /** Where the {@link PlainClasses} have a copy of the slots, or 0. */
  int place;

  /** Whether the rules have ever found it without members, so that a class may rest on that. */
  boolean seenEmpty;

  static long pack(long seq, int low) {
    return seq << 20 | low;
  }

  static long seq(long slot) {
    return slot >>> 20;
  }

  static int low(long slot) {
    return (int) (slot & 0xFFFFF);
  }

  long[] slots() {
    return slots;
  }

  List<Tuple> members() {
    return Arrays.asList(members);
  }

  void put(Tuple member, long seq, int port) {
    int at = Arrays.binarySearch(members, member, BY_NEXT);
    long[] next = Arrays.copyOf(slots, slots.length + (at < 0 ? 1 : 0));
    if (at < 0) {
      at = -at - 1;
      members = Arrays.copyOf(members, next.length);
      System.arraycopy(members, at, members, at + 1, next.length - at - 1);
      System.arraycopy(next, at, next, at + 1, next.length - at - 1);
    }
    members[at] = member;
    next[at] = pack(seq, port);
    slots = next;
  }

  void remove(Tuple member) {
    int at = Arrays.binarySearch(members, member, BY_NEXT);
    if (at >= 0) {
      long[] next = Arrays.copyOf(slots, slots.length - 1);
      System.arraycopy(slots, at + 1, next, at, next.length - at);
      System.arraycopy(members, at + 1, members, at, next.length - at);
      members = Arrays.copyOf(members, next.length);
      slots = next;
    }
  }
}
