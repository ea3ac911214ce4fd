package io.fabricwise.simulator.dataplane;

import io.fabricwise.simulator.fabric.Addresses;
import io.fabricwise.simulator.scenario.Traffic;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The plain classes of all of a share's switches. A plain class is all the {@link #isUsual usual}
 * packets to one rack, sent on by a group. Nearly every class is one, and a fabric has millions, so
 * a lookup is mostly cache misses. A hop reads two words:
 *
 * <ul>
 *   <li>its class, in a row for the destination. Flows come by destination, so they share the row;
 *   <li>the member that its hash picks, in one array that has copies of all the groups in use.
 * </ul>
 *
 * <p>Each switch writes its own through a {@link ClassTable}, under its lock. They are read without
 * one. A copy of a group never changes, except that a member appears once its link is known.
 */
public final class PlainClasses {
  public static final int UNKNOWN = -1;

  // A class. One that is suspended has the seq of its new route, in place of its template's.
  static final int SIZE_BITS = 8;
  static final int PLACE = Integer.MAX_VALUE;
  static final long RENEWABLE = 1L << 31;
  static final long SUSPENDED = 1L << 32;
  static final int INCARNATION_SHIFT = 33;
  static final int INCARNATION_MASK = 7;
  static final int SEQ_SHIFT = 36;

  // A member: its own seq, its link's, and its neighbour.
  private static final int LINK_SHIFT = 20;
  private static final int MEMBER_SHIFT = 37;

  private static final int MOST_IN_A_GROUP = (1 << SIZE_BITS) - 1;
  private static final int MOST_MEMBERS = PLACE >>> SIZE_BITS;
  private static final VarHandle CELL = MethodHandles.arrayElementVarHandle(long[].class);
  private static final BitSet USUAL_PORTS =
      Traffic.PORTS.stream().collect(BitSet::new, BitSet::set, BitSet::or);

  private final int racks;
  private final int tors;

  /** Where each switch is in a row. Column 0 stays empty, for other shares' switches. */
  private final int[] columns;

  /** The row of every rack that has no class yet. */
  private final long[] noClasses;

  private final AtomicReferenceArray<long[]> rows;

  /** By switch. A class holds the last bits of its own, to show that it is of this one. */
  private final AtomicLongArray incarnations;

  /** Written under this object's lock. Place 0 stays empty. */
  private volatile long[] members = new long[64];

  private int membersEnd = 1;

  PlainClasses(int switches, int[] own, int racks, int tors) {
    this.racks = racks;
    this.tors = tors;
    columns = new int[switches];
    for (int i = 0; i < own.length; i++) {
      columns[own[i]] = i + 1;
    }
    noClasses = new long[own.length + 1];
    long[][] empty = new long[racks][];
    Arrays.fill(empty, noClasses);
    rows = new AtomicReferenceArray<>(empty);
    incarnations = new AtomicLongArray(switches);
  }

  /**
   * Whether a flow is to a port of the simulated pairs, and at a rack's switch, from that rack.
   * Filters on other ports and sources then leave a class plain.
   */
  public boolean isUsual(int number, int src, int port) {
    return USUAL_PORTS.get(port) && (number >= tors || Addresses.rackOf(src) == rackOf(number));
  }

  /** The rack of a ToR, or -1. */
  int rackOf(int number) {
    return number < racks ? number : number < tors ? number - racks : -1;
  }

  int racks() {
    return racks;
  }

  /** Adds the switch's hop to a usual flow's path and returns the next switch, or else UNKNOWN. */
  public int cross(int number, int dst, int hash, Path path) {
    long known = classOf(number, Addresses.rackOf(dst));
    return leave(number, known, members[memberIndex(known, hash)], path);
  }

  private long[] row(int rack) {
    return rack < 0 || rack >= racks ? noClasses : rows.get(rack);
  }

  long classOf(int number, int rack) {
    return (long) CELL.getAcquire(row(rack), columns[number]);
  }

