package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.Device;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.streams.peers.Readiness;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.Kind;
import io.fabricwise.wire.peer.Objection;
import io.fabricwise.wire.peer.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node that is back but behind costs its peers only the copying. */
class ReturningNodeTest extends Story {
  @Test
  void aCheckWaitsForWhatIsInFlightWithoutFetchingOrProposingIt() {
    b.syncTime = 9 * MILLISECOND;
    c.syncTime = 9 * MILLISECOND;
    save(a, entries(1, 1));
    settle();
    List<PeerMessage> repairs = new ArrayList<>();
    cluster.network.filter =
        (_, _, message) -> {
          if (message.hasFetch() || message.getPropose().getRanksCount() > 0) {
            repairs.add(message);
          }
          return message;
        };

    for (int seq = 2; seq < 20; seq++) {
      var _ = send(a, entries(seq, seq));
      time.runFor(2 * MILLISECOND);
      assertThat(isCertain(a)).isTrue();
      time.runFor(50 * MILLISECOND);
    }

    assertThat(repairs).isEmpty();
  }

  @Test
  void itsLagDoesNotSlowTheAgents() {
    returnFarBehind();
    cluster.network.filter =
        (from, to, message) ->
            (to.equals(c.name) && message.hasCopies())
                    || (from.equals(c.name) && message.hasVotes())
                ? null
                : message;
    save(a, entries(1, 1));
    time.runFor(400 * MILLISECOND);

    assertThat(outcome(send(a, entries(2, 2))).getReplicaLag()).isLessThan(50 * MILLISECOND);
  }

  @Test
  void itTakesNoAgentsBecauseAPeerHasSomethingToCopy() {
    returnFarBehind();
    cluster.network.filter =
        (_, to, message) -> {
          if (to.equals(c.name) && message.hasPing()) {
            return message.toBuilder()
                .setPing(message.getPing().toBuilder().setCaughtUp(false))
                .build();
          }
          return to.equals(c.name) && message.hasCopies() ? null : message;
        };
    time.runFor(SECOND);

    assertThat(isBusy(attempt(c, entries(1, 1)))).isTrue();
  }

  @Test
  void itLeavesChecksToItsPeers() {
    returnFarBehind();
    long askedAt = time.now();

    assertThat(outcome(c.node().refresh(List.of("leaf-0"), Set.of(StreamKind.STATE), SECOND)))
        .containsExactly("leaf-0");
    assertThat(time.now() - askedAt).isLessThan(MILLISECOND);
  }

  @Test
  void anIntactDiskServesBeforeItHasCaughtUp() {
    returnFarBehind();

    assertThat(c.node().isServing()).isTrue();
    assertThat(c.node().isStandingBy()).isTrue();
    assertThat(isCertain(c)).isFalse();
    assertThat(outcome(c.node().append(Batches.frame(List.of(entries(1, 1).build())))))
        .extracting(FrameReply::getRefusalsCount)
        .isEqualTo(0);
  }

  @Test
  void anEmptyDiskDoesNot() {
    returnFarBehind(c::wipe, c);

    assertThat(c.node().isServing()).isFalse();
  }

  @Test
  void norDoesAnOldOne() {
    DiskImage old = c.disk.copy();
    time.runFor(3 * SECOND);
    returnFarBehind(() -> c.restore(old), c);

    assertThat(c.node().isServing()).isFalse();
  }

  @Test
  void itStandsByForAsLongAsItIsFarBehind() {
    returnFarBehind();
    time.runFor(30 * SECOND);
    assertThat(c.node().isStandingBy()).isTrue();

    cluster.network.filter = (_, _, message) -> message;
    settle();
    assertThat(c.node().isStandingBy()).isFalse();
  }

