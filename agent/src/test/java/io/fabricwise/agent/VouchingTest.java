package io.fabricwise.agent;

import static io.fabricwise.agent.Samples.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A device's time is vouched for only while a caller holds it, and only as far as that says. */
class VouchingTest {
  private final FakeCluster cluster = new FakeCluster(11);

  @Test
  void anOpeningThatTimedOutNeverMarksItsDevice() {
    Agent agent = cluster.agent(new AgentOptions());
    cluster.open(agent, "other");
    cluster.paused.addAll(FakeCluster.NODES);
    long asked = agent.now();
    assertThatThrownBy(() -> agent.device("tor-2")).isInstanceOf(RefusedException.class);

    cluster.heal();
    cluster.run(5 * Times.SECOND);

    assertThat(completeThrough("tor-2")).isLessThan(asked);
    cluster.open(agent, "tor-2");
    cluster.run(Times.SECOND);
    assertThat(completeThrough("tor-2")).isGreaterThan(asked);
  }

  @Test
  void norAreThoseThatWereOpenedWithOneThatTimedOut() {
    Agent agent = cluster.instantAgent(new AgentOptions());
    long asked = agent.now();
    cluster.busy.add("tor-2");
    assertThatThrownBy(() -> agent.devices(List.of("tor-1", "tor-2")))
        .isInstanceOf(RefusedException.class);

    cluster.heal();
    cluster.run(5 * Times.SECOND);

    assertThat(List.of("tor-1", "tor-2")).allMatch(name -> completeThrough(name) < asked);
  }

  @Test
  void anOpeningGoesOnUntilTheLastCallerCancelsIt() {
    Agent agent = cluster.agent(new AgentOptions());
    Device writer = cluster.open(cluster.agent(new AgentOptions()), "taken");
    cluster.busy.addAll(List.of("taken", "wanted"));
    CompletableFuture<Device> wanted = agent.open("wanted");
    List<CompletableFuture<Device>> givenUp = List.of(agent.open("wanted"), agent.open("taken"));
    cluster.run(Times.SECOND);
    givenUp.forEach(opening -> opening.cancel(false));

    cluster.heal();
    cluster.run(5 * Times.SECOND);

    assertThat(wanted.join().isStopped()).isFalse();
    assertThat(writer.isStopped()).isFalse();
  }

  @Test
  void aSpoolsMarksStopWhereItsWriterVouched(@TempDir Path folder) {
    AgentOptions options = new AgentOptions().spool(folder, 64 << 20);
    Agent agent = cluster.agent(options);
    Device device = cluster.open(agent, "tor-2");
    long vouched = agent.now();
    device.vouchThrough(vouched);
    device.holdBack(true);
    for (int i = 0; i < 20_000; i++) {
      device.insert(entry(i, i), null);
      cluster.run(i % 10 == 0 ? Times.MILLISECOND : 0);
    }
    agent.close();

    try (Agent next = cluster.agent(options)) {
      cluster.runUntil(() -> next.stats().spoolBytes() == 0);
    }

    assertThat(cluster.history.export("tor-2")).hasSize(20_000);
    assertThat(completeThrough("tor-2")).isLessThanOrEqualTo(vouched);
  }

  @Test
  void aChangeThatIsHeardOfLateIsDatedBackAsFarAsWasNotVouchedFor() {
    Agent agent = cluster.agent(new AgentOptions());
    Device device = cluster.open(agent, "config");
    long vouched = agent.now() + Times.SECOND;
    device.vouchThrough(vouched);
    cluster.run(5 * Times.SECOND);

    device.insertAt(1, entry(1, 1), null);
    device.insertAt(vouched + 500, entry(2, 2), null);
    device.deleteAt(vouched + 100, entry(1, 1), null);
    cluster.runUntil(() -> device.acknowledgedSeq() == 3);

    assertThat(cluster.history.export("config"))
        .map(record -> record.time() - vouched)
        .containsExactly(1L, 500L, 500L);
  }

  private long completeThrough(String device) {
    return cluster.history.coverage(device, StreamKind.STATE).completeThrough();
  }
}
