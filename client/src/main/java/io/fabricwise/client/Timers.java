package io.fabricwise.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

final class Timers {
  private Timers() {}

  /** The timer ends with the call, so that it does not keep a request's body on the heap. */
  @SuppressWarnings("FutureReturnValueIgnored")
  static void unlessDoneIn(Duration delay, CompletableFuture<?> call, Runnable action) {
    call.handle((result, failure) -> true)
        .completeOnTimeout(false, delay.toNanos(), TimeUnit.NANOSECONDS)
        .thenAccept(
            done -> {
              if (!done) {
                action.run();
              }
            });
  }
}
