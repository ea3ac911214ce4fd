package io.fabricwise.simulator.control.config;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Runs the edits for one rule engine, one at a time. A thread that finds the engine busy leaves its
 * edit to the thread that has it. Otherwise all would soon wait behind one that has lost its core,
 * while the other engines stood idle.
 */
final class EditQueue {
  /** Bounds the changes that count as made while they still wait. */
  private static final int MOST_WAITING = 5000;

  private record Edit(int changes, Runnable work) {}

  private final Queue<Edit> edits = new ConcurrentLinkedQueue<>();
  private final AtomicInteger waiting = new AtomicInteger();
  private final ReentrantLock running = new ReentrantLock();

  /** Leaves the work for {@link #runSome}, unless too much waits. */
  void add(int changes, Runnable work) {
    edits.add(new Edit(changes, work));
    if (waiting.addAndGet(changes) > MOST_WAITING) {
      running.lock();
      runAll();
    }
  }

  /** What was added is done by the time that all calls under way have returned. */
  void runSome() {
    while (!edits.isEmpty() && running.tryLock()) {
      runAll();
    }
  }

  /** Takes over the lock from its caller. */
  private void runAll() {
    try {
      for (Edit edit = edits.poll(); edit != null; edit = edits.poll()) {
        edit.work().run();
        waiting.addAndGet(-edit.changes());
      }
    } finally {
      running.unlock();
    }
  }
}
