package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.HOUR;
import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.agent.Device;
import io.fabricwise.agent.Transport;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.model.packet.Train;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.wire.Frame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * An agent's machine stands still with all its clocks, and a device changes as soon as it wakes.
 */
class SuspendedAgentTest extends Story {
  private static final long TOLERANCE = 100 * MILLISECOND;

  private long stoodStill;
  private long slept;
  private long suspendedAt;
  private long delayMicros;
  private final Map<String, StreamLog.Confirmed> checked = new HashMap<>();
  private final Agent agent =
      Agent.polled(
          this::connect,
          cluster.map.placement(),
          new AgentOptions()
              .ticker(() -> (suspendedAt == 0 ? time.now() : suspendedAt) - stoodStill, () -> slept)
              .seed(1));
  private final Map<RecordId, Long> madeAt = new HashMap<>();
  private final Device busy;
  private final Device quiet;

  SuspendedAgentTest() {
    time.every(15 * MILLISECOND, this::poll);
    busy = open(agent);
    quiet = outcome(agent.open("tor-quiet"));
    busy.countFrom(0);
    quiet.countFrom(0);
    quiet.insert(tuple(0), null);
    changeFor(SECOND);
    time.every(MILLISECOND / 2, () -> cluster.machines.forEach(this::assertShowsNothingMisdated));
  }

  @ParameterizedTest
  @ValueSource(longs = {300 * MILLISECOND, 2 * SECOND, 40 * SECOND})
  void aChangeIsDatedRightlyOrLiesInAGapThatReachesItsTrueTime(long micros) {
    for (int i = 0; i < 3; i++) {
      suspend(micros);
      changeFor(SECOND + 70 * MILLISECOND * i);
    }

    assertNothingIsMisdatedUnseen();
    assertThat(holes(busy))
        .hasSize(3)
        .allMatch(hole -> hole.to() - hole.from() < micros + SECOND / 2);
    assertThat(holes(quiet)).isEmpty();
  }

  @Test
  void likewiseForOneChangeOfAnIdleAgent() {
    time.runFor(SECOND);
    suspend(5 * SECOND);
    change();

    assertNothingIsMisdatedUnseen();
    assertThat(holes(busy)).hasSize(1);
  }

  @Test
  void likewiseWhenTheChangesTakeManyBatches() {
    suspend(5 * SECOND);
    Tuple large = Tuple.of("change", Map.of(), Map.of("text", "x".repeat(30_000)));
    for (int i = 0; i < 600; i++) {
      madeAt.put(busy.insert(large, null), time.now());
      time.runFor(1);
    }

    assertNothingIsMisdatedUnseen();
  }

  @Test
  void countsAndPacketsGetAGapToo() {
    suspend(5 * SECOND);
    long stamp = agent.now();
    long trueTime = time.now();
    Flow flow = Batches.flowThrough(new RecordId(DEVICE, 1, 1));
    busy.sent(stamp, flow.pair(), 1);
    busy.ended(stamp, flow, new Train().add(stamp, 1500, 1));

    for (StreamKind kind : List.of(StreamKind.COUNTS, StreamKind.PACKETS)) {
      DiskImage.Log log = b.log(new StreamId(DEVICE, 1, kind));
      assertThat(
              time.runUntil(
                  () -> log.confirmed.mark().time() > stamp + 2 * SECOND, 5 * SECOND, 100))
          .isTrue();
      assertThat(holes(kind, records(b, busy)))
          .anyMatch(hole -> hole.from() <= stamp && trueTime < hole.to() + TOLERANCE);
      assertThat(holes(kind, records(b, quiet))).isEmpty();
    }
  }

  @Test
  void soDoCountsThatClosedBeforeAnyRecorderCouldBeReached() {
    List<Runnable> mends =
        cluster.machines.stream()
            .map(each -> cluster.network.cut(FakeNetwork.AGENTS, each.name))
            .toList();
    time.runFor(SECOND);
    suspend(15 * SECOND);
    long stamp = agent.now();
    busy.sent(stamp, new RackPair(1, 2), 1);
    time.runFor(3 * SECOND);

    mends.forEach(Runnable::run);
    time.runFor(15 * SECOND);

    assertThat(holes(StreamKind.COUNTS, saved(busy)))
        .anyMatch(hole -> hole.from() <= stamp && stamp + 15 * SECOND < hole.to());
  }

  @Test
  void aChangeAndItsMarkStillTakeOneBatch() {
    RecordId id = busy.insert(tuple(-1), null);

    assertThat(time.runUntil(() -> records(b, busy).size() == id.seq(), SECOND, 100)).isTrue();
    assertThat(b.log(STREAM).confirmed.mark().time())
        .isGreaterThanOrEqualTo(records(b, busy).getLast().time());
  }

