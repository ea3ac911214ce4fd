package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.HOUR;
import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.streams.simulation.Batches.batch;
import static io.fabricwise.recorder.streams.simulation.Batches.record;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.Kind;
import io.fabricwise.wire.Refusal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The ways in which other replicated logs have lost data. The checkers watch each story too. */
class PitfallTest extends Story {
  @Test
  void nothingIsAcknowledgedWhileItsSyncIsOpenAndAllSurvivesPowerLossEverywhere() {
    cluster.machines.forEach(machine -> machine.syncTime = 400 * MILLISECOND);
    var first = send(a, entries(1, 1));
    time.runFor(50 * MILLISECOND);
    var second = send(a, entries(2, 2));
    time.runFor(40 * MILLISECOND);
    assertThat(first).isNotDone();
    assertThat(outcome(second).getRefusalsList()).isEmpty();

    cluster.machines.forEach(Machine::cutPower);
    cluster.machines.forEach(Machine::start);
    settle();

    assertThat(shown(c)).containsExactly(entry(1), entry(2));
  }

  @Test
  void aZombieIsToldSoThoughOneReplicaMissedItsSuccessorAndAnotherLostPower() {
    save(a, entries(1, 1).setCompleteThrough(T + SECOND));
    Runnable heal = cluster.isolate(c);
    save(a, batch(DEVICE, 1, entry(5)).setIncarnation(2));
    b.cutPower();
    b.start();
    heal.run();

    Refusal refusal = refusal(c, entries(2, 9).setCompleteThrough(T + 10 * SECOND));
    settle();

    assertThat(refusal.getWhy()).isEqualTo(Refusal.Why.WHY_SUPERSEDED);
    for (Machine machine : cluster.machines) {
      assertThat(machine.log(STREAM).mark.time()).isLessThan(T + 5 * SECOND);
    }
  }

  @Test
  void oldEntriesAreStillComparedAfterAProposalOfThemCameLate() {
    save(a, entries(1, 9));
    settle();
    b.pause();
    c.pause();
    var late = send(a, entries(2, 3));
    time.runFor(100 * MILLISECOND);
    b.resume();
    c.resume();
    var _ = outcome(late);

    assertThat(attempt(a, entries(2, 3))).isEmpty();
    assertThat(refusal(a, batch(DEVICE, 2, entry(3))).getWhy()).isEqualTo(Refusal.Why.WHY_INVALID);
  }

  @Test
  void ofTwoRacingClaimsOneWinsAndTheOtherLearnsTheHighestNumber() {
    var left = batch(DEVICE, 1).setBegan(T);
    var right = batch(DEVICE, 1).setBegan(T + 1);
    var _ = send(a, left);
    var _ = send(b, right);

    List<Refusal> refusals =
        Stream.concat(insist(a, left).stream(), insist(b, right).stream()).toList();

    assertThat(refusals).hasSize(1);
    assertThat(refusals.getFirst().getWhy()).isEqualTo(Refusal.Why.WHY_SUPERSEDED);
    assertThat(refusals.getFirst().getNextSeq()).isEqualTo(1);
    save(c, batch(DEVICE, 1).setIncarnation(2).setBegan(T + 2));
  }

  @Test
  void aLateSpoolExtendsAnIncarnationThatHasBeenSucceeded() {
    save(a, entries(1, 1));
    save(a, batch(DEVICE, 1, entry(5)).setIncarnation(2));

    save(b, entries(2, 3).setCompleteThrough(T + 4 * SECOND));

    assertThat(isCertain(c)).isTrue();
    assertThat(shown(c)).hasSize(3);
  }

  @Test
  void aWipedNodeAndAStaleOneCannotDenyOrReplaceARecord() {
    denyOrReplaceAfter(_ -> b.wipe());
  }

  @Test
  void norCanANodeWithAnOldCopyOfItsDisk() {
    denyOrReplaceAfter(b::restore);
  }

