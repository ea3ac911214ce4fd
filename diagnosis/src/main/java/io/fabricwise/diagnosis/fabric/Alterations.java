package io.fabricwise.diagnosis.fabric;

import com.google.common.primitives.Longs;
import java.util.Arrays;

/**
 * When the entries last changed that a pair's packets meet, or would meet once a drop was undone. A
 * rack's switch is taken to bear on that rack's pairs alone. Not thread-safe.
 */
final class Alterations {
  private final Racks racks;

  /** By destination, on the switches that have no rack. */
  private final long[] inTransit;

  /** By end, of its switch's entries that are not for one destination. */
  private final long[] onOwnSwitch;

  /** The others of the racks' switches, by the ends that hang off them and by destination. */
  private final long[] from;

  private final long[] toward;

  /** By destination, when any switch's way changed, and when a drop behind the sources went. */
  private final long[] ways;

  private final long[] lifted;

  Alterations(Racks racks) {
    this.racks = racks;
    inTransit = new long[racks.size()];
    onOwnSwitch = new long[racks.size()];
    from = new long[racks.size()];
    toward = new long[racks.size()];
    ways = new long[racks.size()];
    lifted = new long[racks.size()];
  }

  long lastOf(int pair) {
    int src = pair % racks.size();
    int dst = pair / racks.size();
    return Longs.max(
        inTransit[dst], onOwnSwitch[src], onOwnSwitch[dst], Math.min(from[src], toward[dst]));
  }

  /** An entry that alters no way may still be a second cause of a drop. */
  void noteEntry(SwitchTables at, Placed entry, long time) {
    boolean isWide = entry.from() < entry.to();
    if (at.ends.isEmpty()) {
      Arrays.stream(entry.ends()).forEach(dst -> raise(inTransit, dst, time));
      for (int dst = entry.from(); dst < entry.to(); dst++) {
        raise(inTransit, dst, time);
      }
    } else if (isWide || entry.dst() == null) {
      at.ends.forEach(end -> raise(onOwnSwitch, end, time));
    } else {
      for (int dst : entry.ends()) {
        raise(at.ends.contains(dst) ? onOwnSwitch : toward, dst, time);
        at.ends.forEach(end -> raise(from, end, time));
      }
    }
  }

  /**
   * @param made when the change was made, which is before {@code time} if it came late
   * @return whether ways that changed since then may have led packets to a drop, or past one
   */
  boolean noteWay(SwitchTables at, int dst, Way before, Way after, long made, long time) {
    if (at.ends.isEmpty()) {
      raise(inTransit, dst, time);
    }
    // A source's own packets come to it whatever other switches do.
    boolean isSource = !at.ends.isEmpty() && !at.ends.contains(dst);
    boolean altersDrops = !isSource && !before.endings.equals(after.endings);
    boolean isOutOfOrder = made < (altersDrops ? ways : lifted)[dst];
    raise(ways, dst, made);
    if (altersDrops && !after.endings.containsAll(before.endings)) {
      raise(lifted, dst, made);
    }
    return isOutOfOrder;
  }

  /** The same where any way may have changed. */
  boolean noteAllWays(long made, long time) {
    boolean isOutOfOrder = Arrays.stream(ways).anyMatch(it -> made < it);
    for (int dst = 0; dst < racks.size(); dst++) {
      raise(inTransit, dst, time);
      raise(ways, dst, made);
      raise(lifted, dst, made);
    }
    return isOutOfOrder;
  }

  private static void raise(long[] times, int index, long time) {
    times[index] = Math.max(times[index], time);
  }
}
