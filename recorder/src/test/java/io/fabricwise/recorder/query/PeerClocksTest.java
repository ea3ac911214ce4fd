package io.fabricwise.recorder.query;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.fabricwise.recorder.streams.Streams;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A ping, which is counted, always says no. */
class PeerClocksTest {
  private static final long NOW = 100 * SECOND;
  private static final CompletableFuture<Long> PAUSED = new CompletableFuture<>();

  private int pings;

  @Test
  void aPausedPeerCostsNoPingWhileAnotherAgrees() {
    assertThat(check(PAUSED, CompletableFuture.completedFuture(NOW))).isTrue();
    assertThat(pings).isZero();
  }

  @Test
  void aPingDecidesIfAPeerIsFarAheadOrNoneSays() {
    assertThat(check(PAUSED, CompletableFuture.completedFuture(NOW + 3600 * SECOND))).isFalse();
    assertThat(check(PAUSED, CompletableFuture.completedFuture(0L))).isFalse();
    assertThat(pings).isEqualTo(2);
  }

  private boolean check(CompletableFuture<Long> first, CompletableFuture<Long> second) {
    Streams sound = new FakeStreams(List.of("a", "b", "c"), () -> NOW, Set.of());
    Streams streams =
        Reflection.newProxy(
            Streams.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "clockWitnesses" -> List.of("b", "c");
                  case "wasThePresent" -> {
                    pings++;
                    yield CompletableFuture.completedFuture(false);
                  }
                  default -> method.invoke(sound, arguments);
                });
    Map<String, CompletableFuture<Long>> clocks = Map.of("b", first, "c", second);
    return new ClusterHistory(
            streams, node -> Reflection.newProxy(Replica.class, (_, _, _) -> clocks.get(node)))
        .wasThePresent(NOW)
        .join();
  }
}