  private void denyOrReplaceAfter(Consumer<DiskImage> loseDisk) {
    save(a, entries(1, 1));
    settle();
    DiskImage backup = b.disk.copy();
    // C hears everything but the record.
    cluster.network.filter =
        (_, to, message) ->
            to.equals(c.name) && (message.hasPropose() || message.hasCopies()) ? null : message;
    save(a, entries(2, 2));
    time.runFor(300 * MILLISECOND);
    Runnable heal = cluster.isolate(a);
    cluster.network.filter = (_, _, message) -> message;
    loseDisk.accept(backup);
    b.start();

    assertThat(isBusy(insist(b, batch(DEVICE, 2, record(T + 2 * SECOND, "other"))))).isTrue();
    assertThat(isCertain(b)).isFalse();
    assertThat(isCertain(c)).isFalse();

    heal.run();
    settle();
    assertThat(shown(b)).containsExactly(entry(1), entry(2));
  }

  @Test
  void anEmptiedNodeSidesWithTheWriterThatWentOnAndNotWithALaterClaim() {
    cluster.network.filter =
        (_, to, message) ->
            message.hasConfirm()
                    || (to.equals(c.name) && (message.hasPropose() || message.hasCopies()))
                ? null
                : message;
    save(b, entries(1, 2).setBegan(T));
    b.wipe();
    assertThat(isBusy(attempt(c, batch(DEVICE, 1).setBegan(T + 9 * SECOND)))).isTrue();
    a.pause();
    cluster.network.filter = (_, _, message) -> message;
    b.start();
    time.runFor(4 * SECOND);
    a.resume();
    settle();

    assertThat(shown(c)).containsExactly(entry(1), entry(2));
  }

  @Test
  void twoNodesWhoseClocksDisagreeWaitForTheThirdAfterAPowerCut() {
    cluster.machines.forEach(Machine::cutPower);
    a.wallError = -HOUR;
    a.start();
    b.start();
    time.runFor(20 * SECOND);
    assertThat(b.node().now()).isZero();

    c.start();
    settle();
    assertThat(Math.abs(a.node().now() - time.now())).isLessThan(10 * MILLISECOND);
  }

  @Test
  void aNodeWithItsOwnDiskVotesAgainWhileAPeerStaysDead() {
    save(a, entries(1, 1));
    time.runFor(SECOND);
    a.kill();
    b.kill();
    b.start();

    save(b, entries(2, 2));

    // Yet nothing can rule out that the disk is old, so where the stream ends stays open.
    assertThat(isCertain(b)).isFalse();
  }

  @Test
  void aRestartedNodeLeavesAgentsToTheOthersUntilItKeepsUpOrIsNeeded() {
    save(a, entries(1, 1));
    b.kill();
    b.start();
    time.runFor(SECOND / 2);
    assertThat(attempt(b, entries(2, 2)).orElseThrow().getMessage()).contains("catching up");
    assertThat(b.node().isReady()).isFalse();
    settle();
    assertThat(attempt(b, entries(2, 2))).isEmpty();

    b.kill();
    b.start();
    time.runFor(300 * MILLISECOND);
    c.kill();
    // It votes while it stands by, so the others' writes do not wait for it.
    assertThat(attempt(a, entries(3, 3))).isEmpty();
  }

  @Test
  void silenceIsNotAbsence() {
    save(a, entries(1, 1));
    b.pause();
    c.pause();

    assertThat(isCertain(a)).isFalse();
  }

  @Test
  void oneFrozenReplicaHoldsUpNeitherANewIncarnationNorAQuestion() {
    save(a, entries(1, 1));
    c.pause();
    long frozenAt = time.now();

    assertThat(attempt(a, batch(DEVICE, 1, entry(5)).setIncarnation(2))).isEmpty();
    assertThat(isCertain(b)).isTrue();

    assertThat(time.now() - frozenAt).isLessThan(20 * MILLISECOND);
  }