  private static int memberIndex(long known, int hash) {
    int place = (int) known & PLACE;
    return place == 0 || (known & SUSPENDED) != 0
        ? 0
        : (place >>> SIZE_BITS) + Math.floorMod(hash, place & MOST_IN_A_GROUP);
  }

  private int leave(int number, long known, long member, Path path) {
    long incarnation = incarnations.get(number);
    if (member == 0 || ((incarnation ^ known >>> INCARNATION_SHIFT) & INCARNATION_MASK) != 0) {
      return UNKNOWN;
    }
    long link = (member & (1L << MEMBER_SHIFT) - 1) >>> LINK_SHIFT;
    path.add(number, incarnation, known >>> SEQ_SHIFT, member >>> MEMBER_SHIFT, link);
    return (int) member & (1 << LINK_SHIFT) - 1;
  }

  /**
   * {@link #cross} for many flows at once. One thread's.
   *
   * <p>Each of a hop's reads is made for all the flows, in a loop so short that the processor has
   * dozens under way at once.
   */
  public final class Lookups {
    private final int[] destinations;
    private final int[] indexes;
    private final int[] hashes;
    private final long[] classes;
    private final long[] picked;

    public Lookups(int mostFlows) {
      destinations = new int[mostFlows];
      indexes = new int[mostFlows];
      hashes = new int[mostFlows];
      classes = new long[mostFlows];
      picked = new long[mostFlows];
    }

    public void ask(int flow, int number, boolean usual, int dst, int hash) {
      destinations[flow] = Addresses.rackOf(dst);
      indexes[flow] = usual ? columns[number] : 0;
      hashes[flow] = hash;
    }

    public void answer(int flows) {
      for (int i = 0; i < flows; ) {
        int rack = destinations[i];
        for (long[] row = row(rack); i < flows && destinations[i] == rack; i++) {
          classes[i] = row[indexes[i]];
        }
      }
      VarHandle.acquireFence();
      for (int i = 0; i < flows; i++) {
        indexes[i] = memberIndex(classes[i], hashes[i]);
      }
      long[] all = members;
      for (int i = 0; i < flows; i++) {
        picked[i] = all[indexes[i]];
      }
    }

    public int cross(int flow, int number, Path path) {
      return leave(number, classes[flow], picked[flow], path);
    }
  }

  @SuppressWarnings("ReferenceEquality") // The shared empty row is known by its identity.
  void setClass(int number, int rack, long known) {
    if (rows.get(rack) == noClasses) {
      if (known == 0) {
        return;
      }
      rows.compareAndSet(rack, noClasses, new long[noClasses.length]);
    }
    CELL.setRelease(rows.get(rack), columns[number], known);
  }

  long incarnation(int number) {
    return incarnations.get(number);
  }

  /** Only while the switch has no class. */
  void setIncarnation(int number, long incarnation) {
    incarnations.set(number, incarnation);
  }

  /** Makes room for a copy of a group. Returns its place, or 0 if there is none. */
  synchronized int placeGroup(int size) {
    if (size == 0 || size > MOST_IN_A_GROUP || membersEnd + size > MOST_MEMBERS) {
      return 0;
    }
    if (membersEnd + size > members.length) {
      members = Arrays.copyOf(members, 2 * (membersEnd + size));
    }
    membersEnd += size;
    return (membersEnd - size) << SIZE_BITS | size;
  }

  /** A member whose numbers do not fit is left out, so its flows ask the switch. */
  synchronized void setMember(int place, int index, long seq, long linkSeq, int next) {
    if (seq >>> (Long.SIZE - MEMBER_SHIFT) == 0 && linkSeq >>> (MEMBER_SHIFT - LINK_SHIFT) == 0) {
      long member = seq << MEMBER_SHIFT | linkSeq << LINK_SHIFT | next;
      CELL.setRelease(members, (place >>> SIZE_BITS) + index, member);
    }
  }
}
