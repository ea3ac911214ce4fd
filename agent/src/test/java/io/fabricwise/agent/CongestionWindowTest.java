package io.fabricwise.agent;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Tuple;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device writes a megabyte a second. Delays that are no queue of its own must not slow it. */
class CongestionWindowTest {
  private static final Tuple KILOBYTE = Tuple.of("r", Map.of(), Map.of("v", "x".repeat(1000)));

  private final FakeCluster cluster = new FakeCluster(31);
  private final Agent agent = cluster.agent(new AgentOptions());
  private final Device device = cluster.open(agent, "app-1");

  @ParameterizedTest
  @ValueSource(ints = {500, 900, 1200})
  void itKeepsUpWithRoundsThatAreSlowHoweverLittleIsSent(int millis) {
    writeFor(SECOND);
    cluster.delayMicros = millis * MILLISECOND;

    writeFor(60 * SECOND);

    assertThat(millisBehind()).isLessThan(3L * millis);
  }

  @Test
  void itIsLevelHalfASecondAfterAPause() {
    writeFor(SECOND);
    cluster.delayMicros = 1500 * MILLISECOND;
    writeFor(50 * MILLISECOND);
    cluster.delayMicros = 20 * MILLISECOND;

    writeFor(2 * SECOND);

    assertThat(millisBehind()).isLessThan(100);
  }

  private long millisBehind() {
    return device.lastSeq() - device.acknowledgedSeq();
  }

  private void writeFor(long micros) {
    for (long end = cluster.ticks + micros; cluster.ticks < end; cluster.step()) {
      device.insert(KILOBYTE, null);
    }
  }
}
