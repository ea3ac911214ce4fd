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
  void oneWithSeveralQuestionsHasStalledLongBeforeAnyIsOverdue() throws InterruptedException {
    Server busy = new Server(URI.create("https://b"));
    Server other = new Server(URI.create("https://c"));
    other.repliedAtNanos = System.nanoTime() + PATIENCE.toNanos();
    busy.onSent();
    Thread.sleep(Server.STALLED_AFTER.toMillis() + 1);
    assertThat(busy.hasStalledBeside(List.of(busy, other))).as("with one").isFalse();

    busy.onSent();
    busy.onSent();

    assertThat(busy.hasStalledBeside(List.of(busy, other))).isTrue();
    assertThat(busy.hasStalledBeside(List.of(busy, silent))).isFalse();
  }

  @Test
  void oneThatAnswersAPingIsOnlyBusy() throws InterruptedException {
    Server busy = new Server(URI.create("https://b"));
    busy.onSent();
    Duration moment = Duration.ofMillis(2);
    Thread.sleep(moment.toMillis());
    assertThat(busy.beginPing(moment)).as("before its first reply").isFalse();

    busy.onReply();
    busy.repliedAtNanos = silent.repliedAtNanos;
    assertThat(busy.beginPing(moment)).isTrue();
    assertThat(busy.beginPing(moment)).as("while one is under way").isFalse();
    busy.endPing(true);

    assertThat(busy.isHeardWithin(PATIENCE)).isTrue();
  }

  @Test
  void butNotWhenAllAreSilent() {
    assertThat(silent.isFrozenBeside(List.of(silent, silent("https://b")), PATIENCE)).isFalse();
  }
}