  @Test
  void withAnyOneNodePausedOrKilledNoChangeWaitsAQuarterOfASecond() {
    AgentWorkload agent = new AgentWorkload(cluster);
    for (Machine victim : cluster.machines) {
      for (Runnable fault : List.<Runnable>of(victim::pause, victim::kill)) {
        time.runFor(3 * SECOND);
        long before = cluster.checkers.acknowledgedBatches();
        fault.run();
        for (int i = 0; i < 16; i++) {
          Set<RecordId> waiting = agent.unacknowledged();
          time.runFor(SECOND / 8);
          assertThat(Collections.disjoint(waiting, agent.unacknowledged())).isTrue();
        }
        assertThat(cluster.checkers.acknowledgedBatches()).isGreaterThan(before + 20);
        victim.resume();
        victim.start();
      }
    }
  }

  @Test
  void aSoleCopyIsNotShownUntilItHasBeenCopiedOn() {
    Runnable heal = leaveSoleCopy(a, entries(1, 1));
    assertThat(a.log(STREAM).entries).hasSize(1);
    assertThat(shown(a)).isEmpty();
    c.kill();
    heal.run();
    time.runUntil(
        () -> a.node().nodes().stream().filter(Streams.NodeStatus::up).count() == 2, SECOND, 100);

    assertThat(isCertain(a)).isTrue();

    assertThat(shown(a)).containsExactly(entry(1));
    assertThat(b.disk.logs.get(STREAM).entries).containsExactly(entry(1));
  }

  @Test
  void aReplicaThatRestartsBeforeItHearsOfTheConfirmationKeepsTheRecord() {
    cluster.network.filter =
        (_, to, message) ->
            message.hasConfirm() || (to.equals(c.name) && message.hasPropose()) ? null : message;
    save(a, entries(1, 1));
    b.cutPower();
    b.start();
    cluster.network.filter = (_, _, message) -> message;
    time.runUntil(cluster::allCaughtUp, 5 * SECOND, 100);
    a.wipe();

    assertThat(isCertain(c)).isTrue();
    assertThat(shown(c)).containsExactly(entry(1));
  }

  @Test
  void anUnconfirmedEntryOfTheSameLengthYieldsToTheConfirmedOne() {
    ByteString loser = record(T + SECOND, "loser");
    Runnable heal = leaveSoleCopy(a, batch(DEVICE, 1, loser));
    save(b, entries(1, 1));
    heal.run();

    assertThat(refusal(a, batch(DEVICE, 1, loser)).getMessage()).contains("other content");
    settle();
    assertThat(shown(a)).containsExactly(entry(1));
  }

  @Test
  void threeDifferentEntriesForOneIdEndAsOne() {
    cluster.network.filter =
        (_, _, message) -> message.hasPropose() || message.hasCopies() ? null : message;
    for (Machine machine : cluster.machines) {
      assertThat(isBusy(attempt(machine, batch(DEVICE, 1, record(T, machine.name))))).isTrue();
    }
    cluster.network.filter = (_, _, message) -> message;

    settle();

    assertThat(shown(a)).hasSize(1).isEqualTo(shown(b)).isEqualTo(shown(c));
  }

  @Test
  void theLastSurvivorNeverAcknowledges() {
    save(a, entries(1, 1));
    b.kill();
    c.kill();

    assertThat(isBusy(insist(a, entries(2, 2)))).isTrue();
    assertThat(shown(a)).containsExactly(entry(1));
  }

  @Test
  void aResendWithOtherBoundariesAfterAFailoverLeavesOneCopyOfEach() {
    cluster.network.cut(a.name, FakeNetwork.AGENTS);
    var lost = send(a, entries(1, 3));
    time.runFor(50 * MILLISECOND);
    a.kill();

    save(b, entries(1, 2));
    save(c, entries(2, 5));

    assertThat(lost).isNotDone();
    assertThat(isCertain(b)).isTrue();
    assertThat(shown(b)).isEqualTo(entries(1, 5).getEntriesList());
  }

