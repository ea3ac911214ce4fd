package io.fabricwise.client;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets a few calls be under way at once. Of the others, the one that was asked first goes next, so
 * one whose node has failed does not queue twice. Safe for many threads.
 */
final class Turnstile {
  private record Waiting(long askedAtNanos, CompletableFuture<Void> turn) {}

  private final Queue<Waiting> waiting =
      new PriorityQueue<>((one, other) -> Long.signum(one.askedAtNanos() - other.askedAtNanos()));
  private int free;

  Turnstile(int atOnce) {
    free = atOnce;
  }

  <T> CompletableFuture<T> pass(long askedAtNanos, Supplier<CompletableFuture<T>> call) {
    return enter(askedAtNanos)
        .thenCompose(turn -> call.get())
        .whenComplete((result, error) -> leave());
  }

  synchronized int waiting() {
    return waiting.size();
  }

  private synchronized CompletableFuture<Void> enter(long askedAtNanos) {
    if (free > 0) {
      free--;
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> turn = new CompletableFuture<>();
    waiting.add(new Waiting(askedAtNanos, turn));
    return turn;
  }

  private synchronized void leave() {
    Waiting next = waiting.poll();
    if (next == null) {
      free++;
    } else {
      // On another thread, or a long line of calls that fail at once would overflow the stack.
      CompletableFuture<?> unused = next.turn().completeAsync(() -> null);
    }
  }
}
