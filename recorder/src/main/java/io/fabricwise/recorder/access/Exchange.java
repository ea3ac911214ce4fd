package io.fabricwise.recorder.access;

import com.google.common.collect.Sets;
import io.fabricwise.model.Placement;
import io.fabricwise.recorder.access.Revocations.Cluster;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Trades a list with the peers, each of which keeps the union. An entry is <em>done</em> once a
 * {@link Placement#isQuorum quorum} has it on disk. So a node that has heard one of every quorum
 * knows all that was done when it asked. Safe for many threads.
 */
final class Exchange {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);
  private static final long REPLY_SECONDS = 3;

  /** This node's list. */
  interface Copy {
    Offer offer();

    /** Adds a peer's reply, and says whether the peer has all of it on disk. */
    boolean hear(byte[] reply);
  }

  record Offer(byte[] request, boolean saved) {}

  /** What one round of asking peers brought. */
  static final class Round {
    final Set<String> answered = ConcurrentHashMap.newKeySet();
    final Set<String> saved = ConcurrentHashMap.newKeySet();
    volatile boolean turnedAway;
  }

  private final String route;
  private final Copy copy;
  private final Supplier<Cluster> peers;
  private final LongSupplier nanos;

  /** It knows every entry that was done by then. */
  private final AtomicLong knewAllAt;

  // Guarded by this.
  private CompletableFuture<?> renewal = CompletableFuture.completedFuture(null);

  Exchange(String route, Copy copy, Supplier<Cluster> peers, LongSupplier nanos) {
    this.route = route;
    this.copy = copy;
    this.peers = peers;
    this.nanos = nanos;
    knewAllAt = new AtomicLong(nanos.getAsLong() - Revocations.ADMINS_LEASE.toNanos());
  }

  /** Whether an entry may have been done so long ago without this node's knowing. */
  boolean isOlderThan(Duration age) {
    return nanos.getAsLong() - knewAllAt.get() >= age.toNanos();
  }

  /** Asks the peers on another thread, unless that is under way. It may end without success. */
  synchronized CompletableFuture<?> renew() {
    if (renewal.isDone()) {
      renewal =
          CompletableFuture.runAsync(
              () -> {
                Cluster cluster = peers.get();
                var _ = with(cluster, cluster.others(), round -> cluster.knowAll(round.answered));
              },
              task -> Thread.ofPlatform().name("revocations-renewal").daemon().start(task));
    }
    return renewal;
  }

  /** Returns whether all of this node's entries are done. */
  boolean spread() {
    Cluster cluster = peers.get();
    Predicate<Round> done = round -> cluster.placement().isQuorum(round.saved::contains);
    return done.test(with(cluster, cluster.others(), done));
  }

  Round with(Cluster cluster, List<String> others, Predicate<Round> enough) {
    long askedAt = nanos.getAsLong();
    Offer own = copy.offer();
    Semaphore done = new Semaphore(0);
    Round round = new Round();
    BiConsumer<String, Boolean> count =
        (node, saved) -> {
          synchronized (round) {
            // Before the round can be seen to be enough, so that a node is never current and lapsed
            // for a moment.
            if (cluster.knowAll(Sets.union(round.answered, Set.of(node)))) {
              knewAllAt.accumulateAndGet(askedAt, Math::max);
            }
            round.answered.add(node);
            if (saved) {
              round.saved.add(node);
            }
          }
        };
    count.accept(cluster.self(), own.saved());
    for (String peer : others) {
      var _ =
          cluster
              .api()
              .apply(peer)
              .post(route, own.request())
              .thenAccept(reply -> count.accept(peer, copy.hear(reply)))
              .whenComplete(
                  (_, error) -> {
                    if (error != null && String.valueOf(error.getMessage()).contains(Gate.ENDED)) {
                      round.turnedAway = true;
                    } else if (error != null) {
                      LOG.debug("{} gave no reply to {}", peer, route, error);
                    }
                    done.release();
                  });
    }
    try {
      for (int left = others.size();
          left > 0 && !enough.test(round) && done.tryAcquire(REPLY_SECONDS, TimeUnit.SECONDS); ) {
        left--;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return round;
  }
}