  @Test
  void marksGoOnOverALinkSoSlowThatEveryFrameIsLate() {
    delayMicros = 150 * MILLISECOND;
    changeFor(5 * SECOND);

    assertThat(b.log(STREAM).confirmed.mark().time()).isGreaterThan(time.now() - SECOND);
    assertThat(holes(busy)).isEmpty();
  }

  @Test
  void likewiseWhileARecorderIsDown() {
    a.kill();
    changeFor(SECOND);
    suspend(5 * SECOND);
    changeFor(7 * SECOND);

    assertNothingIsMisdatedUnseen();
    assertThat(holes(busy)).singleElement().matches(hole -> hole.to() < time.now());
  }

  @Test
  void likewiseWhenARecorderOnTheSameMachineIsSuspendedToo() {
    for (Machine neighbour : cluster.machines) {
      neighbour.freeze();
      suspend(5 * SECOND);
      neighbour.resume();
      changeFor(10 * SECOND);
    }

    assertNothingIsMisdatedUnseen();
  }

  /** K12. The recorders slew to make up for the shorter ones, and step for the longer. */
  @ParameterizedTest
  @ValueSource(longs = {300 * MILLISECOND, 1200 * MILLISECOND, 5 * SECOND, 70 * SECOND})
  void likewiseWhenItsMachineSleepsWithEveryRecorderOnIt(long micros) {
    sleepWith(cluster.machines, micros);
    changeFor(micros == 1200 * MILLISECOND ? 25 * SECOND : 7 * SECOND);

    assertNothingIsMisdatedUnseen();
    assertThat(holes(busy)).singleElement().matches(hole -> hole.to() < time.now() - SECOND);
    assertThat(holes(quiet)).isEmpty();
  }

  @Test
  void likewiseWhenItSleepsAgainBeforeTheyHaveMadeUpForIt() {
    sleepWith(cluster.machines, 3 * SECOND);
    changeFor(SECOND);
    sleepWith(cluster.machines, 300 * MILLISECOND);
    changeFor(7 * SECOND);

    assertNothingIsMisdatedUnseen();
    assertThat(holes(busy)).singleElement().matches(hole -> hole.to() < time.now());
  }

  @Test
  void recordersThatWereAwakeEndTheGapAtOnceThoughTheMachineOverstatesItsSleep() {
    sleepWith(List.of(), 5 * SECOND);
    slept += SECOND;
    changeFor(SECOND);

    assertNothingIsMisdatedUnseen();
    assertThat(holes(busy)).singleElement().matches(hole -> hole.to() - hole.from() < 6 * SECOND);
  }

  @Test
  void aSleepThatTheRecordersNeverMakeUpForLeavesNoLastingGap() {
    slept += HOUR;
    changeFor(31 * SECOND);

    assertThat(holes(busy)).singleElement().matches(hole -> hole.to() < time.now());
  }

  /** K12. As in a paused virtual machine. To all of them, it is a step of the wall clocks. */
  @Test
  void likewiseWhenEveryRecorderIsAndNoClockCountsTheSleep() {
    cluster.machines.forEach(Machine::freeze);
    suspend(5 * SECOND);
    cluster.machines.forEach(Machine::resume);
    changeFor(10 * SECOND);

    assertNothingIsMisdatedUnseen();
    assertThat(holes(busy)).singleElement().matches(hole -> hole.to() < time.now() - SECOND);
    assertThat(holes(quiet)).isEmpty();
  }

  @Test
  void likewiseIfItReachesNoneUntilTheyHaveMadeUpForIt() {
    List<Runnable> mends =
        cluster.machines.stream()
            .map(each -> cluster.network.cut(FakeNetwork.AGENTS, each.name))
            .toList();
    cluster.machines.forEach(Machine::freeze);
    suspend(5 * SECOND);
    cluster.machines.forEach(Machine::resume);
    changeFor(7 * SECOND);
    mends.forEach(Runnable::run);
    changeFor(7 * SECOND);

    assertNothingIsMisdatedUnseen();
  }

  /** No clock has kept running, so this is to all of them as if nothing had stood still. */
  @Test
  @ExpectedToFail(value = "K12", withExceptions = AssertionError.class)
  void likewiseWhileTheirWallClocksHaveYetToBeSetRight() {
    cluster.machines.forEach(Machine::freeze);
    suspend(5 * SECOND);
    time.wallStep -= 5 * SECOND;
    cluster.machines.forEach(Machine::resume);
    changeFor(10 * SECOND);

    assertNothingIsMisdatedUnseen();
  }

