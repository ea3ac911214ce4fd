package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.recorder.streams.Streams;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A node that is catching up after a pause would be slow to acknowledge. */
class ResumeTest extends Story {
  @Test
  void aStreamThatIsWrittenFasterThanItIsFetchedRejoins() {
    AtomicBoolean hasMissedOne = new AtomicBoolean();
    cluster.network.filter =
        (from, to, message) -> {
          if (message.hasCopies()) {
            time.after(50 * MILLISECOND, () -> b.inProcess(node -> node.receive(from, message)));
          }
          boolean missed = to.equals(b.name) && message.hasPropose();
          return message.hasCopies() || (missed && !hasMissedOne.getAndSet(true)) ? null : message;
        };

    for (int seq = 1; seq <= 200; seq++) {
      save(c, entries(seq, seq).setClaimed(true));
    }

    assertThat(b.log(STREAM).entries).hasSizeGreaterThan(198);
  }

  @Test
  void itSendsAgentsElsewhereUntilItHasKeptUp() {
    pause(c);

    assertThat(attempt(c, entries(1, 1)).orElseThrow().getMessage()).contains("catching up");
    assertThat(attempt(a, entries(1, 1))).isEmpty();
    time.runFor(2 * SECOND);
    assertThat(attempt(c, entries(2, 2))).isEmpty();
  }

  @Test
  void itServesThemIfAnotherNodeIsDown() {
    pause(c);
    b.kill();
    time.runFor(600 * MILLISECOND);

    assertThat(attempt(c, entries(1, 1))).isEmpty();
  }

  @Test
  void itTurnsQuestionsAwayAndSaysThatItHasNotCaughtUp() {
    pause(c);
    time.runFor(300 * MILLISECOND);
    assertThat(c.node().isStandingBy()).isTrue();
    assertThat(a.node().nodes()).contains(new Streams.NodeStatus(c.name, true, false));

    time.runFor(2 * SECOND);
    assertThat(c.node().isStandingBy()).isFalse();
    assertThat(a.node().nodes()).allMatch(Streams.NodeStatus::caughtUp);
  }

  @Test
  void noneTurnsQuestionsAwayIfAllWerePaused() {
    cluster.machines.forEach(Machine::pause);
    time.runFor(3 * SECOND);
    cluster.machines.forEach(Machine::resume);

    for (int step = 0; step < 200; step++) {
      time.runFor(10 * MILLISECOND);
      assertThat(cluster.machines).noneMatch(machine -> machine.node().isStandingBy());
    }
  }

  private void pause(Machine machine) {
    machine.pause();
    time.runFor(3 * SECOND);
    machine.resume();
    time.runFor(50 * MILLISECOND);
  }
}
