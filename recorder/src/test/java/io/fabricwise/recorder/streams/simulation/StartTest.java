package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.wire.peer.PeerMessage;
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
