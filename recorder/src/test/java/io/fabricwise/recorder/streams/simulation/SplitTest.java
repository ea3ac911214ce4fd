package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MINUTE;
import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.streams.simulation.Batches.batch;
import static io.fabricwise.recorder.streams.simulation.Batches.record;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.StreamLog.Confirmed;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Nodes a and b acknowledge changes. Then a forgets them, and acknowledges others with c under the
 * same ids. Now b returns.
 */
class SplitTest extends Story {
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

    cluster.changes.add().start();
    cluster.changes.start();
    cluster.changes.drain(b);
    assertThat(time.runUntil(cluster.changes::isAtRest, 10 * MINUTE, SECOND)).isTrue();
    time.runFor(MINUTE);

    assertThat(cluster.map.shardOf(DEVICE).involves(b.name)).isFalse();
    assertThat(shown(b)).containsExactly(entry(1), entry(2));
    assertThat(cluster.machines).allMatch(this::knows);
  }

  @ParameterizedTest
  @CsvSource({"2, 5", "5, 2"})
  void alsoWhenItRestartsAndTheOthersAreLonger(int endOnB, int endOnTheOthers) {
    split(endOnB, endOnTheOthers, true);
    cluster.changes.add().start();
    cluster.changes.start();
    cluster.changes.drain(b);
    assertThat(time.runUntil(cluster.changes::isAtRest, 10 * MINUTE, SECOND)).isTrue();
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

  private boolean knows(Machine machine) {
    return machine.node().splitDevices().contains(DEVICE);
  }

  private void split(int endOnB, int endOnTheOthers, boolean boots) {
    diverge(endOnB, endOnTheOthers, boots, endOnB);
    assertThat(cluster.machines).allMatch(this::knows);
  }

  private void diverge(int endOnB, int endOnTheOthers, boolean boots, int confirmedOnB) {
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

    b.start();
    time.runFor(5 * SECOND);
  }

  private static List<ByteString> rivals(int last) {
    return LongStream.rangeClosed(2, last)
        .mapToObj(seq -> record(T + seq * SECOND, "rival"))
        .toList();
  }
}
