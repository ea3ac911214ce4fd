package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.api.Copies;
import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.recorder.streams.peers.Readiness;
import io.fabricwise.wire.peer.PeerMessage;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Nodes that are slow after a start, as cold code is. */
class StartTest extends Story {
  @Test
  void aNodeThatIsNeededServesButIsNotReadyWhileItsPingsAreSlow() {
    save(a, entries(1, 1));
    cluster.machines.forEach(Machine::kill);
    delay(PeerMessage::hasPong, 300 * MILLISECOND);
    cluster.machines.forEach(Machine::start);
    time.runFor(5 * SECOND);

    assertThat(attempt(a, entries(2, 2))).isEmpty();
    assertThat(cluster.machines).noneMatch(machine -> machine.node().isReady());

    cluster.network.filter = (_, _, message) -> message;
    time.runFor(2 * SECOND);
    assertThat(cluster.machines).allMatch(machine -> machine.node().isReady());
  }

  @Test
  void aNodeThatHasYetToConnectToAPeerLeavesQuestionsToTheOthers() {
    save(a, entries(1, 1));
    a.kill();
    Runnable healB = cluster.network.cut(b.name, a.name);
    Runnable healC = cluster.network.cut(c.name, a.name);
    a.start();
    time.runFor(2 * SECOND);
    healB.run();
    time.after(500 * MILLISECOND, healC);

    assertThat(
            time.runUntil(() -> a.node().now() != 0 && !a.node().isStandingBy(), 5 * SECOND, 100))
        .isTrue();
    assertThat(a.node().nodes()).allMatch(Streams.NodeStatus::up);
  }

  @Test
  void aCheckThatWaitsForASlowPeerSucceedsWithoutPesteringIt() {
    save(a, entries(1, 1));
    b.kill();
    AtomicInteger surveys = new AtomicInteger();
    delay(
        message -> message.getSurvey().getDevicesCount() > 0 && surveys.incrementAndGet() > 0,
        3 * SECOND);

    assertThat(outcome(a.node().refresh(List.of(DEVICE), Set.of(StreamKind.STATE), 4 * SECOND)))
        .isEmpty();
    assertThat(surveys).hasValueLessThan(15);
  }

  @Test
  void noNodeMayStopWhileAnotherWarmsUp() {
    a.inProcess(node -> node.announceWarmingUp(true));
    time.runFor(SECOND);
    assertThat(whyNotStop(b))
        .hasValueSatisfying(why -> assertThat(why).contains(a.name + " is warming up"));
    assertThat(whyNotStop(a)).isEmpty();

    a.inProcess(node -> node.announceWarmingUp(false));
    time.runFor(SECOND);
    assertThat(whyNotStop(b)).isEmpty();
  }

  @Test
  void norWhileAnotherServesButHasMuchToCopy() {
    for (int i = 0; i <= Readiness.FAR_BEHIND; i++) {
      save(a, Batches.batch("tor-" + i, 1, entry(1)));
    }
    c.wipe();
    cluster.network.filter =
        (_, to, message) -> to.equals(c.name) && carriesEntries(message) ? null : message;
    c.start();
    time.runFor(30 * SECOND);

    assertThat(c.node().isReady()).as("it serves").isTrue();
    assertThat(whyNotStop(a)).contains(c.name + " is down or catching up");

    cluster.network.filter = (_, _, message) -> message;
    settle();
    assertThat(whyNotStop(a)).isEmpty();
  }

  private static Optional<String> whyNotStop(Machine machine) {
    return Copies.shortfall(machine.node(), _ -> true, name -> !name.equals(machine.name));
  }

  @Test
  void surveysThatOutlastTheirTimeoutStillCount() {
    save(a, entries(1, 1));
    cluster.machines.forEach(Machine::kill);
    delay(PeerMessage::hasHeads, 600 * MILLISECOND);
    cluster.machines.forEach(Machine::start);
    time.runFor(3 * SECOND);

    assertThat(attempt(a, entries(2, 2))).isEmpty();
  }

  @Test
  void twoEmptyDisksDoNotTakeThemselvesForANewCluster() {
    Runnable heal = cluster.isolate(c);
    save(a, entries(1, 1));
    a.kill();
    b.wipe();
    c.kill();
    heal.run();
    b.start();
    c.start();

    assertThat(isBusy(insist(b, Batches.batch(DEVICE, 1, Batches.record(T, "other"))))).isTrue();

    a.start();
    settle();
    assertThat(shown(c)).containsExactly(entry(1));
  }

  private void delay(Predicate<PeerMessage> which, long micros) {
    cluster.network.filter =
        (from, to, message) -> {
          if (!which.test(message)) {
            return message;
          }
          time.after(micros, () -> cluster.machine(to).inProcess(n -> n.receive(from, message)));
          return null;
        };
  }
}
