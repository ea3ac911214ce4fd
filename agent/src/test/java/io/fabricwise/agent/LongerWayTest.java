package io.fabricwise.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Train;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The round trip grows for good, as on a backup line, and nothing limits its rate. */
class LongerWayTest {
  private final FakeCluster cluster = new FakeCluster(29);
  private final Agent agent = cluster.agent(new AgentOptions());
  private final List<Device> devices =
      IntStream.range(0, 32).mapToObj(i -> cluster.open(agent, "tor-" + i)).toList();
  private final Random random = new Random(1);

  LongerWayTest() {
    cluster.discardsPackets = true;
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 1500})
  void itCostsNoPacket(int millis) {
    sendPacketsFor(2);
    cluster.distanceMicros = millis * Times.MILLISECOND;

    sendPacketsFor(40);

    assertThat(agent.stats().droppedPackets()).isZero();
    assertThat(agent.isGivingWay()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 900})
  void norDoRoundsThatAreSlowHoweverLittleIsSent(int millis) {
    sendPacketsFor(2);
    cluster.delayMicros = millis * Times.MILLISECOND;

    sendPacketsFor(40);

    assertThat(agent.stats().droppedPackets()).isZero();
    assertThat(agent.isGivingWay()).isFalse();
    assertThat(agent.stats().memoryBytes()).isLessThan(4 << 20);
  }

  @Test
  void norRecordersThatKeepPausing() {
    for (int i = 0; i < 40; i++) {
      cluster.delayMicros = random.nextInt(150, 700) * Times.MILLISECOND;
      sendPacketsFor(1);
    }

    assertThat(agent.stats().droppedPackets()).isZero();
    assertThat(agent.stats().memoryBytes()).isLessThan(4 << 20);
  }

  @Test
  void packetsGiveWayToTheirOwnQueueOnAThinLine() {
    sendPacketsFor(2);
    cluster.uplink = FakeCluster.Uplink.withOneQueue(3000);
    sendPacketsFor(40);
    var unused = agent.takeAckMicros();

    for (int i = 0; i < 10; i++) {
      devices.get(0).insert(Samples.entry(i, i), null);
      sendPacketsFor(1);
    }

    assertThat(agent.takeAckMicros().getValueAtPercentile(50)).isLessThan(Times.SECOND);
    assertThat(agent.isGivingWay()).isTrue();
    assertThat(agent.stats().droppedPackets()).isPositive();
  }

  @Test
  void aBacklogThatShrinksCostsNoPacketHoweverOldItIs() {
    sendPacketsFor(2);
    cluster.uplink = FakeCluster.Uplink.withOneQueue(10_000);
    cluster.stalledKinds.add(StreamKind.PACKETS);
    sendPacketsFor(20);
    cluster.heal();

    sendPacketsFor(40);

    assertThat(agent.stats().droppedPackets()).isZero();
  }

  @Test
  void aBusyDeviceKeepsUp() {
    cluster.distanceMicros = 200 * Times.MILLISECOND;
    Device busy = devices.get(0);
    Tuple fiveKilobytes = Tuple.of("r", Map.of(), Map.of("v", "x".repeat(5000)));

    for (int millis = 0; millis < 8000; millis++) {
      busy.insert(fiveKilobytes, null);
      cluster.step();
    }

    assertThat(busy.lastSeq() - busy.acknowledgedSeq()).as("milliseconds behind").isLessThan(1000);
  }

  private void sendPacketsFor(int seconds) {
    for (int turn = 0; turn < 10 * seconds; turn++) {
      for (Device device : devices) {
        long now = agent.now();
        Train train = new Train();
        for (int i = 0; i < 700; i++) {
          train.add(now + 100L * i + random.nextInt(100), 64 + random.nextInt(1400), i);
        }
        device.ended(now, Samples.flow(Outcome.DELIVERED), train);
      }
      cluster.run(100 * Times.MILLISECOND);
    }
  }
}
