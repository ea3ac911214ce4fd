package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.streams.peers.Readiness;
import io.fabricwise.wire.peer.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A node that is back but behind costs its peers only the copying. */
class ReturningNodeTest extends Story {
  @Test
  void aCheckWaitsForWhatIsInFlightWithoutFetchingOrProposingIt() {
    b.syncTime = 9 * MILLISECOND;
    c.syncTime = 9 * MILLISECOND;
    save(a, entries(1, 1));
    settle();
    List<PeerMessage> repairs = new ArrayList<>();
    cluster.network.filter =
        (_, _, message) -> {
          if (message.hasFetch() || message.getPropose().getRanksCount() > 0) {
            repairs.add(message);
          }
          return message;
        };

    for (int seq = 2; seq < 20; seq++) {
      var _ = send(a, entries(seq, seq));
      time.runFor(2 * MILLISECOND);
      assertThat(isCertain(a)).isTrue();
      time.runFor(50 * MILLISECOND);
    }

    assertThat(repairs).isEmpty();
  }

  @Test
  void itsLagDoesNotSlowTheAgents() {
    returnFarBehind();
    cluster.network.filter =
        (from, to, message) ->
            (to.equals(c.name) && message.hasCopies())
                    || (from.equals(c.name) && message.hasVotes())
                ? null
                : message;
    save(a, entries(1, 1));
    time.runFor(400 * MILLISECOND);

    assertThat(outcome(send(a, entries(2, 2))).getReplicaLag()).isLessThan(50 * MILLISECOND);
  }

  @Test
  void itTakesNoAgentsBecauseAPeerHasSomethingToCopy() {
    returnFarBehind();
    cluster.network.filter =
        (_, to, message) -> {
          if (to.equals(c.name) && message.hasPing()) {
            return message.toBuilder()
                .setPing(message.getPing().toBuilder().setCaughtUp(false))
                .build();
          }
          return to.equals(c.name) && message.hasCopies() ? null : message;
        };
    time.runFor(SECOND);

    assertThat(isBusy(attempt(c, entries(1, 1)))).isTrue();
  }

  @Test
  void itLeavesChecksToItsPeers() {
    returnFarBehind();
    long askedAt = time.now();

    assertThat(outcome(c.node().refresh(List.of("leaf-0"), Set.of(StreamKind.STATE), SECOND)))
        .containsExactly("leaf-0");
    assertThat(time.now() - askedAt).isLessThan(MILLISECOND);
  }

  /** It gets no copies until the filter is replaced. */
  private void returnFarBehind() {
    c.kill();
    for (int i = 0; i <= Readiness.FAR_BEHIND; i++) {
      save(a, Batches.batch("leaf-" + i, 1, entry(1)));
    }
    time.runFor(5 * SECOND);
    cluster.network.filter =
        (_, to, message) -> to.equals(c.name) && message.hasCopies() ? null : message;
    c.start();
    time.runFor(3 * SECOND);
  }
}
