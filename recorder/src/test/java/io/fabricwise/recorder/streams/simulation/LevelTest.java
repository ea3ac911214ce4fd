package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** W3701. No node takes all for level while one lacks a change that was acknowledged 3 s ago. */
class LevelTest extends Story {
  @BeforeEach
  void beLevel() {
    save(a, entries(1, 1));
    settle();
    time.runFor(5 * SECOND);
    assertThat(cluster.machines).allMatch(machine -> machine.node().isEveryNodeLevel());
  }

  @Test
  void aNodeThatIsCutOff() {
    missAChangeUntil(cluster.isolate(c));
  }

  @Test
  void aNodeThatDoesNotHearTheCoordinator() {
    missAChangeUntil(cluster.network.cut(a.name, c.name));
  }

  @Test
  void aNodeThatIsPaused() {
    c.pause();
    missAChangeUntil(c::resume);
  }

  @Test
  void aNodeThatHearsOnlyPings() {
    cluster.network.filter =
        (_, to, message) ->
            to.equals(c.name) && !message.hasPing() && !message.hasPong() ? null : message;
    missAChangeUntil(() -> cluster.network.filter = (_, _, message) -> message);
  }

  @Test
  void aNodeThatMissesOneProposalAndVotesOnTheNext() {
    cluster.network.filter =
        (_, to, message) ->
            to.equals(c.name) && !message.hasPing() && !message.hasPong() ? null : message;
    save(a, entries(2, 2));
    cluster.network.filter =
        (_, to, message) -> to.equals(c.name) && message.hasCopies() ? null : message;
    save(a, entries(1, 1).setDevice("another"));
    time.runFor(SECOND / 2);

    watchFor(10 * SECOND);
  }

  private void missAChangeUntil(Runnable repair) {
    save(a, entries(2, 2));
    time.runFor(3 * SECOND);
    watchFor(5 * SECOND);
    repair.run();
    watchFor(5 * SECOND);
    save(a, entries(3, 3));
    time.runFor(25 * SECOND);

    assertThat(cluster.machines).allMatch(machine -> machine.node().isEveryNodeLevel());
  }

  private void watchFor(long micros) {
    for (long passed = 0; passed < micros; passed += 10 * MILLISECOND) {
      if (shown(c).size() < 2) {
        assertThat(cluster.machines).noneMatch(machine -> machine.node().isEveryNodeLevel());
      }
      time.runFor(10 * MILLISECOND);
    }
  }
}
