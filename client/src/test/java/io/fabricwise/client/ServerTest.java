package io.fabricwise.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServerTest {
  private static final Duration PATIENCE = Duration.ofHours(1);

  private final Server silent = silent("https://a");

  private static Server silent(String url) {
    Server server = new Server(URI.create(url));
    server.overdue.incrementAndGet();
    server.repliedAtNanos = System.nanoTime() - 2 * PATIENCE.toNanos();
    return server;
  }

  @Test
  void aSilentNodeIsFrozenBesideOneThatReplies() {
    List<Server> all = List.of(silent, new Server(URI.create("https://b")));

    assertThat(all).filteredOn(each -> each.isFrozenBeside(all, PATIENCE)).containsExactly(silent);
  }

  @Test
  void butNotWhenAllAreSilent() {
    assertThat(silent.isFrozenBeside(List.of(silent, silent("https://b")), PATIENCE)).isFalse();
  }
}
