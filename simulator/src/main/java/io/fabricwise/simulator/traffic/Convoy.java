package io.fabricwise.simulator.traffic;

import io.fabricwise.simulator.dataplane.ClassTable;
import io.fabricwise.simulator.dataplane.DataPlane;

/**
 * Moves flows across the fabric together, a hop at a time. One thread's.
 *
 * <p>A hop is three dependent cache misses. So each of them is first made for all the flows, in a
 * loop so short that the processor has dozens under way at once. What those loops read decides
 * nothing: the flows then look up their hops as a lone one would.
 */
final class Convoy {
  private final DataPlane network;
  private final ClassTable.All plain;
  private final int[] moving;
  private final int[] switches;
  private final int[] indexes;
  private final long[] cells;

  Convoy(DataPlane network, int mostFlows) {
    this.network = network;
    this.plain = network.plainClasses();
    moving = new int[mostFlows];
    switches = new int[mostFlows];
    indexes = new int[mostFlows];
    cells = new long[mostFlows];
  }

  /**
   * Takes the first journeys, which have just begun or resumed, as far as they go in this share.
   */
  void finish(Journey[] journeys, int count) {
    for (int i = 0; i < count; i++) {
      moving[i] = i;
    }
    for (int left = count; left > 0; ) {
      fetchHops(journeys, left);
      int still = 0;
      for (int i = 0; i < left; i++) {
        if (journeys[moving[i]].step()) {
          moving[still++] = moving[i];
        }
      }
      left = still;
    }
  }

  private void fetchHops(Journey[] journeys, int count) {
    for (int i = 0; i < count; i++) {
      Journey journey = journeys[moving[i]];
      switches[i] = journey.nextSwitch();
      indexes[i] = plain.classIndex(switches[i], journey.dstHere());
    }
    fetch(count);
    for (int i = 0; i < count; i++) {
      indexes[i] = ClassTable.slotIndex(cells[i], journeys[moving[i]].hashHere());
    }
    fetch(count);
    for (int i = 0; i < count; i++) {
      indexes[i] = ClassTable.exitIndex(cells[i]);
    }
    fetch(count);
    for (int i = 0; i < count; i++) {
      // The agent will ask for the name.
      cells[i] = network.name(switches[i]).minor();
    }
  }

  private void fetch(int count) {
    for (int i = 0; i < count; i++) {
      cells[i] = plain.peek(switches[i], indexes[i]);
    }
  }
}
