package io.fabricwise.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ServersTest {
  private final Servers servers =
      new Servers(
          Stream.of(1, 2, 3).map(port -> URI.create("https://127.0.0.1:" + port)).toList(),
          Path.of("unused"),
          null);

  @Test
  void aPairStaysWithItsNodeUntilThatIsClearlyBusierOrHasLapsed() {
    Server usual = first();
    usual.underWay.set(2);
    assertThat(first()).isSameAs(usual);

    usual.underWay.set(3);
    assertThat(first()).isNotSameAs(usual);

    usual.underWay.set(0);
    usual.probation.onOutcome(false);
    assertThat(first()).isNotSameAs(usual);
  }

  @Test
  void aNodeThatAnswersSlowlyGetsAShorterQueue() {
    Server cold = servers.all.get(0);
    for (Server each : servers.all) {
      each.onAnswer(Duration.ofMillis(each.equals(cold) ? 200 : 40).toNanos());
      each.repliedAtNanos = System.nanoTime() + Duration.ofHours(1).toNanos();
    }

    for (int i = 0; i < 44; i++) {
      servers.inOrder(Duration.ofHours(1), true, null, null).get(0).onSent();
    }

    assertThat(servers.all).map(each -> each.underWay.get()).containsExactly(4, 20, 20);
  }

  @Test
  void soDoesOneThatHasJustReturned() {
    for (int failure = 0; failure < 10; failure++) {
      servers.all.get(0).probation.onOutcome(false);
    }
    servers.all.forEach(
        each -> each.repliedAtNanos = System.nanoTime() + Duration.ofHours(1).toNanos());

    for (int i = 0; i < 64; i++) {
      servers.inOrder(Duration.ofHours(1), true, null, null).get(0).onSent();
    }

    assertThat(servers.all.get(0).underWay).hasValueLessThan(3);
  }

  @Test
  void aBusyNodeIsLeftAloneForLongerWhileNoneIsQuick() {
    for (Server each : servers.all) {
      each.repliedAtNanos = System.nanoTime() + Duration.ofHours(1).toNanos();
    }
    servers.all.get(0).onAnswer(Duration.ofMillis(400).toNanos());
    assertThat(servers.patienceWithABusyNode()).hasMillis(1600);

    servers.all.get(1).onAnswer(Duration.ofMillis(20).toNanos());

    assertThat(servers.patienceWithABusyNode()).isEqualTo(ClusterApi.HEDGE_AFTER);
  }

  private Server first() {
    return servers.inOrder(Duration.ofSeconds(1), true, "17 903", null).get(0);
  }
}
