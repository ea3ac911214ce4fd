package io.fabricwise.agent;

import static io.fabricwise.agent.Samples.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.Placement;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.wire.Frame;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TimeAndIncarnationTest {
  private final FakeCluster cluster = new FakeCluster(2);

  @Test
  void noTimeIsGivenOutBeforeTheFirstMeasurement() {
    cluster.paused.addAll(FakeCluster.NODES);
    Agent agent = cluster.agent(new AgentOptions());
    CompletableFuture<Device> device = agent.open("tor-1");
    cluster.run(Times.SECOND);
    assertThat(device).isNotDone();
    assertThatThrownBy(agent::now).isInstanceOf(RefusedException.class);

    cluster.heal();
    cluster.runUntil(device::isDone);

    assertThat(cluster.now() - agent.now()).isBetween(0L, 2 * Times.MILLISECOND);
  }

  @Test
  void oneNodeWhoseClockIsMinutesOffIsOutvoted() {
    for (long error : List.of(5 * Times.MINUTE, -5 * Times.MINUTE)) {
      cluster.clockErrors.put("a", error);
      Agent agent = cluster.agent(new AgentOptions());
      cluster.run(3 * Times.SECOND);

      assertThat(cluster.now() - agent.now()).isBetween(0L, 2 * Times.MILLISECOND);
    }
  }

  @Test
  void trafficStampedJustBeforeAllClocksStepIsNotLate() {
    Agent agent = cluster.agent(new AgentOptions());
    Device device = cluster.open(agent, "tor-1");
    for (int i = 0; i < 30; i++) {
      long sentAt = agent.now();
      if (i == 10) {
        FakeCluster.NODES.forEach(node -> cluster.clockErrors.put(node, 3 * Times.SECOND));
      }
      cluster.run(250 * Times.MILLISECOND);
      device.ended(sentAt, Samples.flow(Outcome.DELIVERED), Samples.train(sentAt, 1));
    }
    cluster.run(3 * Times.SECOND);

    assertThat(Samples.packets(cluster.history, "tor-1").items()).hasSize(30);
    assertThat(cluster.history.coverage("tor-1", StreamKind.COUNTS).holes()).isEmpty();
    assertThat(cluster.history.coverage("tor-1", StreamKind.COUNTS).completeThrough())
        .isGreaterThan(cluster.now() + 2 * Times.SECOND);
  }

  @Test
  void anEffectIsNotStampedBeforeItsCauseButAFarFutureTimeIsNotAdopted() {
    Agent agent = cluster.agent(new AgentOptions());
    Device device = cluster.open(agent, "tor-1");
    long causeTime = agent.now() + 200 * Times.MILLISECOND;

    assertThat(agent.observe(causeTime)).isTrue();
    assertThat(agent.observe(causeTime + Times.HOUR)).isFalse();
    device.insert(entry(1, 1), null);
    cluster.runUntil(() -> device.acknowledgedSeq() == 1);

    assertThat(cluster.history.export("tor-1").get(0).time()).isEqualTo(causeTime);
  }

  @Test
  void norIsItOnAMachineThatHasJustBeenSuspended() {
    MemoryTransport recorder = new MemoryTransport(cluster.history);
    AtomicLong suspended = new AtomicLong();
    Transport answersAtOnce =
        (node, kind, listener) ->
            new Transport.Connection() {
              @Override
              public void send(Frame frame) {
                listener.onReply(
                    recorder.append(frame).toBuilder()
                        .setClusterTime(cluster.now() + suspended.get())
                        .build());
              }

              @Override
              public void close() {}
            };
    Agent agent =
        Agent.polled(
            answersAtOnce,
            Placement.evenlyOver(List.of("a")),
            new AgentOptions().ticker(() -> cluster.ticks));
    Device device = agent.device("tor-1");

    suspended.set(5 * Times.SECOND);
    cluster.ticks += 2 * Lane.MARK_PERIOD;
    long causeTime = cluster.now() + suspended.get();
    assertThat(agent.observe(causeTime)).isTrue();
    device.insert(entry(1, 1), null);

    assertThat(agent.flush(Duration.ZERO)).isTrue();
    assertThat(cluster.history.export("tor-1").get(0).time()).isGreaterThanOrEqualTo(causeTime);
  }

  @Test
  void backdatedHistoryRunsOnIntoLiveTimeInOneIncarnation() {
    long yearAgo = FakeCluster.START - 365 * Times.DAY;
    Agent agent = cluster.agent(new AgentOptions().startAt(yearAgo));
    Device device = cluster.open(agent, "config");
    device.insert(entry(1, 1), null);
    agent.advanceTo(yearAgo + Times.DAY);
    device.insert(entry(1, 2), null);
    cluster.run(Times.SECOND);

    agent.goLive();
    device.insert(entry(1, 3), null);
    cluster.runUntil(() -> device.acknowledgedSeq() == 3);

    List<Long> times = cluster.history.export("config").stream().map(StateRecord::time).toList();
    assertThat(times).startsWith(yearAgo, yearAgo + Times.DAY);
    assertThat(times.get(2)).isBetween(FakeCluster.START, cluster.now());
    assertThat(coverage("config").unknownDuring(yearAgo, times.get(2) - 1)).isEmpty();
  }

  @Test
  void eachRestartTakesTheNextIncarnationAndIsUnknownUntilRestated() {
    for (int life = 1; life <= 3; life++) {
      Agent agent = cluster.agent(new AgentOptions());
      Device device = cluster.open(agent, "tor-1");
      assertThat(device.incarnation()).isEqualTo(life);
      device.insert(entry(life, life), null);
      cluster.run(Times.SECOND);
      long loading = coverage("tor-1").completeThrough();
      assertThat(coverage("tor-1").unknownDuring(loading, loading).isPresent()).isEqualTo(life > 1);

      device.restated();
      cluster.run(Times.SECOND);
      long loaded = coverage("tor-1").completeThrough();
      assertThat(coverage("tor-1").unknownDuring(loaded, loaded)).isEmpty();
      assertThat(Samples.entriesAt(cluster.history, "tor-1", loaded))
          .containsExactly(entry(life, life));
      device.insert(entry(99, 99), null);
      agent.abort();
    }
  }

  @Test
  void aSupersededWriterIsToldAndStops() {
    Device zombie = cluster.open(cluster.agent(new AgentOptions()), "tor-1");
    Device heir = cluster.open(cluster.agent(new AgentOptions()), "tor-1");

    cluster.runUntil(zombie::isStopped);

    assertThat(heir.isStopped()).isFalse();
    assertThatThrownBy(() -> zombie.insert(entry(1, 1), null))
        .hasMessageContaining("another writer");
  }

  @Test
  void anAbandonedDeviceLosesWhatWasUnacknowledgedAndItsMarkStopsShortOfIt() {
    Agent agent = cluster.agent(new AgentOptions());
    Device first = cluster.open(agent, "tor-1");
    cluster.run(Times.SECOND);
    long lostAt = agent.now();
    RecordId lost = first.insert(entry(1, 1), null);

    first.abandon();
    cluster.run(Times.SECOND);
    Device second = cluster.open(agent, "tor-1");
    cluster.run(Times.SECOND);

    assertThat(second.templateEpoch()).isNotEqualTo(first.templateEpoch());
    assertThat(cluster.history.records(List.of(lost)).get(lost))
        .isEqualTo(new Lookup.Missing<>(Reason.LOST));
    assertThat(coverage("tor-1").unknownDuring(lostAt, lostAt)).contains(Reason.GAP);
    assertThat(agent.stats().memoryBytes()).isZero();
  }

  private Coverage coverage(String device) {
    return cluster.history.coverage(device, StreamKind.STATE);
  }

  @Test
  void aNameIsNotResumedOverASuccessorHoweverOftenTheClusterIsSilent() {
    Agent first = cluster.agent(new AgentOptions());
    cluster.open(first, "config").abandon();
    Device successor = cluster.open(cluster.agent(new AgentOptions()), "config");
    cluster.paused.addAll(FakeCluster.NODES);
    for (int i = 0; i < 3; i++) {
      assertThatThrownBy(() -> first.resume("config")).hasMessageContaining("did not answer");
      cluster.run(Times.SECOND);
    }

    cluster.heal();
    cluster.run(10 * Times.SECOND);

    assertThat(first.resume("config")).isEmpty();
    assertThat(successor.isStopped()).isFalse();
  }

  @Test
  void aResumptionThatWasAnsweredLateIsNotTakenForASuccessor() {
    Agent agent = cluster.agent(new AgentOptions());
    cluster.open(agent, "config").abandon();

    for (int i = 0; i < 4; i++) {
      cluster.run(Times.SECOND);
      assertThatThrownBy(() -> agent.resume("config")).hasMessageContaining("did not answer");
    }
  }
}