  @Test
  void aDeviceThatCountsFromOneAgainKeepsBothIncarnations() {
    save(a, entries(1, 2));
    save(a, batch(DEVICE, 1, entry(7)).setIncarnation(2));
    settle();

    assertThat(shown(b)).hasSize(2);
    assertThat(b.log(new StreamId(DEVICE, 2, StreamKind.STATE)).entries).containsExactly(entry(7));
  }

  @Test
  void aReplicaThatWasPausedIncludesWhatItMissedWhenAskedAtOnce() {
    save(a, entries(1, 1));
    c.pause();
    time.runFor(SECOND);
    save(a, entries(2, 300).setCompleteThrough(T + 301 * SECOND));
    time.runFor(6 * SECOND);
    c.resume();

    assertThat(c.log(STREAM).confirmed.mark()).isEqualTo(Mark.NONE);
    assertThat(isCertain(c)).isTrue();
    assertThat(shown(c)).hasSize(300);
  }

  @Test
  void aClockThatStepsAnHourEitherWayMovesNothingEvenAcrossARestart() {
    for (long error : List.of(HOUR, -HOUR)) {
      a.wallError = error;
      time.runFor(10 * SECOND);
      a.kill();
      c.kill();
      a.start();
      time.runFor(10 * SECOND);
      c.start();
      settle();

      for (Machine machine : cluster.machines) {
        assertThat(Math.abs(machine.node().now() - time.now())).isLessThan(10 * MILLISECOND);
      }
      assertThat(refusal(a, batch(DEVICE, 1, record(time.now() + HOUR, "early"))).getMessage())
          .contains("more than a second ahead");
    }
  }

  @Test
  void whenEveryClockHasMovedOnClusterTimeFollows() {
    cluster.machines.forEach(machine -> machine.wallError = HOUR);
    time.runFor(7 * SECOND);

    assertThat(Math.abs(a.node().now() - time.now() - HOUR)).isLessThan(10 * MILLISECOND);
  }

  @Test
  void underOverloadMemoryIsBoundedPacketsGiveWayFirstAndTheLagClears() {
    cluster.machines.forEach(machine -> machine.syncTime = SECOND);
    ByteString block = Batches.packetBlock(T, 200_000);
    int blocks = (64 << 20) / block.size();
    List<CompletableFuture<FrameReply>> replies = new ArrayList<>();
    for (int i = 1; i <= blocks; i++) {
      replies.add(send(a, batch(DEVICE, i, block).setKind(Kind.KIND_PACKETS).setBegan(T)));
    }
    time.runFor(100 * MILLISECOND);

    assertThat(a.node().gauges().inFlightBytes()).isBetween(1L << 20, 34L << 20);
    assertThat(outcome(replies.getLast()).getRefusals(0).getMessage()).contains("overloaded");
    assertThat(attempt(a, entries(1, 1).setBegan(T))).isEmpty();

    cluster.machines.forEach(machine -> machine.syncTime = 2 * MILLISECOND);
    replies.forEach(this::outcome);
    for (int i = 1; i <= blocks; i++) {
      save(a, batch(DEVICE, i, block).setKind(Kind.KIND_PACKETS).setBegan(T));
    }
    settle();
    assertThat(a.node().gauges().inFlightBytes()).isZero();
  }

  @Test
  void aReplicaWithAFullDiskHoldsNobodyUpAndCatchesUpAfterwards() {
    c.diskFull = true;
    for (int seq = 1; seq <= 200; seq++) {
      assertThat(attempt(c, entries(seq, seq))).isEmpty();
    }
    c.diskFull = false;
    settle();

    assertThat(shown(c)).hasSize(200);
  }

  @Test
  void anEmptiedNodeSkipsWhatHasExpiredOnItsPeers() {
    save(a, entries(1, 10));
    settle();
    Stream.of(a, b).forEach(peer -> Collections.fill(peer.log(STREAM).entries.subList(0, 6), null));
    c.wipe();
    c.start();
    settle();

    assertThat(shown(c).subList(6, 10)).isEqualTo(entries(7, 10).getEntriesList());
    a.kill();
    save(c, entries(3, 11));
  }
}
