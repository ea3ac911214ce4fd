package io.fabricwise.simulator.control.devices;

import io.fabricwise.simulator.scenario.Seconds;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Work that waits for its second. Work for the same second keeps its order. Its time starts at
 * {@link Seconds#INITIAL}, to which no delay adds anything, so the first state never waits. Not
 * thread-safe.
 */
public final class Agenda {
  private record Item(double seconds, long number, Runnable work) {}

  private final PriorityQueue<Item> items =
      new PriorityQueue<>(
          Comparator.comparingDouble(Item::seconds).thenComparingLong(Item::number));
  private double now = Seconds.INITIAL;
  private long added;

  public double now() {
    return now;
  }

  /** Infinite if nothing waits. */
  public double nextSeconds() {
    return items.isEmpty() ? Seconds.NEVER : items.element().seconds();
  }

  /** Work that is due is done at once. */
  public void at(double seconds, Runnable work) {
    if (seconds <= now) {
      work.run();
    } else {
      items.add(new Item(seconds, added++, work));
    }
  }

  public void advanceTo(double seconds) {
    while (!items.isEmpty() && nextSeconds() <= seconds) {
      Item item = items.remove();
      now = item.seconds();
      item.work().run();
    }
    now = Math.max(now, seconds);
  }
}
