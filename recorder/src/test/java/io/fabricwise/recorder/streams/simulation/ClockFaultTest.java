package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.HOUR;
import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.streams.simulation.Batches.batch;
import static io.fabricwise.recorder.streams.simulation.Batches.record;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.Device;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.Refusal;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A clock that is frozen or stepped may delay a real agent's records, and nothing more. */
class ClockFaultTest extends Story {
  private final Agent agent = agent();
  private final List<Device> devices =
      IntStream.range(0, 12).mapToObj(i -> outcome(agent.open("tor-" + i))).toList();

  @ParameterizedTest
  @ValueSource(longs = {2 * SECOND, 20 * SECOND})
  void oneRecorderIsFrozen(long micros) {
    for (Machine machine : cluster.machines) {
      machine.freeze();
      recordFor(micros);
      machine.resume();
      recordFor(SECOND);
      assertThat(time.now() - machine.node().now()).isLessThan(100 * MILLISECOND);
      recordFor(9 * SECOND);
    }

    assertAllIsSaved();
  }

  @Test
  void oneRecorderIsFrozenAndThenNeeded() {
    a.freeze();
    recordFor(2 * SECOND);
    b.kill();
    a.resume();
    recordFor(10 * SECOND);

    assertAllIsSaved();
  }

  @ParameterizedTest
  @ValueSource(longs = {3 * SECOND, -3 * SECOND, HOUR})
  void allWallClocksAreStepped(long micros) {
    // The nodes follow a step a moment apart, and only some steps catch a batch in between.
    for (int i = 0; i < 10; i++) {
      time.wallStep += micros;
      recordFor(7 * SECOND);
    }

    assertAllIsSaved();
  }

  @Test
  void theClusterRestartsWithItsClocksSetBack() {
    recordFor(SECOND);
    restartAllWithClocksOff(-5 * SECOND);
    recordFor(10 * SECOND);

    assertAllIsSaved();
  }

  @Test
  void aDeviceOpensOnceTheClocksHavePassedItsLastMark() {
    Device before = open(agent);
    recordFor(SECOND);
    agent.abort();
    restartAllWithClocksOff(-8 * SECOND);
    settle();

    Device after = open(agent());

    assertThat(after.incarnation()).isGreaterThan(before.incarnation());
  }

  @Test
  void aNodeThatWasFrozenDoesNotCallThePresentTheFuture() {
    a.freeze();
    time.runFor(3 * SECOND);
    Runnable heal = cluster.isolate(a);
    a.resume();
    assertThat(recordThePresent()).isNotEmpty().allMatch(r -> r.getWhy() == Refusal.Why.WHY_BUSY);

    heal.run();

    assertThat(recordThePresent()).isEmpty();
  }

  @Test
  void norDoesItAnswerAQuestionAboutNowAsOfTheFreeze() {
    assertThat(takesItsTimeForThePresent(a)).isTrue();
    a.freeze();
    time.runFor(10 * SECOND);
    a.resume();

    assertThat(takesItsTimeForThePresent(a)).isFalse();
    time.runFor(SECOND);
    assertThat(takesItsTimeForThePresent(a)).isTrue();
  }

  @Test
  void aQuestionAboutNowWaitsNeitherForAFrozenPeerNorForGood() {
    b.freeze();
    CompletableFuture<Boolean> was = a.node().wasThePresent(a.node().now());
    time.runFor(30 * MILLISECOND);
    assertThat(was).isCompletedWithValue(true);

    c.freeze();
    assertThat(takesItsTimeForThePresent(a)).isTrue();
  }

  /** W5700. */
  @Test
  void aTimeThatNoPeerCheckedIsKnownAsSuchOnceThePeersAreBack() {
    var checked = a.node().watchForUncheckedTime();
    assertThat(takesItsTimeForThePresent(a)).isTrue();
    assertThat(checked.getAsBoolean()).isFalse();
    a.freeze();
    time.runFor(10 * SECOND);
    Runnable heal = cluster.isolate(a);
    a.resume();

    var unchecked = a.node().watchForUncheckedTime();
    assertThat(takesItsTimeForThePresent(a)).isTrue();
    heal.run();
    time.runFor(5 * SECOND);

    assertThat(a.node().nodes()).allMatch(node -> node.up());
    assertThat(unchecked.getAsBoolean()).isTrue();
  }

  /** W1020. The first reply comes from the node that stood still with it. */
  @Test
  void aZoneThatWasFrozenDoesNotVouchForItsOwnTime() {
    freezeTwoOfFive(i -> SimulatedCluster.member(i).inZone("zone-" + i % 3), 0);
  }

  /** K5. */
  @Test
  void norDoNodesWithoutZonesThatShareAMachine() {
    freezeTwoOfFive(SimulatedCluster::member, 7);
  }

  private void freezeTwoOfFive(IntFunction<ClusterMap.Member> member, long theirMachine) {
    List<ClusterMap.Member> members = IntStream.range(0, 5).mapToObj(member).toList();
    var zoned =
        new SimulatedCluster(
            time, ClusterMap.first(members, ClusterMap.DEFAULT_REPLACE_AFTER_SECONDS));
    List<Machine> frozen = List.of(zoned.machines.get(0), zoned.machines.get(3));
    frozen.forEach(it -> it.sharesClocksAs = theirMachine);
    zoned.machines.forEach(Machine::start);
    assertThat(time.runUntil(zoned::isSettled, 20 * SECOND, 10 * MILLISECOND)).isTrue();
    frozen.forEach(Machine::freeze);
    time.runFor(10 * SECOND);
    zoned.machines.forEach(Machine::pause);
    frozen.forEach(Machine::resume);
    time.after(150 * MILLISECOND, () -> zoned.machines.forEach(Machine::resume));

    assertThat(takesItsTimeForThePresent(frozen.getFirst())).isFalse();
    time.runFor(SECOND);
    assertThat(takesItsTimeForThePresent(frozen.getFirst())).isTrue();
  }

