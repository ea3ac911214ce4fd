package io.fabricwise.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.Placement;
import io.fabricwise.model.Times;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeClusterTest {
  private static final Placement FORTY =
      Placement.evenlyOver(IntStream.range(0, 40).mapToObj(i -> "n" + i).toList());

  private final FakeCluster cluster = new FakeCluster(1);
  private final Agent agent = cluster.agent(FORTY, new AgentOptions());
  private final Device tor = cluster.open(agent, "tor-17");

  @Test
  void aSwitchConnectsToItsOwnNodesAndAFewForTheTime() {
    tor.insert(Samples.entry(1, 1), null);
    cluster.run(5 * Times.SECOND);

    assertThat(tor.acknowledgedSeq()).isEqualTo(1);
    assertThat(cluster.connected())
        .containsAll(FORTY.nodesOf("tor-17"))
        .hasSizeLessThanOrEqualTo(3 * 3 + Lane.CLOCK_NODES);
  }

  @Test
  void largeBatchesThatAreRefusedAreResentSparinglyAndThenAllGetThrough() {
    List<Device> devices =
        IntStream.range(0, 100).mapToObj(i -> cluster.open(agent, "agg-" + i)).toList();
    cluster.busy.addAll(FORTY.shards().stream().flatMap(List::stream).toList());
    devices.forEach(
        device -> IntStream.range(0, 2000).forEach(i -> device.insert(Samples.entry(i, i), null)));
    cluster.run(3 * Times.SECOND);

    long before = agent.stats().sentBytes();
    cluster.run(5 * Times.SECOND);
    assertThat(agent.stats().sentBytes() - before).isBetween(1L << 20, 7L << 20);

    cluster.heal();
    long healedAt = cluster.ticks;
    cluster.runUntil(() -> devices.stream().allMatch(device -> device.acknowledgedSeq() == 2000));
    assertThat(cluster.ticks - healedAt).isLessThan(2 * Times.SECOND);
  }

  @Test
  void anyOtherNodeRelaysWhileThoseAreOutOfReach() {
    cluster.run(5 * Times.SECOND);
    List<String> usual = cluster.connected();
    cluster.paused.addAll(usual);

    tor.insert(Samples.entry(1, 1), null);
    cluster.runUntil(() -> tor.acknowledgedSeq() == 1);

    cluster.heal();
    cluster.runUntil(
        () -> cluster.connected().size() == usual.size() && usual.containsAll(cluster.connected()));
  }
}
