package io.fabricwise.recorder.streams.simulation;

import io.fabricwise.model.Times;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Virtual time, in microseconds since the epoch, and what is due to happen in it. */
final class Timeline {
  static final long START = Times.parse("2027-01-04T10:00:00Z");

  private record Event(long at, long order, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
  final RandomGenerator random;

  /** By how much every wall clock has been set, taken together. */
  long wallStep;

  private long now = START;
  private long lastStamp;
  private long scheduled;

  Timeline(long seed) {
    random = new SplittableRandom(seed);
  }

  long now() {
    return now;
  }

  /** The time for writers without an agent: the wall clock's, but always later than the last. */
  long stamp() {
    lastStamp = Math.max(lastStamp + 1, now + wallStep);
    return lastStamp;
  }

  /** Two runs that agree on this have done the same things. */
  long eventsScheduled() {
    return scheduled;
  }

  void at(long time, Runnable task) {
    events.add(new Event(Math.max(now, time), scheduled++, task));
  }

  void after(long delay, Runnable task) {
    at(now + delay, task);
  }

  /** Runs the task again and again, at random gaps of up to {@code maxGap}. */
  void every(long maxGap, Runnable task) {
    after(
        between(1, maxGap),
        () -> {
          task.run();
          every(maxGap, task);
        });
  }

  long between(long least, long most) {
    return random.nextLong(least, most + 1);
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  void runFor(long duration) {
    long end = now + duration;
    while (!events.isEmpty() && events.peek().at() <= end) {
      Event next = events.remove();
      now = next.at();
      next.task().run();
    }
    now = end;
  }

  /** Returns whether the condition came true within the limit. */
  boolean runUntil(BooleanSupplier condition, long limit, long step) {
    for (long end = now + limit; !condition.getAsBoolean(); runFor(step)) {
      if (now >= end) {
        return false;
      }
    }
    return true;
  }
}
