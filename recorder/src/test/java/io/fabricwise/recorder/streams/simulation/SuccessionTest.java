package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.streams.simulation.Batches.batch;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.agent.Device;
import io.fabricwise.agent.Transport;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.Kind;
import io.fabricwise.wire.Refusal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One incarnation follows another, and each has one writer. */
class SuccessionTest extends Story {
  private int agents;

  @Test
  void aRecordDatedAfterTheNextIncarnationBeganIsRefusedAndThoseBeforeItAreNot() {
    save(a, entries(1, 1));
    save(a, successorAt(3));

    Refusal refusal = refusal(a, entries(2, 5));

    assertThat(refusal.getWhy()).isEqualTo(Refusal.Why.WHY_SUPERSEDED);
    assertThat(refusal.getNextSeq()).isEqualTo(4);
    save(a, entries(2, 3));
  }

  @Test
  void soIsABlock() {
    save(a, successorAt(3));
    Batch.Builder packets = batch(DEVICE, 1).setKind(Kind.KIND_PACKETS).setBegan(T);
    packets.addEntries(Batches.packetBlock(T + SECOND, 10));

    Refusal refusal =
        refusal(a, packets.clone().addEntries(Batches.packetBlock(T + 4 * SECOND, 1)));

    assertThat(refusal.getWhy()).isEqualTo(Refusal.Why.WHY_SUPERSEDED);
    assertThat(refusal.getNextSeq()).isEqualTo(2);
    save(a, packets);
  }

  @Test
  void anIncarnationCannotBeginBeforeARecordOfAnEarlierOne() {
    save(a, entries(1, 5));

    assertThat(refusal(a, successorAt(3)).getMessage()).contains("incarnation 1 has a record");
    save(a, successorAt(5));
    save(a, entries(1, 5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whicheverOfTheTwoWasNotAcknowledgedGivesWay(boolean recordsWin) {
    save(a, entries(1, 1));
    settle();
    Runnable heal = leaveSoleCopy(a, recordsWin ? successorAt(3) : entries(2, 5));
    time.runFor(SECOND);
    save(b, recordsWin ? entries(2, 5) : successorAt(3));

    heal.run();
    settle();

    assertThat(cluster.machines).allMatch(each -> shown(each).size() == (recordsWin ? 5 : 3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLaterProcessWithTheSameStartDoesNotShareAnIncarnation(boolean afterRestarts) {
    Agent first = agent(0, new AgentOptions().startAt(T));
    Device device = open(first);
    device.insert(tuple(1), null);
    first.advanceTo(T + SECOND);
    time.runFor(SECOND);
    first.abort();
    if (afterRestarts) {
      cluster.machines.forEach(Machine::kill);
      cluster.machines.forEach(Machine::start);
      settle();
    }

    CompletableFuture<Device> second = agent(0, new AgentOptions().startAt(T)).open(DEVICE);

    Throwable refusal = outcome(second.handle((_, failure) -> failure));
    assertThat(refusal).hasMessageContaining("cannot begin recording");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norIfTheFirstHasRecordedNothingAndItsClaimsTokenIsForgotten(boolean oneStaysDown) {
    Device silent = open(agent(0, new AgentOptions().startAt(T)));
    time.runFor(SECOND);
    cluster.machines.forEach(Machine::kill);
    (oneStaysDown ? List.of(a, b) : cluster.machines).forEach(Machine::start);
    time.runFor(3 * SECOND);

    Device second = open(agent(0, new AgentOptions().startAt(T)));

    assertThat(second.incarnation()).isGreaterThan(silent.incarnation());
  }

  @Test
  void aClaimThatIsSentAgainKeepsItsNumberWhileTwoReplicasKnowIt() {
    Batch.Builder claim = batch(DEVICE, 1).setBegan(T).setClaimToken(7);
    save(a, claim);
    c.kill();
    c.start();
    settle();
    a.syncTime = 100 * MILLISECOND;

    assertThat(attempt(c, claim)).isEmpty();
  }

  @Test
  void norDoTwoThatClaimAtOnce() {
    List<CompletableFuture<Device>> rivals =
        List.of(
            agent(0, new AgentOptions().startAt(T)).open(DEVICE),
            agent(0, new AgentOptions().startAt(T)).open(DEVICE));

    assertThat(rivals).map(each -> outcome(each).incarnation()).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(longs = {30 * MILLISECOND, 200 * MILLISECOND})
  void aDistantStandbyTakesOverFromABusyWriter(long delay) {
    Device busy = open(agent(0, new AgentOptions()));
    time.every(
        5 * MILLISECOND,
        () -> {
          if (!busy.isStopped()) {
            busy.insert(tuple(1), null);
          }
        });

    Device standby = open(agent(delay, new AgentOptions()));
    standby.restated();
    time.runFor(3 * SECOND);

    assertThat(busy.isStopped()).isTrue();
    assertThat(standby.acknowledgedSeq()).isPositive().isEqualTo(standby.lastSeq());
  }

  private static Batch.Builder successorAt(long seconds) {
    return batch(DEVICE, 1, entry(seconds)).setIncarnation(2);
  }

  /** With a seed of its own, and this long from the cluster each way. */
  private Agent agent(long delay, AgentOptions options) {
    Transport distant =
        (node, _, listener) ->
            new Transport.Connection() {
              @Override
              public void send(Frame frame) {
                time.after(
                    delay,
                    () ->
                        cluster.send(
                            node,
                            this,
                            frame,
                            reply -> time.after(delay, () -> listener.onReply(reply))));
              }

              @Override
              public void close() {}
            };
    Agent made =
        Agent.polled(distant, cluster.map.placement(), options.ticker(time::now).seed(++agents));
    time.every(5 * MILLISECOND, made::poll);
    return made;
  }
}
