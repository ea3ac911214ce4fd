package io.fabricwise.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TurnstileTest {
  @Test
  void aCallThatWasAskedEarlierGoesAheadOfThoseThatWait() {
    Turnstile turnstile = new Turnstile(1);
    CompletableFuture<Void> first = new CompletableFuture<>();
    CompletableFuture<?> unused = turnstile.pass(0, () -> first);
    List<Integer> made = new CopyOnWriteArrayList<>();
    CompletableFuture<?>[] calls =
        Stream.of(2, 3, 1)
            .map(at -> turnstile.pass(at, () -> CompletableFuture.completedFuture(made.add(at))))
            .toArray(CompletableFuture<?>[]::new);

    first.complete(null);
    CompletableFuture.allOf(calls).join();

    assertThat(made).containsExactly(1, 2, 3);
  }
}
