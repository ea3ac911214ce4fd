package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.streams.simulation.Batches.batch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Refusal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A writer's progress line names no seq, so a node guesses where the stream ends and tries that.
 */
class GuessedEndTest extends Story {
  @BeforeEach
  void allHoldTheFirstRecord() {
    save(a, entries(1, 1));
    time.runFor(SECOND);
  }

  @Test
  void aTrialWritesNothing() {
    save(a, trialAfter(1));
    settle();

    assertThat(List.of(a, b, c)).allMatch(each -> each.log(STREAM).mark.time() == 0);
  }

  @Test
  void aGuessThatFallsShortFails() {
    save(a, entries(2, 2));

    assertThat(refusal(c, trialAfter(1)).getWhy()).isEqualTo(Refusal.Why.WHY_INVALID);
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "cab", "acb", "cba"})
  void afterTwoLostDisksEveryGuessFailsInWhateverOrderTheNodesReturn(String order) {
    loseTheSecondRecord();
    startInTurn(order, 5 * SECOND);
    settle();

    assertRefusedByAnyTwo();
    assertThat(refusal(a, trialAfter(0).setIncarnation(2)).getMessage()).contains("two disks");
  }

  @Test
  void evenIfOnlyOneOfThemReachesTheSurvivor() {
    loseTheSecondRecord();
    cluster.network.cut(b.name, c.name);
    cluster.network.cut(c.name, b.name);
    List.of(a, b, c).forEach(Machine::start);
    time.runFor(10 * SECOND);

    assertThat(refusal(a, trialAfter(1)).getMessage()).contains("two disks");
  }

  @Test
  void orIfTheyAreOldAndNotEmpty() {
    DiskImage oldA = a.disk.copy();
    DiskImage oldB = b.disk.copy();
    time.runFor(3 * SECOND);
    loseTheSecondRecord();
    a.restore(oldA);
    b.restore(oldB);
    List.of(a, b, c).forEach(Machine::start);
    settle();

    assertRefusedByAnyTwo();
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "cab", "acb", "cba", "bac", "bca"})
  void orIfOneIsEmptyAndTheOtherACopyThatNobodyKnowsToBeOld(String order) {
    loseTheSecondRecordToCopiesOf(b);
    startInTurn(order, 5 * SECOND);
    settle();

    assertRefusedByAnyTwo();
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "cab", "acb", "cba", "bac", "bca"})
  void orIfBothAreSuchCopies(String order) {
    loseTheSecondRecordToCopiesOf(a, b);
    startInTurn(order, 5 * SECOND);
    settle();

    assertRefusedByAnyTwo();
  }

  /** It has lost nothing, but has the very files of a cluster that was put back to old copies. */
  @Test
  void aClusterThatIsCopiedAllAtOnceGoesOnOnceAWriterHasShownItsEnd() {
    List.of(a, b, c).forEach(Machine::cutPower);
    List.of(a, b, c).forEach(each -> each.diskStamp++);
    List.of(a, b, c).forEach(Machine::start);
    settle();
    assertRefusedByAnyTwo();

    save(a, entries(1, 1).setCompleteThrough(a.node().now()));
    time.runFor(SECOND);

    save(a, trialAfter(1));
  }

  @Test
  void oneThatIsMovedANodeAtATimeRefusesNothing() {
    for (Machine machine : List.of(a, b, c)) {
      machine.cutPower();
      machine.diskStamp++;
      machine.start();
      settle();
    }

    save(a, trialAfter(1));
  }

  @Test
  void theLossIsRememberedThroughRestartsAndRefills() {
    loseTheSecondRecord();
    List.of(a, b, c).forEach(Machine::start);
    settle();
    time.runFor(5 * SECOND);
    List.of(a, b, c).forEach(Machine::cutPower);
    List.of(a, b, c).forEach(Machine::start);
    settle();
    emptyEachInTurn();

    assertRefusedByAnyTwo();
  }

  @Test
  void anOlderRecordThatIsSentAgainIsNotTakenForTheLast() {
    loseTheSecondRecord();
    List.of(a, b, c).forEach(Machine::start);
    settle();

    save(a, entries(1, 1));

    assertThat(insist(a, trialAfter(1))).isPresent();
  }

  @Test
  void norWithItsOldProgressLine() {
    loseTheSecondRecord();
    List.of(a, b, c).forEach(Machine::start);
    settle();

    save(a, entries(1, 1).setCompleteThrough(T + SECOND));

    assertThat(insist(a, trialAfter(1))).isPresent();
  }

  @Test
  void aWriterThatSendsItsLastRecordAgainGoesOnForGood() {
    loseTheSecondRecord();
    List.of(a, b, c).forEach(Machine::start);
    settle();
    time.runFor(5 * SECOND);

    save(a, entries(2, 2).setCompleteThrough(a.node().now()));
    time.runFor(SECOND);
    save(a, trialAfter(2));
    emptyEachInTurn();

    save(a, trialAfter(2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "cab", "acb", "cba", "bac", "bca"})
  void oneLostDiskIsNoReasonToRefuseEvenIfAllRestart(String order) {
    List.of(b, c).forEach(Machine::cutPower);
    a.wipe();
    startInTurn(order, 3 * SECOND);
    settle();
    emptyEachInTurn();

    save(a, trialAfter(1));
  }

  @Test
  void norOnceEveryDiskHasBeenEmptied() {
    List.of(a, b, c).forEach(Machine::wipe);
    cluster.checkers.forgetWhatWasTold();
    startInTurn("abc", SECOND);
    settle();

    assertThat(insist(a, trialAfter(0)))
        .get()
        .extracting(Refusal::getMessage)
        .asString()
        .contains("two disks");
  }

  /** Such machines are a new cluster's, in which an incarnation may have no record. */
  @Test
  @ExpectedToFail(value = "K1", withExceptions = AssertionError.class)
  void norOnceEveryMachineHasBeenSetUpAnew() {
    List.of(a, b, c).forEach(Machine::setUpAnew);
    cluster.checkers.forgetWhatWasTold();
    startInTurn("abc", SECOND);
    settle();

    assertThat(insist(a, trialAfter(0))).isPresent();
  }

  private void startInTurn(String order, long pause) {
    for (int i = 0; i < order.length(); i++) {
      List.of(a, b, c).get(order.charAt(i) - 'a').start();
      time.runFor(pause);
    }
  }

  private void loseTheSecondRecord() {
    c.kill();
    save(a, entries(2, 2));
    List.of(a, b).forEach(Machine::wipe);
    cluster.checkers.forgetWhatWasTold();
  }

  /** The copies are taken while the third node is down, so it remembers nothing later. */
  private void loseTheSecondRecordToCopiesOf(Machine... copied) {
    c.kill();
    time.runFor(3 * SECOND);
    Map<Machine, DiskImage> copies = Maps.toMap(List.of(copied), each -> each.disk.copy());
    loseTheSecondRecord();
    copies.forEach(
        (machine, copy) -> {
          machine.restore(copy);
          machine.diskStamp++;
        });
  }

  private void emptyEachInTurn() {
    for (Machine machine : List.of(a, b, c)) {
      machine.wipe();
      machine.start();
      settle();
      time.runFor(SECOND);
    }
  }

  private void assertRefusedByAnyTwo() {
    for (Machine away : List.of(a, b, c)) {
      away.pause();
      time.runFor(SECOND);
      assertThat(refusal(away == a ? b : a, trialAfter(1)).getMessage()).contains("two disks");
      away.resume();
      settle();
    }
  }

  private Batch.Builder trialAfter(long seq) {
    return batch(DEVICE, seq + 1).setTrialMark(time.now());
  }
}
