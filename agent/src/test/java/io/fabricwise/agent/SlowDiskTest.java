package io.fabricwise.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Times;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Train;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The nodes take as long over a large frame as over a small one, so every packet would fit. */
class SlowDiskTest {
  @Test
  void allPacketsAreSavedAfterAShortDelay() {
    checkAllAreSaved(20);
  }

  @Test
  @ExpectedToFail(value = "K6890", withExceptions = AssertionError.class)
  void aLongDelayThatPacketsDoNotCauseHoldsNoneBack() {
    checkAllAreSaved(300);
  }

  private static void checkAllAreSaved(int delayMillis) {
    FakeCluster cluster = new FakeCluster(3);
    Agent agent = cluster.agent(new AgentOptions());
    Device device = cluster.open(agent, "tor-903");
    cluster.delayMicros = delayMillis * Times.MILLISECOND;

    Random random = new Random(1);
    for (int i = 0; i < 1200; i++) {
      device.insert(Samples.entry(i, i), null);
      device.ended(agent.now(), Samples.flow(Outcome.DELIVERED), train(agent.now(), random));
      cluster.run(5 * Times.MILLISECOND);
    }
    cluster.run(2 * Times.SECOND);

    assertThat(agent.stats().acknowledgedPackets()).isEqualTo(1200 * 5000);
  }

  private static Train train(long now, Random random) {
    Train train = new Train();
    for (int i = 0; i < 5000; i++) {
      train.add(now - 5000 + i, 66 + random.nextInt(1400), random.nextInt(1 << 16));
    }
    return train;
  }
}
