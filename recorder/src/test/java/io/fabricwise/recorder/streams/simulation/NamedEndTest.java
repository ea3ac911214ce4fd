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

/** A progress line names the record before it, so it vouches for none that the cluster has lost. */
class NamedEndTest extends Story {
  @BeforeEach
  void allHoldTheFirstRecord() {
    save(a, entries(1, 1));
    time.runFor(SECOND);
  }

  @Test
  void aSeqThatFallsShortIsRefused() {
    save(a, entries(2, 2));

    assertThat(refusal(c, progressAfter(1)).getWhy()).isEqualTo(Refusal.Why.WHY_INVALID);
  }

  @Test
  void evenByWayOfANodeThatLacksTheNextRecord() {
    c.kill();
    save(a, entries(2, 2));
    c.start();

    assertThat(insist(c, progressAfter(1))).isPresent();
    settle();
    assertThat(shown(c)).endsWith(entry(2));
    assertThat(List.of(a, b, c)).allMatch(each -> each.log(STREAM).confirmed.mark().time() == 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "cab", "acb", "cba"})
  void afterTwoLostDisksItIsAHoleInWhateverOrderTheNodesReturn(String order) {
    loseTheSecondRecord();
    startInTurn(order, 5 * SECOND);
    settle();

    assertAHoleToAnyTwo();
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

    assertAHoleToAnyTwo();
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "cab", "acb", "cba", "bac", "bca"})
  void orIfBothAreCopiesThatNobodyKnowsToBeOld(String order) {
    c.kill();
    time.runFor(3 * SECOND);
    Map<Machine, DiskImage> copies = Maps.toMap(List.of(a, b), each -> each.disk.copy());
    loseTheSecondRecord();
    copies.forEach(
        (machine, copy) -> {
          machine.restore(copy);
          machine.diskStamp++;
        });
    startInTurn(order, 5 * SECOND);
    settle();

    assertAHoleToAnyTwo();
  }

  /** K1. */
  @Test
  void orIfEveryMachineHasBeenSetUpAnew() {
    List.of(a, b, c).forEach(Machine::setUpAnew);
    cluster.checkers.forgetWhatWasTold();
    startInTurn("abc", SECOND);
    settle();

    assertThat(refusal(a, progressAfter(1)).getWhy()).isEqualTo(Refusal.Why.WHY_HOLE);
  }

  @Test
  void aWriterThatSendsTheLostRecordAgainGoesOn() {
    loseTheSecondRecord();
    List.of(a, b, c).forEach(Machine::start);
    settle();

    save(a, entries(2, 2));
    save(a, progressAfter(2));
  }

  @Test
  void aClusterThatIsCopiedAllAtOnceRefusesNothing() {
    List.of(a, b, c).forEach(Machine::cutPower);
    List.of(a, b, c).forEach(each -> each.diskStamp++);
    List.of(a, b, c).forEach(Machine::start);
    settle();

    save(a, progressAfter(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "cab", "acb", "cba", "bac", "bca"})
  void norDoesOneThatLosesOneDiskWhileAllRestart(String order) {
    List.of(b, c).forEach(Machine::cutPower);
    a.wipe();
    startInTurn(order, 3 * SECOND);
    settle();

    save(a, progressAfter(1));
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

  private void assertAHoleToAnyTwo() {
    for (Machine away : List.of(a, b, c)) {
      away.pause();
      time.runFor(SECOND);
      assertThat(refusal(away == a ? b : a, progressAfter(2)).getWhy())
          .isEqualTo(Refusal.Why.WHY_HOLE);
      away.resume();
      settle();
    }
  }

  private Batch.Builder progressAfter(long seq) {
    return batch(DEVICE, seq + 1).setCompleteThrough(time.now());
  }
}
