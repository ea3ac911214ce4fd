package io.fabricwise.recorder.streams;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;

/**
 * The tasks that wait for the protocol's thread, by class. Any thread may add one, and each class
 * keeps its order. Packets and copies have all the time that the rest leaves, and otherwise a
 * quarter and a half: the batches of changes shrink until they fill any loop, so strict precedence
 * would starve them.
 */
public final class LoopQueue {
  public enum Precedence {
    /** Pings: behind the queue, a node that is only slow would be taken for dead. */
    FIRST,
    /** The start of a round, and its votes. They take microseconds, and a writer waits for each. */
    PROMPT,
    ORDINARY,
    /** The proposals of packets, and their confirmations. */
    PACKETS,
    /** Catching up. A fetch takes five turns on two loops, and the next one waits for it. */
    COPIES
  }

  /** Tasks that go ahead of the ordinary ones, which then run so many times as long. */
  private final class Share {
    final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    final int timesAsLong;
    long dueAt = clock.getAsLong();

    Share(int timesAsLong) {
      this.timesAsLong = timesAsLong;
    }

    boolean runIfDue() {
      return !tasks.isEmpty() && clock.getAsLong() - dueAt >= 0 && run();
    }

    boolean run() {
      long began = clock.getAsLong();
      if (!runOneOf(tasks)) {
        return false;
      }
      long ended = clock.getAsLong();
      dueAt = ended + timesAsLong * (ended - began);
      return true;
    }
  }

  private final LongSupplier clock;
  private final Queue<Runnable> first = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> prompt = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> ordinary = new ConcurrentLinkedQueue<>();
  private final Share packets;
  private final Share copies;

  /** The clock is monotonic, in any unit. */
  public LoopQueue(LongSupplier clock) {
    this.clock = clock;
    packets = new Share(3);
    copies = new Share(1);
  }

  public void add(Precedence precedence, Runnable task) {
    switch (precedence) {
      case FIRST -> first.add(task);
      case PROMPT -> prompt.add(task);
      case ORDINARY -> ordinary.add(task);
      case PACKETS -> packets.tasks.add(task);
      case COPIES -> copies.tasks.add(task);
    }
  }

  public boolean isEmpty() {
    return first.isEmpty()
        && prompt.isEmpty()
        && ordinary.isEmpty()
        && packets.tasks.isEmpty()
        && copies.tasks.isEmpty();
  }

  /** Counts them one by one. */
  public int size() {
    return first.size()
        + prompt.size()
        + ordinary.size()
        + packets.tasks.size()
        + copies.tasks.size();
  }

  /** False if no task waits. For one thread. */
  public boolean runNext() {
    return runOneOf(first)
        || runOneOf(prompt)
        || copies.runIfDue()
        || packets.runIfDue()
        || runOneOf(ordinary)
        || packets.run()
        || copies.run();
  }

  private static boolean runOneOf(Queue<Runnable> tasks) {
    Runnable task = tasks.poll();
    if (task != null) {
      task.run();
    }
    return task != null;
  }
}
