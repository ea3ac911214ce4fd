package io.fabricwise.simulator.traffic;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bundles of trains that have come from other shares, in queues by destination. Each thread has its
 * own queues, and so keeps its racks' tables and packet buffers in its own cache. A queue that
 * grows long is every thread's, so that neither the busiest pair nor a stalled thread holds up the
 * rest.
 */
final class ArrivalQueues {
  /** Most numbers of threads divide it. */
  private static final int QUEUES = 24;

  private static final int NEIGHBOURING_RACKS = 8;
  static final int LONG_QUEUE = 32;

  /** Senders wait for old intervals to close, which bounds these. */
  private final List<Queue<byte[]>> queues =
      Stream.<Queue<byte[]>>generate(LinkedBlockingQueue::new).limit(QUEUES).toList();

  /** A bundle's first byte. */
  static int queueOf(int rack) {
    return rack / NEIGHBOURING_RACKS % QUEUES;
  }

  void add(byte[] bundle) {
    queues.get(bundle[0]).add(bundle);
  }

  /** One thread's. */
  final class Taker {
    private final int thread;
    private final int threads;
    private int last;

    Taker(int thread, int threads) {
      this.thread = thread;
      this.threads = threads;
    }

    /** Takes from the queues in turn. */
    byte @Nullable [] poll() {
      for (int i = 0; i < QUEUES; i++) {
        last = (last + 1) % QUEUES;
        Queue<byte[]> queue = queues.get(last);
        byte[] bundle =
            last % threads == thread || queue.size() >= LONG_QUEUE ? queue.poll() : null;
        if (bundle != null) {
          return bundle;
        }
      }
      return null;
    }
  }
}
