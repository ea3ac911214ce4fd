package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.streams.simulation.Batches.batch;
import static io.fabricwise.recorder.streams.simulation.Batches.record;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.agent.Device;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.Refusal;
import io.fabricwise.wire.peer.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two replicas hold a rival's version each, and the third cannot be waited for. */
class RivalsWithoutOneNodeTest extends Story {
  private static final ByteString RIVAL = record(T + SECOND, "rival");

  static Stream<Arguments> faults() {
    return Stream.of("killed", "paused", "deaf", "mute", "slow", "full")
        .flatMap(fault -> Stream.of(0, 1, 2).map(victim -> Arguments.of(fault, victim)));
  }

  @ParameterizedTest
  @MethodSource("faults")
  void rivalsRaceForEveryIdAndEachIsDecidedWithinASecond(String fault, int victim) {
    List<Machine> others = new ArrayList<>(List.of(a, b, c));
    impair(others.remove(victim), fault);

    for (int seq = 1; seq <= 20; seq++) {
      long startedAt = time.now();
      Batch.Builder left = entries(seq, seq).setBegan(T);
      Batch.Builder right = batch(DEVICE, seq, record(T + seq * SECOND, "rival")).setBegan(T);
      var _ = send(others.get(0), left);
      var _ = send(others.get(1), right);

      List<Optional<Refusal>> outcomes =
          List.of(insist(others.get(0), left), insist(others.get(1), right));

      assertThat(outcomes.stream().flatMap(Optional::stream).map(Refusal::getWhy))
          .containsExactly(Refusal.Why.WHY_INVALID);
      assertThat(time.now() - startedAt).isLessThan(SECOND);
    }
  }

  @Test
  void aSuccessorTakesOverFromAZombieThoughTheyHaveSplitTheReplicas() {
    save(a, batch(DEVICE, 1).setBegan(T));
    c.kill();
    time.runFor(SECOND);
    Batch.Builder zombie = entries(1, 1).setCompleteThrough(T + 9 * SECOND).setClaimed(true);
    apart(
        () -> {
          attempt(a, zombie);
          attempt(b, batch(DEVICE, 1).setIncarnation(2).setBegan(T + 5 * SECOND));
        });

    save(a, zombie);
    Device heir = open(agent());

    assertThat(heir.incarnation()).isGreaterThan(1);
  }

  @Test
  @ExpectedToFail(value = "C13", withExceptions = AssertionError.class)
  void soDoesOneOfTwoClones() {
    assertThat(isBusy(insist(a, raceTwoClonesWithoutC()))).isFalse();
  }

  @Test
  void statusNamesTheDeviceOfTwoClonesAndTheNodeThatDecides() {
    raceTwoClonesWithoutC();
    time.runFor(10 * SECOND);
    assertThat(a.node().waitsOf(b.name).get("clones")).contains(DEVICE, "start " + c.name);

    c.start();
    settle();
    time.runFor(5 * SECOND);
    assertThat(a.node().waitsOf(b.name)).isEmpty();
  }

  @Test
  void orHasTheOperatorChooseOnceThatNodesDiskIsLost() {
    Batch.Builder original = raceTwoClonesWithoutC();
    c.wipe();
    c.start();
    time.runFor(10 * SECOND);
    assertThat(a.node().waitsOf(c.name).get("clones")).contains(DEVICE, "choose a version");

    List.of(b, c).forEach(Machine::wipe);
    List.of(b, c).forEach(Machine::start);
    settle();
    save(a, original);
    time.runFor(5 * SECOND);
    assertThat(cluster.map.names()).allMatch(name -> a.node().waitsOf(name).isEmpty());
  }

