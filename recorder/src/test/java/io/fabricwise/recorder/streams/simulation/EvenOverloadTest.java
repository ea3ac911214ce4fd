package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.Device;
import io.fabricwise.model.Tuple;
import io.fabricwise.recorder.streams.Timeouts;
import io.fabricwise.wire.peer.PeerMessage;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** C5400. All replicas are short of time at once, so that none can be done without. */
class EvenOverloadTest extends Story {
  private static final String KILOBYTE = "x".repeat(1000);

  @Test
  void twiceTheChangesThatFitWaitInTheAgentAndAreSentOnce() {
    Agent agent = agent();
    List<Device> devices =
        IntStream.range(0, 40).mapToObj(i -> outcome(agent.open("tor-" + i))).toList();
    time.every(
        40 * MILLISECOND,
        () ->
            devices.forEach(
                each -> each.insert(Tuple.of("r", Map.of(), Map.of("v", KILOBYTE)), null)));
    time.runFor(SECOND);
    cluster.machines.forEach(machine -> machine.slowBy(20, 3 * MILLISECOND));
    long before = agent.stats().acknowledgedRecords();

    time.runFor(20 * SECOND);

    assertThat(agent.stats().acknowledgedRecords() - before).isGreaterThan(5_000);
    assertThat(agent.stats().resentBytes()).isLessThan(agent.stats().sentBytes() / 8);

    cluster.machines.forEach(machine -> machine.slowBy(-20, -3 * MILLISECOND));
    time.runFor(3 * SECOND);
    var _ = agent.takeAckMicros();
    time.runFor(SECOND);
    assertThat(agent.takeAckMicros().getValueAtPercentile(99)).isLessThan(100 * MILLISECOND);
  }

  @Test
  void twoHundredAgentsSendTheirBacklogsAboutOnce() {
    List<Agent> agents = IntStream.range(0, 200).mapToObj(_ -> agent()).toList();
    var opening =
        IntStream.range(0, agents.size()).mapToObj(i -> agents.get(i).open("tor-" + i)).toList();
    List<Device> devices = opening.stream().map(this::outcome).toList();
    // They then need 12 s.
    cluster.machines.forEach(machine -> machine.slowBy(20, 300));
    for (Device device : devices) {
      for (int i = 0; i < 300; i++) {
        device.insert(Tuple.of("r", Map.of(), Map.of("v", KILOBYTE)), null);
      }
    }

    boolean saved =
        time.runUntil(
            () -> devices.stream().allMatch(each -> each.acknowledgedSeq() == each.lastSeq()),
            25 * SECOND,
            100 * MILLISECOND);

    assertThat(saved).isTrue();
    assertThat(agents.stream().mapToLong(each -> each.stats().resentBytes()).sum())
        .isLessThan(agents.stream().mapToLong(each -> each.stats().sentBytes()).sum() / 4);
  }

  @Test
  void aReplicaThatIsLittleLaterThanAnotherIsWaitedFor() {
    save(a, entries(1, 1).setClaimed(true));
    cluster.network.filter = (from, _, message) -> losesVote(from, message, c) ? null : message;
    cluster.network.distance = (from, _) -> from.equals(b.name) ? 200 * MILLISECOND : 0;
    b.syncTime = 400 * MILLISECOND;
    long began = time.now();

    save(a, entries(2, 2).setClaimed(true));
    var third = send(a, entries(3, 3).setClaimed(true));
    time.runFor(began + Timeouts.MOST_LAG + 50 * MILLISECOND - time.now());

    var fourth = send(a, entries(4, 4).setClaimed(true));
    time.runFor(20 * MILLISECOND);
    assertThat(fourth).isDone();
    assertThat(fourth.join().getRefusals(0).getMessage()).contains("overloaded");
    assertThat(outcome(third).getRefusalsList()).isEmpty();
  }

  @Test
  void oneThatIsFarLaterIsLeftOut() {
    save(a, entries(1, 1).setClaimed(true));
    cluster.network.filter = (from, _, message) -> losesVote(from, message, c) ? null : message;

    for (int seq = 2; seq < 8; seq++) {
      assertThat(attempt(a, entries(seq, seq).setClaimed(true))).isEmpty();
      time.runFor(400 * MILLISECOND);
    }
  }

  private static boolean losesVote(String from, PeerMessage message, Machine of) {
    return from.equals(of.name) && message.hasVotes();
  }
}
