package io.fabricwise.simulator.dataplane;

import io.fabricwise.agent.Device;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.RackPair;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * One thread's share of the switches' sent, received and handled counters, for one interval. As in
 * hardware, they are read out to the agent when the interval ends, and not for each packet.
 */
final class Counters {
  private final DataPlane network;
  private final int firstReadOut;

  /** Where each of this share's switches stands among them. */
  private final int[] places;

  /** By place, then bucket: packets received, then packets handled. */
  private final int[] transit;

  /** For each flow: its destination, its packets, and where its source's flow before it ends. */
  private final IntArrayList sent = new IntArrayList();

  /** By place: where its last flow ends in {@link #sent}, or 0. */
  private final int[] lastSent;

  private long interval;

  /** Threads that begin reading out at different switches do not queue for the same agent. */
  Counters(DataPlane network, int firstReadOut) {
    this.network = network;
    this.firstReadOut = firstReadOut;
    this.transit = new int[network.own().length * Counts.BUCKETS * 2];
    this.lastSent = new int[network.own().length];
    this.places = new int[network.fabric().size()];
    for (int place = 0; place < lastSent.length; place++) {
      places[network.own()[place]] = place;
    }
  }

  /** What is added from now on was sent at this time. */
  void moveTo(long time) {
    long start = intervalOf(time);
    if (start != interval) {
      readOut();
      interval = start;
    }
  }

  static long intervalOf(long time) {
    return time - Math.floorMod(time, Counts.INTERVAL_MICROS);
  }

  boolean covers(long time) {
    return time >= interval && time < interval + Counts.INTERVAL_MICROS;
  }

  /** A rack's switch has the rack's number. */
  void sent(RackPair pair, int packets) {
    sent.add(pair.dst());
    sent.add(packets);
    int place = places[pair.src()];
    sent.add(lastSent[place]);
    lastSent[place] = sent.size();
  }

  void transit(int device, int bucket, int received, int handled) {
    int at = 2 * (places[device] * Counts.BUCKETS + bucket);
    transit[at] += received;
    transit[at + 1] += handled;
  }

  void readOut() {
    for (int i = 0; i < lastSent.length; i++) {
      readOut((firstReadOut + i) % lastSent.length);
    }
    sent.clear();
  }

  private void readOut(int place) {
    int number = network.own()[place];
    Device device = network.at(number).reporter().device();
    for (int end = lastSent[place]; end != 0; end = sent.getInt(end - 1)) {
      device.sent(interval, new RackPair(number, sent.getInt(end - 3)), sent.getInt(end - 2));
    }
    lastSent[place] = 0;
    for (int bucket = 0; bucket < Counts.BUCKETS; bucket++) {
      int at = 2 * (place * Counts.BUCKETS + bucket);
      if (transit[at] != 0) {
        device.transit(interval, bucket, transit[at], transit[at + 1]);
        transit[at] = 0;
        transit[at + 1] = 0;
      }
    }
  }
}
