package io.fabricwise.recorder.query;

import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.recorder.streams.peers.ClockCheck;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * {@link Streams#wasThePresent} over the links that carry reads. A ping waits for the replication
 * threads of two nodes, so it is sent only if this way gives no prompt yes.
 */
final class PeerClocks {
  /** So that one which is paused costs nothing. */
  private static final int ASKED_AT_ONCE = 2;

  private static final Duration PATIENCE = Duration.ofMillis(100);

  private PeerClocks() {}

  static CompletableFuture<Boolean> wasThePresent(Streams streams, Replicas replicas, long time) {
    long takenAtNanos = System.nanoTime();
    List<String> witnesses =
        streams.clockWitnesses().stream()
            .sorted(Comparator.comparing(replicas::isStalled))
            .limit(ASKED_AT_ONCE)
            .toList();
    CompletableFuture<Boolean> quick = new CompletableFuture<>();
    CompletableFuture<?>[] replies = new CompletableFuture<?>[witnesses.size()];
    for (int i = 0; i < replies.length; i++) {
      replies[i] =
          replicas
              .get(witnesses.get(i))
              .clock()
              .thenAccept(
                  peerTime -> {
                    long waited = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - takenAtNanos);
                    if (peerTime != 0) {
                      quick.complete(ClockCheck.agrees(time, waited, peerTime));
                    }
                  });
    }
    var _ = CompletableFuture.allOf(replies).whenComplete((_, _) -> quick.complete(false));
    return quick
        .completeOnTimeout(false, PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
        .thenCompose(
            yes -> yes ? CompletableFuture.completedFuture(true) : streams.wasThePresent(time));
  }
}
