package io.fabricwise.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets a few calls be under way at once, and the others wait their turn. Safe for many threads. */
final class Turnstile {
  private final Queue<CompletableFuture<Void>> waiting = new ArrayDeque<>();
  private int free;

  Turnstile(int atOnce) {
    free = atOnce;
  }

  <T> CompletableFuture<T> pass(Supplier<CompletableFuture<T>> call) {
    return enter().thenCompose(turn -> call.get()).whenComplete((result, error) -> leave());
  }

  synchronized int waiting() {
    return waiting.size();
  }

  private synchronized CompletableFuture<Void> enter() {
    if (free > 0) {
      free--;
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> turn = new CompletableFuture<>();
    waiting.add(turn);
    return turn;
  }

  private synchronized void leave() {
    CompletableFuture<Void> next = waiting.poll();
    if (next == null) {
      free++;
    } else {
      // On another thread, or a long line of calls that fail at once would overflow the stack.
      CompletableFuture<?> unused = next.completeAsync(() -> null);
    }
  }
}
