package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.HOUR;
import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.streams.simulation.Batches.batch;
import static io.fabricwise.recorder.streams.simulation.Batches.record;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.wire.Batch;
import org.junit.jupiter.api.Test;

/** A founder loses power, and two clones split the other replicas while it is away. */
class FoundingPowerLossTest extends Story {
  private final Batch.Builder original = entries(1, 1).setClaimed(true);

  @Test
  void onItsReturnItDecidesBetweenThem() {
    foundAnewWithSyncsOfC(c.syncTime);

    assertThat(isDecidedOnceCIsBack()).isTrue();
  }

  @Test
  void likewiseIfItsDiskHadYetToSyncAnything() {
    foundAnewWithSyncsOfC(HOUR);

    assertThat(isDecidedOnceCIsBack()).isTrue();
  }

  /** Or an empty disk that nobody remembers could have lost the vote that decided. */
  @Test
  void aFounderThatNoPeerRemembersCastsNoVote() {
    cluster.machines.forEach(Machine::setUpAnew);
    cluster.network.filter =
        (from, _, message) ->
            from.equals(c.name) && message.hasPing()
                ? message.toBuilder()
                    .setPing(message.getPing().toBuilder().setGeneration(0))
                    .build()
                : message;
    cluster.machines.forEach(Machine::start);
    time.runFor(3 * SECOND);
    b.kill();
    assertThat(isBusy(insist(a, original))).isTrue();

    cluster.network.filter = (_, _, message) -> message;
    save(a, original);
  }

  private void foundAnewWithSyncsOfC(long syncTime) {
    long usual = c.syncTime;
    cluster.machines.forEach(Machine::wipe);
    c.syncTime = syncTime;
    cluster.machines.forEach(Machine::start);
    time.runFor(2 * SECOND);
    save(a, batch(DEVICE, 1).setBegan(T));
    c.cutPower();
    c.syncTime = usual;
    time.runFor(SECOND);
  }

  private boolean isDecidedOnceCIsBack() {
    cluster.network.filter = (_, _, message) -> carriesEntries(message) ? null : message;
    attempt(a, original);
    attempt(b, batch(DEVICE, 1, record(T + SECOND, "clone")).setClaimed(true));
    cluster.network.filter = (_, _, message) -> message;
    c.start();
    time.runFor(10 * SECOND);
    return !isBusy(insist(a, original)) && c.node().gauges().disputed().isEmpty();
  }
}