  private SimulatedCluster twoInOneZone() {
    List<ClusterMap.Member> members =
        IntStream.range(0, 3)
            .mapToObj(i -> SimulatedCluster.member(i).inZone(i == 1 ? "west" : "east"))
            .toList();
    var zoned =
        new SimulatedCluster(
            time, ClusterMap.first(members, ClusterMap.DEFAULT_REPLACE_AFTER_SECONDS));
    zoned.machines.forEach(Machine::start);
    assertThat(time.runUntil(zoned::isSettled, 20 * SECOND, 10 * MILLISECOND)).isTrue();
    return zoned;
  }

  /** W1518. */
  @Test
  void aZoneThatWasFrozenForLongWaitsForThePeerThatHungUp() {
    SimulatedCluster zoned = twoInOneZone();
    List<Machine> frozen = List.of(zoned.machines.getFirst(), zoned.machines.getLast());
    Machine third = zoned.machines.get(1);
    frozen.forEach(Machine::freeze);
    time.runFor(32 * SECOND);
    time.wallStep -= 32 * SECOND;
    third.wallError = 32 * SECOND;
    frozen.forEach(it -> it.hungUpOnBy = Set.of(third.name));
    third.pause();
    frozen.forEach(Machine::resume);
    time.after(1_500 * MILLISECOND, third::resume);

    assertThat(takesItsTimeForThePresent(frozen.getFirst())).isFalse();
  }

  @Test
  void butNotForEver() {
    SimulatedCluster zoned = twoInOneZone();
    zoned.machines.getFirst().hungUpOnBy = Set.of(zoned.machines.get(1).name);
    zoned.machines.get(1).pause();

    assertThat(takesItsTimeForThePresent(zoned.machines.getFirst())).isTrue();
  }

  /** K6887. */
  @Test
  void twoThatWereFrozenPutOffWhatTheThirdsClockHasReached() {
    List.of(a, b).forEach(Machine::freeze);
    time.runFor(5 * SECOND);
    long present = time.now();
    time.wallStep -= 5 * SECOND;
    c.wallError = 5 * SECOND;
    List.of(a, b).forEach(Machine::resume);

    var frame =
        Batches.frame(List.of(Batches.batch(DEVICE, 1, Batches.record(present, "sound")).build()));

    assertThat(outcome(a.node().append(frame)).getRefusalsList())
        .noneMatch(refusal -> refusal.getWhy() == Refusal.Why.WHY_INVALID);
  }

  /** K5. */
  @Test
  void afterAllWereFrozenNoneIsSureOfItsTimeUntilThatIsRight() {
    cluster.machines.forEach(Machine::freeze);
    time.runFor(20 * SECOND);
    cluster.machines.forEach(Machine::resume);

    for (int step = 0; step < 800; step++, time.runFor(10 * MILLISECOND)) {
      assertThat(cluster.machines)
          .allMatch(it -> it.node().isTimeInDoubt() || time.now() - it.node().now() < SECOND);
    }
    assertThat(cluster.machines).noneMatch(it -> it.node().isTimeInDoubt());
  }

  @Test
  @ExpectedToFail(value = "K5", withExceptions = AssertionError.class)
  void norWhileTheirWallClocksHaveYetToBeSetRight() {
    cluster.machines.forEach(Machine::freeze);
    time.runFor(20 * SECOND);
    time.wallStep -= 20 * SECOND;
    cluster.machines.forEach(Machine::resume);
    recordFor(SECOND);

    assertThat(cluster.machines)
        .allMatch(it -> it.node().isTimeInDoubt() || time.now() - it.node().now() < SECOND);
  }

  @Test
  void oneWrongWallClockLeavesNoLastingDoubt() {
    a.wallError = HOUR;
    time.runFor(500 * MILLISECOND);

    assertThat(cluster.machines).noneMatch(it -> it.node().isTimeInDoubt());
  }

  private boolean takesItsTimeForThePresent(Machine machine) {
    return outcome(machine.node().wasThePresent(machine.node().now()));
  }

  /** As a request to record JSON Lines does. */
  private Collection<Refusal> recordThePresent() {
    CompletableFuture<FrameReply> reply =
        a.node()
            .append(Batches.frame(List.of(batch(DEVICE, 1, record(time.now(), "now")).build())));
    return outcome(reply).getRefusalsList();
  }

  private void restartAllWithClocksOff(long micros) {
    cluster.machines.forEach(Machine::cutPower);
    time.wallStep = micros;
    cluster.machines.forEach(Machine::start);
  }

  private void recordFor(long micros) {
    for (long end = time.now() + micros; time.now() < end; time.runFor(30 * MILLISECOND)) {
      devices.forEach(device -> device.insert(tuple((int) device.lastSeq()), null));
    }
  }

  private void assertAllIsSaved() {
    time.runFor(SECOND);
    assertThat(devices).allMatch(device -> !device.isStopped() && device.incarnation() == 1);
    assertThat(agent.stats().acknowledgedRecords()).isEqualTo(agent.stats().offeredRecords());
  }
}
