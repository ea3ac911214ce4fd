package io.fabricwise.recorder.node;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fabricwise.recorder.streams.member.StreamNode;
import java.time.Duration;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The protocol's one thread. Its queue has no limit of its own, because each producer has one: the
 * bytes in flight for frames, and a window for each peer's link.
 */
final class Loop implements Executor, AutoCloseable {
  private static final int TASKS_PER_FLUSH = 32;
  private static final Duration STUCK_AFTER = Duration.ofSeconds(30);

  private final ConcurrentLinkedQueue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Thread thread = new Thread(this::run, "streams");
  private Runnable tick = () -> {};
  private LongSupplier flush = () -> Long.MAX_VALUE;
  private volatile long nextTick = System.nanoTime();
  private volatile boolean parked;
  private volatile boolean closed;

  /** {@code flush} follows each run of tasks, and says in how many nanoseconds it is due again. */
  void start(Runnable tick, LongSupplier flush, Consumer<Throwable> onFailure) {
    thread.setUncaughtExceptionHandler((_, failure) -> onFailure.accept(failure));
    this.tick = tick;
    this.flush = flush;
    thread.start();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (parked) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
    Uninterruptibles.joinUninterruptibly(thread);
  }

  /** False if one task has held the thread for far longer than any pause of the JVM or the disk. */
  boolean isTurning() {
    return System.nanoTime() - nextTick < STUCK_AFTER.toNanos();
  }

  private void run() {
    while (!closed) {
      if (System.nanoTime() - nextTick >= 0) {
        nextTick = System.nanoTime() + StreamNode.TICK * 1_000;
        tick.run();
      }
      Runnable task;
      for (int i = 0; i < TASKS_PER_FLUSH && (task = tasks.poll()) != null; i++) {
        task.run();
      }
      long untilFlush = flush.getAsLong();
      parked = true;
      if (tasks.isEmpty()) {
        LockSupport.parkNanos(Math.min(untilFlush, nextTick - System.nanoTime()));
      }
      parked = false;
    }
  }
}
