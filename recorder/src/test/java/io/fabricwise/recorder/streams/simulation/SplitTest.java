package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MINUTE;
import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.streams.simulation.Batches.batch;
import static io.fabricwise.recorder.streams.simulation.Batches.record;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.StreamLog.Confirmed;
import io.fabricwise.recorder.streams.replica.WireForms;
import io.fabricwise.wire.Kind;
import io.fabricwise.wire.peer.PeerMessage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes a and b acknowledge changes. Then a forgets them, and acknowledges others with c under the
 * same ids. Now b returns.
 */
class SplitTest extends Story {
  private static final int SEVERAL_FETCHES = 100;

  @ParameterizedTest
  @CsvSource({
    "2, 2, true",
    "2, 2, false",
    "2, 5, true",
    "2, 5, false",
    "5, 2, true",
    "5, 2, false"
  })
  void bothVersionsStayAndEveryNodeKnows(int endOnB, int endOnTheOthers, boolean boots) {
    split(endOnB, endOnTheOthers, boots);
    time.runFor(MINUTE);

    assertThat(shown(b)).isEqualTo(entries(1, endOnB).getEntriesList());
    for (Machine machine : List.of(a, c)) {
      assertThat(shown(machine).subList(1, shown(machine).size()))
          .isEqualTo(rivals(endOnTheOthers));
    }
    assertThat(cluster.machines).noneMatch(this::isCertain);
    assertThat(cluster.machines)
        .allMatch(machine -> machine.node().gauges().disputed().equals(Set.of(DEVICE)));
    assertThat(cluster.machines)
        .anyMatch(
            machine -> c.node().waitsOf(machine.name).getOrDefault("split", "").contains(DEVICE));
    assertThat(cluster.allCaughtUp()).isTrue();
    save(b, batch("tor-2", 1, entry(1)));
    assertThat(outcome(cluster.isCertain(b, "tor-2"))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "2, 5", "5, 2"})
  void noRestartEndsIt(int endOnB, int endOnTheOthers) {
    split(endOnB, endOnTheOthers, true);

    for (Machine restarted : List.of(b, a, c)) {
      Confirmed confirmed = restarted.log(STREAM).confirmed;
      restarted.kill();
      // As in diverge. A node that had lost it would give its version up, and end the split.
      restarted.disk.logs.get(STREAM).confirmed = confirmed;
      time.runFor(5 * SECOND);
      restarted.start();
      List<Machine> others = cluster.machines.stream().filter(each -> each != restarted).toList();
      assertThat(time.runUntil(() -> !others.stream().allMatch(this::knows), 10 * SECOND, 1_000))
          .as("a moment at which it is forgotten")
          .isFalse();
      assertThat(knows(restarted)).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "2, 5", "5, 2"})
  void norDoRestartsOfAllWhoKnowWhileOneVersionIsAway(int endOnB, int endOnTheOthers) {
    split(endOnB, endOnTheOthers, true);
    for (Machine machine : cluster.machines) {
      Confirmed confirmed = machine.log(STREAM).confirmed;
      machine.kill();
      machine.disk.logs.get(STREAM).confirmed = confirmed;
    }
    List<Machine> two = List.of(a, c);
    two.forEach(Machine::start);

    assertThat(time.runUntil(() -> !two.stream().allMatch(this::knows), 10 * SECOND, 1_000))
        .as("a moment at which it is forgotten")
        .isFalse();
    b.start();
    assertThat(time.runUntil(() -> !two.stream().allMatch(this::knows), 10 * SECOND, 1_000))
        .as("or one before the copies are compared")
        .isFalse();
  }

  @Test
  void aNodeThatIsDrainedWhileItIsAwayFindsItWithTheLongerVersionToo() {
    divergeWhileBIsAway(5, 2, true, 5);
    drainWhileAway(b);

    b.start();

    assertThat(time.runUntil(() -> cluster.machines.stream().allMatch(this::knows), MINUTE, SECOND))
        .isTrue();
  }