  @Test
  void aStepOfAllWallClocksMakesOneGapThatEndsWhenClusterTimeHasFollowed() {
    time.wallStep += HOUR;
    changeFor(7 * SECOND);

    assertThat(holes(busy))
        .singleElement()
        .matches(hole -> hole.to() - hole.from() < HOUR + 7 * SECOND);
    assertThat(holes(quiet)).isEmpty();
  }

  @Test
  void noOtherFaultOfTheRecordersMakesAGap() {
    for (long step : List.of(3 * SECOND, -3 * SECOND, HOUR)) {
      a.wallError = step;
      changeFor(7 * SECOND);
    }
    a.wallError = 0;
    time.wallStep -= 3 * SECOND;
    changeFor(7 * SECOND);
    a.freeze();
    changeFor(3 * SECOND);
    a.resume();
    changeFor(3 * SECOND);
    cluster.machines.forEach(Machine::cutPower);
    time.wallStep += HOUR;
    changeFor(3 * SECOND);
    cluster.machines.forEach(Machine::start);
    changeFor(10 * SECOND);

    assertThat(holes(busy)).isEmpty();
  }

  private void assertNothingIsMisdatedUnseen() {
    List<Coverage.Hole> holes = holes(busy);
    List<StateRecord> early = saved(busy).stream().filter(this::isEarly).toList();
    assertThat(early)
        .isNotEmpty()
        .allSatisfy(
            record ->
                assertThat(holes)
                    .anyMatch(
                        hole ->
                            hole.from() <= record.time()
                                && madeAt.get(record.id()) < hole.to() + TOLERANCE));
  }

  /** What a question to this machine would take for complete, at any moment. */
  private void assertShowsNothingMisdated(Machine machine) {
    DiskImage.Log log = machine.isRunning() ? machine.log(STREAM) : null;
    if (log == null
        || log.confirmed.equals(checked.put(machine.name, log.confirmed))
        || stoodStill == 0) {
      return;
    }
    List<StateRecord> shown = records(machine, busy);
    List<Coverage.Hole> holes = holes(StreamKind.STATE, shown);
    assertThat(
            shown.stream()
                .filter(record -> isEarly(record) && record.time() <= log.confirmed.mark().time())
                .filter(
                    record ->
                        holes.stream()
                            .noneMatch(
                                hole -> hole.from() <= record.time() && record.time() < hole.to()))
                .map(StateRecord::id))
        .as("misdated changes that %s shows as complete", machine.name)
        .isEmpty();
  }

  private boolean isEarly(StateRecord record) {
    return madeAt.getOrDefault(record.id(), 0L) > record.time() + TOLERANCE;
  }

  private Transport.Connection connect(String node, StreamKind kind, Transport.Listener listener) {
    Transport.Connection direct = cluster.transport().connect(node, kind, listener);
    return new Transport.Connection() {
      @Override
      public void send(Frame frame) {
        time.after(delayMicros, () -> direct.send(frame));
      }

      @Override
      public void close() {}
    };
  }

  private void poll() {
    if (suspendedAt == 0) {
      agent.poll();
    }
  }

  private void suspend(long micros) {
    suspendedAt = time.now();
    time.runFor(micros);
    stoodStill += time.now() - suspendedAt;
    suspendedAt = 0;
  }

  private void sleepWith(List<Machine> recorders, long micros) {
    recorders.forEach(Machine::freeze);
    suspend(micros);
    slept += micros;
    recorders.forEach(Machine::resume);
  }

  private void change() {
    madeAt.put(busy.insert(tuple(madeAt.size()), null), time.now());
  }

  private void changeFor(long micros) {
    for (long end = time.now() + micros; time.now() < end; time.runFor(30 * MILLISECOND)) {
      change();
    }
  }

  private List<Coverage.Hole> holes(Device device) {
    return holes(StreamKind.STATE, saved(device));
  }

  private static List<Coverage.Hole> holes(StreamKind kind, List<StateRecord> records) {
    List<StateRecord> gaps =
        records.stream()
            .filter(record -> record.op() == Op.GAP || record.op() == Op.RESTATED)
            .toList();
    return Coverage.of(kind, List.of(new Coverage.Life(1, 1, 0, 0)), gaps, 0).holes();
  }

  private List<StateRecord> saved(Device device) {
    time.runFor(SECOND);
    assertThat(device.acknowledgedSeq()).isEqualTo(device.lastSeq());
    return records(b, device);
  }

  private static List<StateRecord> records(Machine machine, Device device) {
    DiskImage.Log log = machine.log(new StreamId(device.name(), 1, StreamKind.STATE));
    List<StateRecord> records = new ArrayList<>();
    for (var entry : log.entries.subList(0, (int) log.confirmed.length())) {
      RecordId id = new RecordId(device.name(), 1, records.size() + 1);
      records.add(RecordCodec.decode(id, entry.toByteArray()));
    }
    return records;
  }
}
