package io.fabricwise.recorder.store;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fabricwise.model.StreamKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * Seals the streams that are due. The caller's thread keeps up with writes, and more join in on a
 * backlog, as when a node catches up. For one caller at a time.
 */
final class Sealers {
  private static final Duration BACKLOG = Duration.ofMillis(50);

  /** Of 20 ms or more each. The feed reads a device's records within 200 ms. */
  private static final int ROUNDS_FOR_THE_FEED = 12;

  private static final int HELPERS = Math.min(2, Runtime.getRuntime().availableProcessors() / 3);

  private final Registry registry;
  private final Sealer own;
  private final List<Sealer> helpers;
  private boolean behind;

  Sealers(Registry registry, Sealer own) {
    this.registry = registry;
    this.own = own;
    helpers =
        Stream.generate(() -> new Sealer(registry.skeletons, registry.runningTime))
            .limit(HELPERS)
            .toList();
  }

  /** No sealing goes on once this returns or throws. */
  void sealDue(boolean deferringCounts) {
    Set<StoredStream> distinct = new LinkedHashSet<>();
    registry.toSeal.drainTo(distinct);
    Queue<StoredStream> due = new ConcurrentLinkedQueue<>();
    for (StoredStream stream : distinct) {
      boolean waits =
          stream.id().kind() == StreamKind.COUNTS
              ? deferringCounts
              : stream.putsOffSealing(ROUNDS_FOR_THE_FEED);
      (waits ? registry.toSeal : due).add(stream);
    }
    Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    List<Thread> helping = new ArrayList<>();
    long began = System.nanoTime();
    try {
      if (behind) {
        helpers.forEach(helper -> helping.add(start(helper, due, failures)));
      }
      sealAll(own, due);
    } finally {
      helping.forEach(Uninterruptibles::joinUninterruptibly);
      registry.toSeal.addAll(due);
    }
    behind = System.nanoTime() - began > BACKLOG.toNanos();
    failures.forEach(Throwables::throwIfUnchecked);
  }

  private static Thread start(Sealer helper, Queue<StoredStream> due, Queue<Throwable> failures) {
    return Thread.ofPlatform()
        .daemon()
        .name("store-sealer")
        .uncaughtExceptionHandler((_, failure) -> failures.add(failure))
        .start(() -> sealAll(helper, due));
  }

  private static void sealAll(Sealer sealer, Queue<StoredStream> due) {
    for (StoredStream stream = due.poll(); stream != null; stream = due.poll()) {
      sealer.seal(stream, stream.takeWishToSealAll());
    }
  }
}