  @Test
  void theDeviceGoesOnRecording() {
    split(2, 2, true);

    for (int seq = 3; seq < 30; seq++) {
      save(cluster.machines.get(seq % 3), entries(seq, seq).setClaimed(true));
    }
    time.runFor(10 * SECOND);

    assertThat(shown(a)).hasSize(29).contains(rivals(2).getFirst());
    assertThat(shown(b)).startsWith(entry(1), entry(2));
    assertThat(cluster.machines).allMatch(this::knows);
  }

  @ParameterizedTest
  @CsvSource({
    "2, 2, true",
    "2, 2, false",
    "2, 5, true",
    "2, 5, false",
    "5, 2, true",
    "5, 2, false"
  })
  void emptyingTheNodesWithOneVersionEndsIt(int endOnB, int endOnTheOthers, boolean keepB) {
    split(endOnB, endOnTheOthers, true);
    List<ByteString> chosen = List.copyOf(shown(keepB ? b : a));
    cluster.checkers.forgetWhatWasTold();

    List<Machine> emptied = keepB ? List.of(a, c) : List.of(b);
    emptied.forEach(Machine::wipe);
    emptied.forEach(Machine::start);
    settle();
    time.runFor(SECOND);

    assertThat(cluster.machines).noneMatch(this::knows).allMatch(this::isCertain);
    assertThat(cluster.machines).allMatch(machine -> shown(machine).equals(chosen));
  }

  @Test
  void aNodeThatIsDrainedKeepsItsVersion() {
    split(2, 5, true);

    drain(b);
    time.runFor(MINUTE);

    assertThat(cluster.map.shardOf(DEVICE).involves(b.name)).isFalse();
    assertThat(shown(b)).containsExactly(entry(1), entry(2));
    assertThat(cluster.machines).allMatch(this::knows);
  }