  @Test
  void andUntilItHasThePacketsToo() {
    c.kill();
    for (int i = 0; i <= Readiness.FAR_BEHIND; i++) {
      save(
          a,
          Batches.batch("leaf-" + i, 1, Batches.packetBlock(T, 9))
              .setKind(Kind.KIND_PACKETS)
              .setBegan(T));
    }
    cluster.network.filter =
        (_, to, message) -> to.equals(c.name) && message.hasCopies() ? null : message;
    c.start();
    time.runFor(20 * SECOND);

    assertThat(c.node().isReady()).isTrue();
    assertThat(a.node().standingBy()).containsExactly(c.name);

    b.kill();
    time.runFor(SECOND);
    assertThat(a.node().standingBy()).as("it is needed").isEmpty();
  }

  @Test
  void copiesDoNotWaitBehindTheRoundsOfBusyNodes() {
    c.kill();
    ByteString large = Batches.record(T, "x".repeat(60_000));
    for (int seq = 1; seq <= 300; seq++) {
      save(a, Batches.batch(DEVICE, seq, large).setClaimed(true));
    }
    c.start();
    for (Machine machine : cluster.machines) {
      machine.slowBy(MILLISECOND, 0);
      IntStream.range(0, 200).forEach(_ -> keepBusy(machine));
    }

    time.runFor(5 * SECOND);

    assertThat(shown(c)).hasSize(300);
  }

  private static void keepBusy(Machine machine) {
    machine.inProcess(_ -> keepBusy(machine));
  }

  @Test
  void agentsSendItNoBatches() {
    returnFarBehind(a::kill, a);
    List<FrameReply> refusals = new ArrayList<>();
    cluster.onReply =
        reply -> {
          if (reply.getRefusalsCount() > 0) {
            refusals.add(reply);
          }
        };
    Agent agent = agent();
    time.runFor(SECOND);
    Device device = open(agent);
    for (int i = 0; i < 50; i++) {
      device.insert(tuple(i), null);
      time.runFor(100 * MILLISECOND);
    }

    assertThat(device.acknowledgedSeq()).isEqualTo(device.lastSeq());
    assertThat(refusals).isEmpty();
  }

  @Test
  void norBeforeItHasHeardItsPeers() {
    a.kill();
    cluster.network.filter = (_, to, message) -> to.equals(a.name) ? null : message;
    a.start();
    CompletableFuture<FrameReply> probed = new CompletableFuture<>();

    cluster.send(a.name, this, Batches.frame(List.of()), probed::complete);

    assertThat(outcome(probed).getStandingBy()).isTrue();
  }

  @Test
  void afterAPauseItAbstainsOnHolesWithoutObjectingAndFillsThem() {
    save(a, entries(1, 1).setClaimed(true));
    c.pause();
    time.runFor(3 * SECOND);
    save(a, entries(2, 2).setClaimed(true));
    List<Objection> objections = new ArrayList<>();
    cluster.network.filter =
        (_, to, message) -> {
          objections.addAll(message.getVotes().getObjectionsList());
          return to.equals(c.name) && message.hasCopies() ? null : message;
        };
    c.resume();
    time.runFor(300 * MILLISECOND);

    save(a, entries(3, 3).setClaimed(true));
    time.runFor(100 * MILLISECOND);
    assertThat(objections).isEmpty();

    cluster.network.filter = (_, _, message) -> message;
    settle();
    assertThat(shown(c)).hasSize(3);
  }

  @Test
  void whileAThirdIsDownItFirstCopiesWhatAPeersCheckWaitsFor() {
    returnFarBehind();
    b.kill();
    time.runFor(SECOND);
    cluster.network.filter =
        (_, _, message) -> message.getCopies().getCopiesCount() > 1 ? null : message;

    assertThat(outcome(cluster.isCertain(a, "leaf-40"))).isTrue();
  }

  private void returnFarBehind() {
    returnFarBehind(c::kill, c);
  }

  /** It gets no copies until the filter is replaced. */
  private void returnFarBehind(Runnable fault, Machine victim) {
    fault.run();
    for (int i = 0; i <= Readiness.FAR_BEHIND; i++) {
      save(b, Batches.batch("leaf-" + i, 1, entry(1)));
    }
    time.runFor(5 * SECOND);
    cluster.network.filter =
        (_, to, message) -> to.equals(victim.name) && message.hasCopies() ? null : message;
    victim.start();
    time.runFor(4 * SECOND);
  }
}
