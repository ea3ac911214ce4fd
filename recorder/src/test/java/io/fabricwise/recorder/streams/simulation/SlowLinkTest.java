package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MINUTE;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowLinkTest extends Story {
  /** Each reply on the repair link takes so long, and waits for those before it. Pings do not. */
  @ParameterizedTest
  @ValueSource(longs = {1_500_000, 6_000_000})
  void aNodeCatchesUpThoughEveryReplyOutlastsItsFirstTimeout(long micros) {
    save(a, entries(1, 1));
    c.kill();
    save(a, entries(2, 100));
    Map<String, Long> busyUntil = new HashMap<>();
    cluster.network.filter =
        (from, to, message) -> {
          if (!to.equals(c.name) || !(message.hasCopies() || message.hasHeads())) {
            return message;
          }
          long takes = message.hasCopies() || message.getHeads().getHeadsCount() > 0 ? micros : 1;
          busyUntil.put(from, Math.max(time.now(), busyUntil.getOrDefault(from, 0L)) + takes);
          time.at(busyUntil.get(from), () -> c.inProcess(node -> node.receive(from, message)));
          return null;
        };

    c.start();

    assertThat(time.runUntil(cluster::isSettled, 5 * MINUTE, SECOND)).isTrue();
  }
}
