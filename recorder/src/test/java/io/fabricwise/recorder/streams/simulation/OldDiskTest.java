package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.streams.simulation.Batches.batch;
import static io.fabricwise.recorder.streams.simulation.Batches.record;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.agent.Device;
import io.fabricwise.wire.Batch;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Node a is put back to an earlier disk while b is down, and c has heard nothing since then. */
class OldDiskTest extends Story {
  @Test
  void aPeerThatWasAwayCannotVouchForASnapshot() {
    save(a, entries(1, 1));
    c.kill();
    time.runFor(SECOND);
    save(a, entries(2, 2));
    time.runFor(SECOND);
    DiskImage snapshot = a.disk.copy();
    save(a, entries(3, 3));

    b.kill();
    a.restore(snapshot);

    assertNoRivalIsTakenAt(3);
  }

  @Test
  void norIfNothingWasWrittenBetweenItsLeavingAndTheSnapshot() {
    save(a, entries(1, 1));
    time.runFor(2 * SECOND);
    c.kill();
    time.runFor(SECOND);
    DiskImage snapshot = a.disk.copy();
    save(a, entries(2, 2));

    b.kill();
    a.restore(snapshot);

    assertNoRivalIsTakenAt(2);
  }

  @Test
  void aSnapshotOfAnIdleNodeAgesToo() {
    save(a, entries(1, 1));
    time.runFor(2 * SECOND);
    DiskImage snapshot = a.disk.copy();
    time.runFor(2 * SECOND);
    c.kill();
    save(a, entries(2, 2));

    b.kill();
    a.restore(snapshot);

    assertNoRivalIsTakenAt(2);
  }