  @ParameterizedTest
  @CsvSource({"2, 5", "5, 2"})
  void alsoWhenItRestartsAndTheOthersAreLonger(int endOnB, int endOnTheOthers) {
    split(endOnB, endOnTheOthers, true);
    drain(b);
    save(c, entries(endOnTheOthers + 1, 9).setClaimed(true));

    for (Machine restarted : List.of(b, a, c, b)) {
      restarted.kill();
      restarted.start();
      time.runFor(MINUTE);
    }

    assertThat(cluster.map.shardOf(DEVICE).involves(b.name)).isFalse();
    assertThat(b.disk.logs).containsKey(STREAM);
    assertThat(shown(b)).isEqualTo(entries(1, endOnB).getEntriesList());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, SEVERAL_FETCHES})
  void aNodeThatIsDrainedWhileItIsAwayFindsTheSplitAndKeepsItsVersion(int endOnTheOthers) {
    divergeWhileBIsAway(2, 2, false, 2);
    goOnTo(endOnTheOthers);
    drainWhileAway(b);

    b.start();
    time.runFor(MINUTE);

    assertThat(b.disk.logs).containsKey(STREAM);
    assertThat(shown(b)).containsExactly(entry(1), entry(2));
    assertThat(cluster.machines).allMatch(this::knows);
    assertThat(c.node().waitsOf(b.name).get("split")).contains(DEVICE, a.name);
  }

  @Test
  void aNodeThatIsDrainedWhileItIsAwayDeletesAVersionThatTheOthersContinue() {
    save(a, entries(1, 2));
    time.runFor(SECOND);
    b.kill();
    b.disk.logs.get(STREAM).confirmed = new Confirmed(2, Mark.NONE);
    goOnTo(SEVERAL_FETCHES);
    drainWhileAway(b);

    b.start();

    assertThat(time.runUntil(() -> !b.disk.logs.containsKey(STREAM), MINUTE, SECOND)).isTrue();
    assertThat(cluster.machines).noneMatch(this::knows);
  }

  @Test
  void noRestartEndsWhatADrainedNodeHasToReportButEmptyingItDoes() {
    split(2, 5, true);
    // The new node takes whichever version reaches it first, and would have b's to report too.
    cluster.network.filter =
        (from, _, message) ->
            from.equals(b.name)
                    && message.hasCopies()
                    && shown(cluster.machines.getLast()).isEmpty()
                ? null
                : message;
    drain(b);
    assertThat(shown(cluster.machines.getLast())).isEqualTo(shown(c));

    for (Machine restarted : List.of(b, a, c, b)) {
      restarted.kill();
      restarted.start();
      List<Machine> others = cluster.machines.stream().filter(each -> each != restarted).toList();
      assertThat(time.runUntil(() -> !others.stream().allMatch(this::knows), 10 * SECOND, 1_000))
          .as("a moment at which it is forgotten")
          .isFalse();
      assertThat(knows(restarted)).isTrue();
    }

    b.wipe();
    b.start();
    time.runFor(MINUTE);
    assertThat(cluster.machines).noneMatch(this::knows);
  }

  @Test
  void aDrainedNodeWithTheChosenVersionDeletesIt() {
    split(2, 5, true);
    drain(a);
    cluster.checkers.forgetWhatWasTold();
    Machine added = cluster.machines.getLast();
    List.of(b, added).forEach(Machine::wipe);
    List.of(b, added).forEach(Machine::start);
    settle();
    save(c, entries(6, 9).setClaimed(true));
    a.kill();
    a.start();
    time.runFor(2 * MINUTE);

    assertThat(a.disk.logs).doesNotContainKey(STREAM);
    assertThat(cluster.machines).noneMatch(this::knows);
  }

  @ParameterizedTest
  @CsvSource({"KIND_COUNTS, 1", "KIND_COUNTS, 3", "KIND_PACKETS, 1", "KIND_PACKETS, 3"})
  void countsAndPacketsAreComparedToo(Kind kind, int blocksOnTheOthers) {
    divergeInBlocks(kind, blocksOnTheOthers);

    b.start();
    time.runFor(10 * SECOND);

    assertThat(cluster.machines).allMatch(this::knows);
  }

  @ParameterizedTest
  @CsvSource({"KIND_COUNTS", "KIND_PACKETS"})
  void alsoByANodeThatIsDrainedWhileItIsAway(Kind kind) {
    divergeInBlocks(kind, 3);
    drainWhileAway(b);

    b.start();
    time.runFor(MINUTE);

    assertThat(b.disk.logs).containsKey(new StreamId(DEVICE, 1, WireForms.kind(kind)));
    assertThat(cluster.machines).allMatch(this::knows);
  }

  @Test
  void aDrainedNodeKeepsChangesThatASweepHasMadeImpossibleToCompare() {
    divergeWhileBIsAway(2, 2, false, 2);
    goOnTo(5);
    drainWhileAway(b);
    // The fake store does not sweep changes.
    Tuple run = Tuple.of("expired", Map.of(), Map.of("last_seq", 3L, "hash", 1L, "floor", T));
    var third =
        new StateRecord(new RecordId(DEVICE, 1, 3), T, Op.EXPIRED, run, "", List.of(), null);
    ByteString stub = ByteString.copyFrom(RecordCodec.encode(third));
    cluster.network.filter =
        (_, to, message) -> {
          if (!to.equals(b.name) || !message.hasCopies()) {
            return message;
          }
          PeerMessage.Builder swept = message.toBuilder();
          swept.getCopiesBuilder().getCopiesBuilderList().stream()
              .filter(copy -> copy.getEntriesCount() > 0)
              .forEach(copy -> copy.setEntries(0, stub));
          return swept.build();
        };

    b.start();
    time.runFor(MINUTE);

    assertThat(b.disk.logs).containsKey(STREAM);
    assertThat(shown(b)).containsExactly(entry(1), entry(2));
    assertThat(cluster.machines).as("it may be no split").noneMatch(this::knows);
  }

  private void divergeInBlocks(Kind kind, int blocksOnTheOthers) {
    LongFunction<ByteString> block =
        second ->
            kind == Kind.KIND_COUNTS
                ? Batches.countsBlock(T + second * SECOND)
                : Batches.packetBlock(T + second * SECOND, 10);
    save(a, entries(1, 1));
    time.runFor(SECOND);
    c.kill();
    DiskImage snapshot = a.disk.copy();
    save(a, batch(DEVICE, 1, block.apply(10)).setKind(kind).setBegan(T + SECOND));
    time.runFor(SECOND);
    b.kill();
    b.disk.logs.get(new StreamId(DEVICE, 1, WireForms.kind(kind))).confirmed =
        new Confirmed(1, Mark.NONE);
    cluster.checkers.expectsASplit = true;
    a.restoreWithItsAnchor(snapshot);
    cluster.checkers.forgetWhatWasTold();
    List.of(a, c).forEach(Machine::start);
    time.runFor(5 * SECOND);
    for (int seq = 1; seq <= blocksOnTheOthers; seq++) {
      save(c, batch(DEVICE, seq, block.apply(20L + seq)).setKind(kind).setBegan(T + SECOND));
    }
    time.runFor(SECOND);
    cluster.checkers.forgetWhatWasTold();
  }

  @Test
  void aSplitThatIsOverIsForgottenAfterARestartToo() {
    split(2, 5, true);
    assertThat(cluster.machines).allMatch(machine -> machine.disk.splitDevices.contains(DEVICE));
    cluster.checkers.forgetWhatWasTold();
    a.kill();
    b.wipe();
    List.of(a, b).forEach(Machine::start);
    settle();
    time.runFor(5 * SECOND);

    assertThat(cluster.machines).allMatch(machine -> machine.disk.splitDevices.isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "2, 5", "5, 2"})
  void aVersionWhoseConfirmationWasNotSavedIsKeptAside(int endOnB, int endOnTheOthers) {
    diverge(endOnB, endOnTheOthers, true, 1);
    time.runFor(MINUTE);

    assertThat(shown(b)).isEqualTo(shown(c)).containsAll(rivals(endOnTheOthers));
    assertThat(b.disk.givenUp).containsAll(entries(2, endOnB).getEntriesList());
  }

  private void drain(Machine machine) {
    cluster.changes.add().start();
    cluster.changes.start();
    cluster.changes.drain(machine);
    assertThat(time.runUntil(cluster.changes::isAtRest, 10 * MINUTE, SECOND)).isTrue();
  }

  private void drainWhileAway(Machine machine) {
    cluster.changes.add().start();
    cluster.changes.start();
    cluster.changes.drain(machine);
    assertThat(
            time.runUntil(
                () -> !cluster.map.shardOf(DEVICE).involves(machine.name), 10 * MINUTE, SECOND))
        .isTrue();
  }

  private void goOnTo(int last) {
    for (int seq = 3; seq <= last; seq++) {
      save(c, batch(DEVICE, seq, record(T + seq * SECOND, "x".repeat(10_000))));
    }
  }

  private boolean knows(Machine machine) {
    return machine.node().splitDevices().contains(DEVICE);
  }

  private void split(int endOnB, int endOnTheOthers, boolean boots) {
    diverge(endOnB, endOnTheOthers, boots, endOnB);
    assertThat(cluster.machines).allMatch(this::knows);
  }

  private void diverge(int endOnB, int endOnTheOthers, boolean boots, int confirmedOnB) {
    divergeWhileBIsAway(endOnB, endOnTheOthers, boots, confirmedOnB);
    b.start();
    time.runFor(5 * SECOND);
  }

  private void divergeWhileBIsAway(
      int endOnB, int endOnTheOthers, boolean boots, int confirmedOnB) {
    save(a, entries(1, 1));
    time.runFor(SECOND);
    c.kill();
    DiskImage snapshot = a.disk.copy();
    save(a, entries(2, endOnB));
    time.runFor(SECOND);
    b.kill();
    // The fake store loses half of all confirmations for good, so the story says which it saved.
    b.disk.logs.get(STREAM).confirmed = new Confirmed(confirmedOnB, Mark.NONE);
    cluster.checkers.expectsASplit = true;
    if (boots) {
      a.restore(snapshot);
    } else {
      a.restoreWithItsAnchor(snapshot);
    }
    cluster.checkers.forgetWhatWasTold();
    List.of(a, c).forEach(Machine::start);
    time.runFor(5 * SECOND);
    save(c, batch(DEVICE, 2).addAllEntries(rivals(endOnTheOthers)).setClaimed(boots));
    time.runFor(SECOND);
    cluster.checkers.forgetWhatWasTold();
  }

  private static List<ByteString> rivals(int last) {
    return LongStream.rangeClosed(2, last)
        .mapToObj(seq -> record(T + seq * SECOND, "rival"))
        .toList();
  }
}
