package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.Device;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.wire.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A and B lose records that C never had, under a real agent. */
class TwoLostDisksTest extends Story {
  private static final StreamId NEXT = new StreamId(DEVICE, 2, StreamKind.STATE);

  private final Agent agent = agent();
  private final List<Long> restarts = new ArrayList<>();

  @Test
  void theDeviceGoesOnAsANewIncarnationAfterAGap() {
    Device device = open(agent);
    RecordId kept = device.insert(tuple(1), null);
    time.runFor(SECOND);
    loseWhatFollows(device, cluster.isolate(c));
    long completeThrough = c.log(STREAM).mark.time();

    awaitRestart(device);
    assertThat(restarts).containsExactly(2L);
    assertThat(device.template(tuple(9), List.of(kept))).isEqualTo(new RecordId(DEVICE, 2, 1));
    device.restated();
    assertThat(recorded(device)).containsOnly(Op.GAP);

    device.insert(tuple(1), null);
    device.restated(2);

    assertThat(recorded(device)).endsWith(Op.INSERT, Op.RESTATED);
    assertThat(shown(a)).hasSize(1);
    assertThat(a.log(STREAM).mark.time()).isEqualTo(completeThrough);
    assertThat(agent.stats().droppedRecords()).isPositive();
  }

  @Test
  void anIncarnationThatIsGoneAltogetherStillHasItsBeginningRecorded() {
    Runnable heal = cluster.isolate(c);
    Device device = open(agent);
    long began = a.log(STREAM).began;
    loseWhatFollows(device, heal);

    awaitRestart(device);

    assertThat(recorded(device)).containsOnly(Op.GAP);
    assertThat(c.log(STREAM).began).isEqualTo(began);
    assertThat(c.log(STREAM).confirmed.mark().time()).isEqualTo(began - 1);
  }

  @Test
  void aNameThatHasAnotherWriterByThenIsLeftToIt() {
    Device zombie = open(agent);
    time.runFor(SECOND);
    loseWhatFollows(zombie, cluster.isolate(c));
    Device heir = open(agent());

    assertThat(time.runUntil(zombie::isStopped, 20 * SECOND, 10 * MILLISECOND)).isTrue();

    assertThat(restarts).isEmpty();
    assertThat(heir.isStopped()).isFalse();
  }

  @Test
  void theLossShowsEvenIfTheSurvivorLeftBeforeTheFirstWrite() {
    c.stopCleanly();
    save(a, entries(1, 1));
    List.of(a, b).forEach(Machine::wipe);
    cluster.checkers.forgetWhatWasTold();
    List.of(a, b, c).forEach(Machine::start);
    settle();

    assertThat(refusal(c, Batches.batch(DEVICE, 2).setCompleteThrough(time.now())).getWhy())
        .isEqualTo(Refusal.Why.WHY_HOLE);
  }

  private void loseWhatFollows(Device device, Runnable heal) {
    device.onRestart(restarts::add);
    device.insert(tuple(2), null);
    time.runFor(SECOND);
    assertThat(device.acknowledgedSeq()).isEqualTo(device.lastSeq());
    List.of(a, b).forEach(Machine::wipe);
    cluster.checkers.forgetWhatWasTold();
    heal.run();
    List.of(a, b).forEach(Machine::start);
  }

  /** The device goes on recording meanwhile, and is never refused. */
  private void awaitRestart(Device device) {
    for (int i = 0; i < 200 && restarts.isEmpty(); i++) {
      device.insert(tuple(3), null);
      time.runFor(100 * MILLISECOND);
    }
    assertThat(device.incarnation()).isEqualTo(2);
  }

  private List<Op> recorded(Device device) {
    time.runFor(SECOND);
    DiskImage.Log log = c.log(NEXT);
    assertThat(log.confirmed.length()).isEqualTo(device.lastSeq());
    return LongStream.rangeClosed(1, device.lastSeq())
        .mapToObj(
            seq ->
                RecordCodec.decode(
                        new RecordId(DEVICE, 2, seq), log.entries.get((int) seq - 1).toByteArray())
                    .op())
        .toList();
  }
}
