package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.streams.catchup.Rejoining;
import io.fabricwise.recorder.streams.replica.FlatBatches;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.StateLag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has missed many streams joins its shards as it copies them. */
class RejoiningTest extends Story {
  private final List<String> devices =
      IntStream.range(0, 2 * Rejoining.FETCHED_AHEAD)
          .mapToObj(i -> "leaf-" + i)
          .sorted(Comparator.comparingInt(cluster.map::numberOf))
          .toList();
  private final String first = devices.getFirst();
  private final String last = devices.getLast();
  private final List<String> proposedToIt = new ArrayList<>();
  private boolean copying;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsSentProposalsOnlyForTheShardsThatItIsCopying(boolean paused) {
    returnFarBehind(paused, devices);

    save(a, second(first));
    save(a, second(last));

    assertThat(proposedToIt).containsExactly(first);
    copying = true;
    settle();
    assertThat(confirmedOnIt(last)).isEqualTo(2);
  }

  /** C4300. Under overload every node is soon taken for down, and none gets level again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itCanStillTellOfItsDevicesUnlessItHasRestarted(boolean paused) {
    returnFarBehind(paused, devices);

    assertThat(c.node().stateLag()).isEqualTo(paused ? StateLag.LAG_MUCH : StateLag.LAG_RETURNING);
  }

  @Test
  void soIsOneThatHasLaggedAndMissedTheWritesOfManyStreams() {
    cluster.network.filter =
        (_, to, message) -> to.equals(c.name) && carriesEntries(message) ? null : message;
    for (int seq = 1; seq <= 8; seq++) {
      int next = seq;
      List<Batch> batches =
          devices.stream()
              .map(
                  each ->
                      Batches.batch(each, next, entry(next)).setBegan(T).setClaimed(true).build())
              .toList();
      assertThat(outcome(a.node().append(Batches.frame(batches))).getRefusalsList()).isEmpty();
      time.runFor(400 * MILLISECOND);
    }
    watchProposals();
    time.runFor(4 * SECOND);
    proposedToIt.clear();

    save(a, Batches.batch(first, 9, entry(9)).setClaimed(true));
    save(a, Batches.batch(last, 9, entry(9)).setClaimed(true));

    assertThat(proposedToIt).containsExactly(first);
    copying = true;
    settle();
    assertThat(confirmedOnIt(last)).isEqualTo(9);
  }

  /** C5401. Left out, it would have holes too, and their streams would wait for the copying. */
  @Test
  void meanwhileAReplicaThatLagsIsWaitedFor() {
    returnFarBehind(false, devices);
    cluster.network.filter =
        (from, to, message) ->
            (from.equals(b.name) && message.hasVotes())
                    || (to.equals(c.name) && message.hasCopies())
                ? null
                : message;
    var _ = send(a, second(first));
    time.runFor(600 * MILLISECOND);
    var _ = send(a, second(devices.get(1)));
    time.runFor(600 * MILLISECOND);

    assertThat(attempt(a, second(last)).orElseThrow().getMessage()).contains("overloaded");
    assertThat(a.log(new StreamId(last, 1, StreamKind.STATE)).entries).hasSize(1);
  }

  @Test
  void whileAThirdIsDownWritesGoOn() {
    returnFarBehind(false, devices);
    b.kill();
    copying = true;

    save(a, second(last));

    assertThat(proposedToIt).contains(last);
  }

  @Test
  void aStreamThatBeganMeanwhileIsThereWhenItHasCaughtUp() {
    returnFarBehind(false, devices.subList(0, devices.size() - 1));
    save(a, Batches.batch(last, 1, entry(1)));
    copying = true;

    assertThat(time.runUntil(c.node()::keepsUp, 20 * SECOND, MILLISECOND)).isTrue();

    assertThat(confirmedOnIt(last)).isEqualTo(1);
  }

  @Test
  void noNodeIsTakenForLevelWhileASurveyMayYetFindWhatItWasLeftOutOf() {
    returnFarBehind(false, devices);
    save(a, second(last));
    copying = true;

    assertThat(time.runUntil(c.node()::keepsUp, 20 * SECOND, MILLISECOND)).isTrue();
    time.runFor(5 * SECOND);

    assertThat(b.node().isEveryNodeLevel()).isFalse();
    assertThat(time.runUntil(b.node()::isEveryNodeLevel, 20 * SECOND, MILLISECOND)).isTrue();
  }

  @Test
  void itHasTwoFetchesOutToEachPeer() {
    returnFarBehind(false, devices);
    List<Long> askedAt = new ArrayList<>();
    cluster.network.filter =
        (_, to, message) -> {
          if (to.equals(a.name) && message.hasFetch()) {
            askedAt.add(time.now());
          }
          return message;
        };
    cluster.network.distance = (_, _) -> 100 * MILLISECOND;

    settle();

    assertThat(
            IntStream.range(1, askedAt.size()).mapToLong(i -> askedAt.get(i) - askedAt.get(i - 1)))
        .anyMatch(gap -> gap < 100 * MILLISECOND);
  }

  private static Batch.Builder second(String device) {
    return Batches.batch(device, 2, entry(2)).setClaimed(true);
  }

  private long confirmedOnIt(String device) {
    DiskImage.Log log = c.log(new StreamId(device, 1, StreamKind.STATE));
    return log == null ? 0 : log.confirmed.length();
  }

  /** It gets no copies until it is {@link #copying}. */
  private void returnFarBehind(boolean paused, List<String> missed) {
    if (paused) {
      c.pause();
    } else {
      c.kill();
    }
    time.runFor(4 * SECOND);
    List<Batch> batches =
        missed.stream().map(each -> Batches.batch(each, 1, entry(1)).build()).toList();
    assertThat(outcome(a.node().append(Batches.frame(batches))).getRefusalsList()).isEmpty();
    watchProposals();
    c.resume();
    c.start();
    time.runFor(3 * SECOND);
  }

  private void watchProposals() {
    cluster.network.filter =
        (_, to, message) -> {
          if (to.equals(c.name) && message.hasPropose()) {
            proposedToIt.add(new FlatBatches(message.getPropose()).device(0));
          }
          return to.equals(c.name) && message.hasCopies() && !copying ? null : message;
        };
  }
}
