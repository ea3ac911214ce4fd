package io.fabricwise.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowLinkTest {
  private final FakeCluster cluster = new FakeCluster(19);

  @ParameterizedTest
  @CsvSource({
    "1500, 1, 20000, 200",
    "1500, 40, 500, 200",
    "256, 1, 4000, 200",
    "256, 1, 4, 200000",
    "10000, 6, 10000, 200"
  })
  void aBacklogCrossesInLittleMoreThanTheLinkNeeds(int kilobits, int count, int each, int bytes) {
    Agent agent = cluster.agent(new AgentOptions());
    List<Device> devices =
        IntStream.range(0, count).mapToObj(i -> cluster.open(agent, "tor-" + i)).toList();
    for (Device device : devices) {
      for (int i = 0; i < each; i++) {
        device.insert(Tuple.of("r", Map.of("k", i), Map.of("v", "x".repeat(bytes))), null);
      }
    }
    long needs = agent.stats().memoryBytes() * 8 * Times.MILLISECOND / kilobits;
    cluster.uplink = new FakeCluster.Uplink(kilobits);

    cluster.run(2 * needs + 20 * Times.SECOND);

    assertThat(devices).map(Device::acknowledgedSeq).containsOnly((long) each);
  }
}
