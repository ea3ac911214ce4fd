package io.fabricwise.diagnosis.index;

import io.fabricwise.diagnosis.read.TableIndex;
import io.fabricwise.diagnosis.trace.Counterparts;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.rules.forwarding.Entry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which of a group's switches have the same members, links and ports as its first. That is kept
 * until one of them records another, so a question need not look into their tables. Thread-safe.
 */
final class WiringClasses {
  private static final int BYTES_PER_LOOK = 64;
  private static final int BYTES_PER_ENTRY = 56;

  /**
   * By each switch's place in the group.
   *
   * @param held null for one that differs
   */
  private record WiringClass(
      long[] versions, long[] since, List<@Nullable List<List<Entry>>> held) {}

  /** The looks name the first switch. A group that has lost a member for a time is another. */
  private record Group(List<Probe> looks, int size) {}

  private final ClassCache<Group, WiringClass> classes;

  WiringClasses(Budget budget) {
    classes = new ClassCache<>(budget);
  }

  /** See {@link TableIndex.Device#wiredAlike}. */
  List<@Nullable List<List<Entry>>> of(
      List<TableIndex.@Nullable Device> switches, List<Probe> looks, long since) {
    WiringClass known = classes.get(new Group(looks, switches.size()));
    if (known == null || !isOf(known, switches)) {
      known = find(switches, looks);
    }
    List<@Nullable List<List<Entry>>> held = new ArrayList<>(known.held);
    for (int i = 0; i < held.size(); i++) {
      if (switches.get(i) == null || known.since[i] > since) {
        held.set(i, null);
      }
    }
    return held.getFirst() != null ? held : Collections.nCopies(held.size(), null);
  }

  private static boolean isOf(WiringClass known, List<TableIndex.@Nullable Device> switches) {
    boolean same = known.versions.length == switches.size();
    for (int i = 0; same && i < switches.size(); i++) {
      same =
          !(switches.get(i) instanceof DeviceTables tables)
              || tables.wiringVersion() == known.versions[i];
    }
    return same;
  }

  private WiringClass find(List<TableIndex.@Nullable Device> switches, List<Probe> looks) {
    int size = switches.size();
    WiringClass found = new WiringClass(new long[size], new long[size], new ArrayList<>(size));
    Counterparts model = null;
    long bytes = (long) BYTES_PER_LOOK * size * (looks.size() + 1);
    for (int i = 0; i < size; i++) {
      List<List<Entry>> own = null;
      if (switches.get(i) instanceof DeviceTables tables) {
        DeviceTables.Wiring wiring = tables.wiring(looks);
        found.versions[i] = wiring.version();
        found.since[i] = wiring.since();
        own = wiring.found();
      }
      model = i == 0 && own != null ? new Counterparts(own) : model;
      if (own != null && model != null && model.areIn(own)) {
        bytes += (long) BYTES_PER_ENTRY * own.stream().mapToInt(List::size).sum();
        found.held.add(own);
      } else {
        found.held.add(null);
      }
    }
    classes.put(new Group(looks, size), found, bytes);
    return found;
  }
}