  @Test
  void aSnapshotFromTheMomentWhenThePeerLeftIsNotVouchedFor() {
    save(a, entries(1, 1));
    time.runFor(SECOND);
    c.cutPower();
    DiskImage snapshot = a.disk.copy();
    save(a, entries(2, 2));

    b.kill();
    a.restore(snapshot);

    assertNoRivalIsTakenAt(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norIsOneOfANodeThatHadStoppedOrWhosePeerWasDown(boolean stopped) {
    save(a, entries(1, 1));
    (stopped ? (Runnable) a::stopCleanly : (Runnable) b::kill).run();
    time.runFor(2 * SECOND);
    Runnable heal = cluster.isolate(c);
    DiskImage snapshot = a.disk.copy();
    List.of(a, b).forEach(Machine::start);
    save(a, entries(2, 2));

    b.kill();
    a.restore(snapshot);
    heal.run();
    a.start();
    time.runFor(5 * SECOND);

    assertThat(List.of(a, c)).noneMatch(this::isCertain);
    assertNoRivalIsTakenAt(2);
  }

  @Test
  @ExpectedToFail(value = "L950", withExceptions = AssertionError.class)
  void anIncarnationThatTheAbsentPeerAloneHoldsIsNotBegunAgain() {
    time.runFor(SECOND);
    c.cutPower();
    DiskImage snapshot = a.disk.copy();
    save(a, entries(1, 1));

    b.kill();
    a.restore(snapshot);

    assertNoRivalIsTakenAt(1);
  }

  @Test
  void afterAPowerCutThatOneNodeDoesNotSurviveAnAgentGoesOn() {
    Device device = open(agent());
    List.of(a, b, c).forEach(Machine::cutPower);
    List.of(a, c).forEach(Machine::start);

    device.insert(tuple(1), null);

    assertThat(time.runUntil(() -> device.acknowledgedSeq() == 1, 20 * SECOND, 1000)).isTrue();
  }

  /** To a and c, this is a power cut that b did not survive. So they vote, but deny nothing. */
  @Test
  void aSnapshotFromTheMomentWhenThePeerLeftVouchesForNoEnd() {
    save(a, entries(1, 1));
    time.runFor(SECOND);
    c.cutPower();
    DiskImage snapshot = a.disk.copy();
    save(a, entries(2, 2));
    b.kill();
    a.restore(snapshot);
    List.of(a, c).forEach(Machine::start);
    time.runFor(5 * SECOND);

    assertThat(List.of(a, c)).noneMatch(this::isCertain);
    assertThat(isBusy(insist(c, batch(DEVICE, 2).setTrialMark(T + 9 * SECOND)))).isTrue();
    assertThat(insist(c, entries(3, 3))).as("it would follow the record that b has").isPresent();

    b.start();
    settle();
    assertThat(shown(a)).endsWith(entry(2));
    save(c, batch(DEVICE, 3).setTrialMark(T + 9 * SECOND));
  }

  @Test
  void afterThatPowerCutAWriterThatNamesItsEndGoesOn() {
    save(a, entries(1, 1));
    time.runFor(SECOND);
    List.of(a, b, c).forEach(Machine::cutPower);
    List.of(a, c).forEach(Machine::start);

    save(c, entries(1, 1).setCompleteThrough(T + SECOND));
    save(c, entries(2, 2));
  }

  /** Whatever b alone could hold is older than the restart. */
  @Test
  void andNeedNotNameItAgainOnceItsStreamIsNewerThanTheRestart() {
    save(a, entries(1, 1));
    time.runFor(SECOND);
    List.of(a, b, c).forEach(Machine::cutPower);
    List.of(a, c).forEach(Machine::start);
    time.runFor(5 * SECOND);

    save(c, entries(1, 1).setCompleteThrough(T + 2 * SECOND));
    assertThat(isBusy(insist(c, batch(DEVICE, 2).setTrialMark(c.node().now())))).isTrue();

    save(c, entries(1, 1).setCompleteThrough(c.node().now()));
    save(c, batch("tor-9", 1, record(c.node().now(), "of a new device")));
    time.runFor(SECOND);
    save(c, batch(DEVICE, 2).setTrialMark(c.node().now()));
    save(c, batch("tor-9", 2).setTrialMark(c.node().now()));
  }

  @Test
  void aSnapshotFromJustBeforeACrashDeniesNothingHoweverOftenItRestarts() {
    save(a, entries(1, 1));
    time.runFor(SECOND);
    c.diskFull = true;
    DiskImage snapshot = a.disk.copy();
    save(a, entries(2, 2));
    b.kill();
    a.restore(snapshot);
    c.diskFull = false;

    for (int starts = 0; starts < 2; starts++) {
      a.start();
      time.runFor(5 * SECOND);
      assertThat(List.of(a, c)).noneMatch(this::isCertain);
      a.stopCleanly();
    }
  }

  @Test
  void nobodyVouchesForCopiedFiles() {
    save(a, entries(1, 1));
    time.runFor(SECOND);
    a.kill();
    DiskImage copy = a.disk.copy();
    c.kill();
    a.start();
    save(b, entries(2, 2));

    b.kill();
    a.restore(copy);
    a.diskStamp++;

    assertNoRivalIsTakenAt(2);
  }

  @Test
  void aCopyThatHasCaughtUpIsVouchedForAgain() {
    save(a, entries(1, 1));
    time.runFor(SECOND);
    a.kill();
    a.diskStamp++;
    a.start();
    settle();
    time.runFor(SECOND);

    b.kill();
    a.kill();
    a.start();

    save(c, entries(2, 2));
  }

  @Test
  void twoNodesThatWentDownTogetherVouchForEachOther() {
    cutThePowerOfTheLastTwo();

    assertThat(isBusy(insist(a, entries(3, 3)))).as("a bare record is put off").isTrue();
    save(a, entries(2, 3));
  }

  /** To a and c, this is {@link #aSnapshotFromTheMomentWhenThePeerLeftIsNotVouchedFor}. */
  @Test
  @ExpectedToFail(value = "C993", withExceptions = AssertionError.class)
  void twoNodesThatWentDownTogetherTakeABareRecord() {
    cutThePowerOfTheLastTwo();

    save(a, entries(3, 3));
  }

  private void cutThePowerOfTheLastTwo() {
    save(a, entries(1, 1));
    b.kill();
    time.runFor(SECOND);
    save(a, entries(2, 2));
    a.cutPower();
    c.cutPower();

    a.start();
    c.start();
  }

  /** To a and c, this is {@link #aPeerThatWasAwayCannotVouchForASnapshot}. */
  @Test
  @ExpectedToFail(value = "K29", withExceptions = AssertionError.class)
  void nodesThatStoppedInTurnVoteWithoutTheLast() {
    save(a, entries(1, 1));
    for (Machine each : List.of(c, a, b)) {
      each.cutPower();
      time.runFor(2 * SECOND);
    }
    List.of(a, c).forEach(Machine::start);

    save(c, entries(1, 2));
  }

  @Test
  void aDiskThatNobodyCanVouchForStillHelpsToReplaceTheMissingNode() {
    save(a, entries(1, 1));
    c.kill();
    time.runFor(SECOND);
    save(a, entries(2, 2));
    time.runFor(SECOND);
    a.kill();
    b.kill();
    a.start();
    c.start();
    time.runFor(5 * SECOND);
    assertThat(a.node().runsOnACopy()).as("its keeper waits").isFalse();

    cluster.changes.add().start();
    cluster.changes.start();
    time.runFor((cluster.map.replaceAfterSeconds() + 30) * SECOND);

    save(c, entries(3, 3));
  }

  @Test
  void aDiskThatItsMachineKnowsToBeOldTakesNoEditedFeed() {
    loseTheSecondRecord(a::restoreDataAlone);
    assertThat(isBusy(insist(c, editedFeed()))).isTrue();
  }

  @Test
  @ExpectedToFail(value = "L986", withExceptions = AssertionError.class)
  void norDoesOneWhoseMachineHasBooted() {
    loseTheSecondRecord(a::restore);
    assertThat(isBusy(insist(c, editedFeed()))).isTrue();
  }

  @Test
  void theRecordAfterOneThatIsAwayIsOnlyPutOff() {
    loseTheSecondRecord(a::restore);
    assertThat(isBusy(insist(c, entries(3, 3)))).isTrue();
  }

  private static Batch.Builder editedFeed() {
    return batch(DEVICE, 1, entry(1), record(T + 2 * SECOND, "edited"));
  }

  private void loseTheSecondRecord(Consumer<DiskImage> putBack) {
    save(a, entries(1, 1));
    time.runFor(SECOND);
    c.cutPower();
    DiskImage snapshot = a.disk.copy();
    save(a, entries(2, 2));
    time.runFor(SECOND);
    b.kill();
    putBack.accept(snapshot);
    List.of(a, c).forEach(Machine::start);
    time.runFor(5 * SECOND);
  }

  private void assertNoRivalIsTakenAt(long seq) {
    c.start();
    // The doubt has to outlast a restart.
    for (int starts = 0; starts < 2; starts++) {
      a.kill();
      a.start();
      assertThat(isBusy(insist(c, batch(DEVICE, seq, record(T + seq * SECOND, "rival"))))).isTrue();
      assertThat(a.node().runsOnACopy()).isEqualTo(a.diskStamp > 1);
    }

    b.start();
    settle();
    assertThat(shown(a)).endsWith(entry(seq));
  }
}
