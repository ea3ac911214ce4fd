package io.fabricwise.recorder.streams;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;

/**
 * The tasks that wait for the protocol's thread, by class. Any thread may add one, and each class
 * keeps its order. Packets have all the time that the rest leaves, and otherwise a fixed share: the
 * batches of changes shrink until they fill any loop, so strict precedence would starve them.
 */
public final class LoopQueue {
  public enum Precedence {
    /** Pings: behind the queue, a node that is only slow would be taken for dead. */
    FIRST,
    ORDINARY,
    /** The proposals of packets, and their confirmations. */
    PACKETS
  }

  /** While both wait, the rest runs this many times as long as packets. */
  private static final int TIMES_THE_PACKETS = 3;

  private final Queue<Runnable> first = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> ordinary = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> packets = new ConcurrentLinkedQueue<>();
  private final LongSupplier clock;
  private long packetsDueAt;

  /** The clock is monotonic, in any unit. */
  public LoopQueue(LongSupplier clock) {
    this.clock = clock;
    packetsDueAt = clock.getAsLong();
  }

  public void add(Precedence precedence, Runnable task) {
    switch (precedence) {
      case FIRST -> first.add(task);
      case ORDINARY -> ordinary.add(task);
      case PACKETS -> packets.add(task);
    }
  }

  public boolean isEmpty() {
    return first.isEmpty() && ordinary.isEmpty() && packets.isEmpty();
  }

  /** Counts them one by one. */
  public int size() {
    return first.size() + ordinary.size() + packets.size();
  }

  /** False if no task waits. For one thread. */
  public boolean runNext() {
    Runnable task = first.poll();
    if (task == null && !packets.isEmpty()) {
      long began = clock.getAsLong();
      if (began - packetsDueAt >= 0 || ordinary.isEmpty()) {
        packets.remove().run();
        long ended = clock.getAsLong();
        packetsDueAt = ended + TIMES_THE_PACKETS * (ended - began);
        return true;
      }
    }
    task = task == null ? ordinary.poll() : task;
    if (task != null) {
      task.run();
    }
    return task != null;
  }
}
