package io.fabricwise.simulator.dataplane;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Ports;
import io.fabricwise.simulator.fabric.Addresses;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * What one switch has decided for each class of packets: a part of the header space that its rules
 * treat alike. Classes are filed by destination rack, and are retired when an entry that overlaps
 * the rack changes. The ECMP member is no part of a class; it is looked up for each flow.
 *
 * <p>Written under the switch's lock, and read without it: all that a reader reaches is immutable,
 * and a reader that sees a class just retired has a packet that was in flight.
 */
final class ClassCache {
  private static final Plain NO_CLASSES = new Plain(null, new AtomicLongArray(0), new Group[0]);

  /**
   * Null ports are all ports. A class goes one {@code fixed} way, or by the {@code group} with this
   * {@code template}.
   */
  private record Known(
      int src,
      int srcMask,
      int dst,
      int dstMask,
      @Nullable Ports ports,
      RecordId template,
      @Nullable Pass fixed,
      @Nullable Group group,
      @Nullable Prefix rewrittenTo,
      @Nullable Known next) {}

  /**
   * Nearly every class is all the packets to one rack, sent on by a group. Such a class is one
   * number: its template's seq, and its group's place in the low bits. That saves a flow two cache
   * misses at each hop, and the collector millions of objects.
   *
   * @param stream any id in the templates' stream
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Plain(@Nullable RecordId stream, AtomicLongArray byRack, Group[] groups) {}

  private final int racks;

  /** Racks whose packets are looked up under another address, so that any change may matter. */
  private final BitSet rewritten = new BitSet(0);

  private volatile Plain plain = NO_CLASSES;

  /** The other classes, by rack. */
  private final Map<Integer, Known> others = new ConcurrentHashMap<>();

  /** By port, once the rules have sent on it: its link's seq, and its neighbour in the low bits. */
  private volatile long[] exits = {};

  ClassCache(int racks) {
    this.racks = racks;
  }

  /** Null if the rules must be run. */
  @Nullable Pass find(int src, int dst, int port, int hash) {
    Plain classes = plain;
    int rack = Addresses.rackOf(dst);
    long packed = rack >= 0 && rack < classes.byRack.length() ? classes.byRack.getAcquire(rack) : 0;
    if (packed != 0 && Group.low(packed) < classes.groups.length) {
      RecordId template = requireNonNull(classes.stream).withSeq(Group.seq(packed));
      return through(classes.groups[Group.low(packed)], hash, template, null);
    }
    Known known = others.get(rack);
    while (known != null
        && ((src & known.srcMask) != known.src
            || (dst & known.dstMask) != known.dst
            || (known.ports != null && !known.ports.contains(port)))) {
      known = known.next;
    }
    if (known == null || known.group == null) {
      return known == null ? null : known.fixed;
    }
    return through(known.group, hash, known.template, known.rewrittenTo);
  }

  private @Nullable Pass through(
      Group group, int hash, RecordId template, @Nullable Prefix rewrittenTo) {
    long[] slots = group.slots();
    if (slots.length == 0) {
      return null;
    }
    long slot = slots[Math.floorMod(hash, slots.length)];
    long[] learnt = exits;
    long exit = Group.low(slot) < learnt.length ? learnt[Group.low(slot)] : 0;
    if (exit == 0) {
      return null;
    }
    var hop = new Hop(template, List.of(Group.seq(slot), Group.seq(exit)));
    return new Pass(hop, null, Group.low(exit), rewrittenTo);
  }

  boolean holds(int rack) {
    return rack >= 0 && rack < racks;
  }

  /**
   * Remembers a class that takes this pass, or another member of the group, under each of its
   * racks.
   */
  void learn(HeaderSpace part, Pass pass, @Nullable Group group) {
    int first = Addresses.rackOf(part.dst().v4Address());
    for (int rack = first; rack < Math.min(racks, first + racksIn(part.dst())); rack++) {
      learn(rack, part, pass, group);
    }
  }

  private static int racksIn(Prefix prefix) {
    return 1 << Math.max(0, PrefixTable.RACK_LENGTH - prefix.length());
  }

  private void learn(int rack, HeaderSpace part, Pass pass, @Nullable Group group) {
    int src = part.src().v4Address();
    int dst = part.dst().v4Address();
    Ports ports = part.ports().equals(Ports.all()) ? null : part.ports();
    if (group != null
        && ports == null
        && pass.rewrittenTo() == null
        && part.src().length() == 0
        && part.dst().length() <= PrefixTable.RACK_LENGTH) {
      learnPlain(rack, pass.hop().template(), group);
      return;
    }
    for (Known known = others.get(rack); known != null; known = known.next) {
      if (known.src == src
          && known.dst == dst
          && known.dstMask == mask(part.dst())
          && Objects.equals(known.ports, ports)) {
        return;
      }
    }
    others.put(
        rack,
        new Known(
            src,
            mask(part.src()),
            dst,
            mask(part.dst()),
            ports,
            pass.hop().template(),
            group == null ? pass : null,
            group,
            pass.rewrittenTo(),
            others.get(rack)));
    if (pass.rewrittenTo() != null) {
      rewritten.set(rack);
    }
  }

  private void learnPlain(int rack, RecordId template, Group group) {
    Plain classes = plain;
    int place =
        group.place < classes.groups.length && classes.groups[group.place] == group
            ? group.place
            : -1;
    if (place < 0) {
      place = classes.groups.length;
      Group[] more = Arrays.copyOf(classes.groups, place + 1);
      more[place] = group;
      group.place = place;
      classes = new Plain(template, place == 0 ? new AtomicLongArray(racks) : classes.byRack, more);
      plain = classes;
    }
    classes.byRack.setRelease(rack, Group.pack(template.seq(), place));
  }

  void learnExit(int port, long linkSeq, int next) {
    if (port >= exits.length || exits[port] == 0) {
      long[] more = Arrays.copyOf(exits, Math.max(exits.length, port + 1));
      more[port] = Group.pack(linkSeq, next);
      exits = more;
    }
  }

  /** An entry for this destination has changed; null is one that overlaps no rack. */
  void retire(@Nullable Prefix dst) {
    if (!rewritten.isEmpty()) {
      rewritten.stream().forEach(others::remove);
      rewritten.clear();
    }
    if (dst != null && dst.length() <= 8) {
      retire(0, racks);
    } else if (dst != null) {
      int first = Addresses.rackOf(dst.v4Address());
      retire(first, first + racksIn(dst));
    }
  }

  private void retire(int firstRack, int endRack) {
    AtomicLongArray byRack = plain.byRack;
    for (int rack = firstRack; rack < Math.min(endRack, racks); rack++) {
      if (rack < byRack.length()) {
        byRack.setRelease(rack, 0);
      }
      others.remove(rack);
    }
  }

  void retireAll() {
    plain = NO_CLASSES;
    others.clear();
    exits = new long[0];
    rewritten.clear();
  }

  private static int mask(Prefix prefix) {
    return (int) (-1L << (32 - prefix.length()));
  }
}