  /** Why they wait: a and b hold the same in both, and in the race in which c had no part. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eitherCloneMayHaveBeenAcknowledgedByTheNodeThatIsAway(int winner) {
    save(a, batch(DEVICE, 1).setBegan(T));
    settle();
    List<Machine> holders = List.of(a, b);
    List<ByteString> versions = List.of(entry(1), RIVAL);
    String partner = holders.get(winner).name;
    cluster.network.filter =
        (from, to, message) ->
            message.hasConfirm()
                    || (carriesEntries(message) && !(from.equals(c.name) && to.equals(partner)))
                ? null
                : message;
    save(c, batch(DEVICE, 1, versions.get(winner)).setClaimed(true));
    c.kill();
    Batch.Builder loser = batch(DEVICE, 1, versions.get(1 - winner)).setClaimed(true);
    apart(() -> attempt(holders.get(1 - winner), loser));

    assertThat(isBusy(insist(a, loser))).isTrue();
    assertThat(holders).map(each -> each.log(STREAM).entries.getFirst()).isEqualTo(versions);
    c.start();
    settle();
    assertThat(shown(a)).containsExactly(versions.get(winner));
  }

  private Batch.Builder raceTwoClonesWithoutC() {
    save(a, batch(DEVICE, 1).setBegan(T));
    c.kill();
    time.runFor(SECOND);
    Batch.Builder original = entries(1, 1).setClaimed(true);
    apart(
        () -> {
          attempt(a, original);
          attempt(b, batch(DEVICE, 1, RIVAL).setClaimed(true));
        });
    return original;
  }

  @Test
  @ExpectedToFail(value = "K28", withExceptions = AssertionError.class)
  void evenIfTheThirdNodeReturnsWithAnEmptyDisk() {
    Batch.Builder original = raceTwoClonesWithoutC();
    c.wipe();
    c.start();
    time.runFor(10 * SECOND);

    assertThat(isBusy(insist(a, original))).isFalse();
  }

  /** B voted for a version that only C has locked, and gives it up while C is away. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void aLockThatWasLeftBehindLosesThoughADiskIsLost(int lost, boolean claimed) {
    save(a, batch(DEVICE, 1).setBegan(T));
    settle();
    time.runFor(SECOND);
    cluster.network.filter =
        (from, to, message) -> {
          boolean firstRoundOfCAndB = from.equals(c.name) && to.equals(b.name) && !isLock(message);
          return carriesEntries(message) && !firstRoundOfCAndB ? null : message;
        };
    attempt(c, batch(DEVICE, 1, RIVAL));
    c.kill();
    assertThat(hasSyncedALock(c)).isTrue();
    Batch.Builder winner = entries(1, 1).setClaimed(claimed);
    apart(() -> attempt(a, winner));
    // From then on it may have been acknowledged, though no disk knows it as confirmed.
    assertThat(time.runUntil(() -> hasSyncedALock(a) && hasSyncedALock(b), 5 * SECOND, 10))
        .isTrue();
    List.of(a, b).forEach(Machine::cutPower);

    List.of(a, b).get(lost).wipe();
    cluster.machines.forEach(Machine::start);
    settle();

    assertThat(shown(c)).containsExactly(entry(1));
  }

  @Test
  void aDeviceIsBackToOneRoundOnceTheThirdNodeHasBeenSeen() {
    c.kill();
    time.runFor(SECOND);
    apart(
        () -> {
          attempt(a, entries(1, 1));
          attempt(b, batch(DEVICE, 1, RIVAL));
        });
    save(a, entries(1, 1));
    time.runFor(10 * SECOND);
    assertThat(takesTwoRounds(entries(2, 2).setClaimed(true))).isTrue();

    c.start();
    time.runFor(10 * SECOND);
    a.kill();

    assertThat(takesTwoRounds(entries(3, 3).setClaimed(true))).isFalse();
  }

  @Test
  void aDisputeSpoilsNoOtherDevicesRound() {
    c.kill();
    time.runFor(SECOND);
    List.of(a, b).forEach(machine -> machine.syncTime = 200 * MILLISECOND);
    List<CompletableFuture<FrameReply>> bystanders = new ArrayList<>();
    var _ = send(a, entries(1, 1));
    var _ = send(b, batch(DEVICE, 1, RIVAL));
    for (int i = 0; i < 40; i++) {
      bystanders.add(send(a, batch("bystander-" + i, 1, entry(1))));
      time.runFor(50 * MILLISECOND);
    }

    assertThat(bystanders).allMatch(reply -> outcome(reply).getRefusalsCount() == 0);
    save(a, entries(1, 1));
  }

  private boolean takesTwoRounds(Batch.Builder batch) {
    List<PeerMessage> sent = new ArrayList<>();
    cluster.network.filter =
        (_, _, message) -> {
          sent.add(message);
          return message;
        };
    save(b, batch);
    return sent.stream().anyMatch(RivalsWithoutOneNodeTest::isLock);
  }

  private static boolean hasSyncedALock(Machine machine) {
    DiskImage.Log log = machine.disk.logs.get(STREAM);
    return log.confirmed.length() == 0 && log.ranks().getLocked().getLength() == 1;
  }

  private void apart(Runnable writes) {
    cluster.network.filter = (_, _, message) -> carriesEntries(message) ? null : message;
    writes.run();
    cluster.network.filter = (_, _, message) -> message;
  }

  private static boolean isLock(PeerMessage message) {
    return message.getPropose().getAgreedCount() > 0;
  }

  private void impair(Machine victim, String fault) {
    switch (fault) {
      case "killed" -> victim.kill();
      case "paused" -> victim.pause();
      case "deaf" -> cluster.machines.forEach(peer -> cluster.network.cut(peer.name, victim.name));
      case "mute" -> cluster.machines.forEach(peer -> cluster.network.cut(victim.name, peer.name));
      case "slow" -> victim.syncTime = 20 * SECOND;
      default -> victim.diskFull = true;
    }
    time.runFor(10 * MILLISECOND);
  }
}
