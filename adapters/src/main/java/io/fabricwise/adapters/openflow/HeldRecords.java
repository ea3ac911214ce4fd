package io.fabricwise.adapters.openflow;

import io.fabricwise.agent.Device;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a switch's records in the order of their changes while a removal waits for its origin. No
 * record can be dated before an earlier one, so all that follow the removal wait with it.
 */
final class HeldRecords {
  /** Where records go that are not yet known. */
  static final class Place {
    private @Nullable Runnable write;
  }

  private final Deque<Place> places = new ArrayDeque<>();
  private long lastSeq;

  void write(Runnable write) {
    if (places.isEmpty()) {
      write.run();
    } else {
      Place place = new Place();
      place.write = write;
      places.add(place);
    }
  }

  Place reserve(Device device) {
    if (places.isEmpty()) {
      lastSeq = device.lastSeq();
    }
    Place place = new Place();
    places.add(place);
    return place;
  }

  void fill(Device device, Place place, Runnable write) {
    place.write = write;
    while (!places.isEmpty()) {
      Runnable next = places.element().write;
      if (next == null) {
        break;
      }
      places.remove();
      next.run();
    }
    lastSeq = device.lastSeq();
  }

  /** Whether a record has gone past those that wait, which then cannot have their own times. */
  boolean areOvertaken(Device device) {
    return !places.isEmpty() && device.lastSeq() != lastSeq;
  }

  void forget() {
    places.clear();
  }
}
