package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.streams.Streams.NodeStatus;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Kind;
import io.fabricwise.wire.StateLag;
import io.fabricwise.wire.peer.PeerMessage;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move, a return or an emptied disk costs only the shards that it touches. */
class ByShardTest extends Story {
  private final MapChanges changes = cluster.changes;

  /** C6502. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatTakesAShardOverStillSpeaksForItsOwn(boolean handedOver) {
    Machine d = fourthNode();
    String moving = deviceWhoseShard(shard -> !shard.involves(d.name));
    int number = cluster.map.numberOf(moving);
    int own = cluster.map.numberOf(deviceWhoseShard(shard -> shard.involves(d.name)));
    save(a, change(moving, 1));

    changes.drain(c);
    await(() -> shardOf(moving).involves(d.name) && (!handedOver || isHandedOver(moving)));
    lose(d, handedOver ? PeerMessage::hasHeads : PeerMessage::hasCopies);
    time.runFor(3 * SECOND);

    assertThat(shardOf(moving).move()).isNotNull();
    assertThat(d.node().stateLag()).isEqualTo(StateLag.LAG_NONE);
    assertThat(d.node().toldShards().contains(own)).isTrue();
    assertThat(d.node().toldShards().contains(number)).isFalse();
    NodeStatus seen = statusOf(d);
    assertThat(seen.caughtUp()).isFalse();
    assertThat(seen.hasCaughtUpOn(own)).isTrue();
    assertThat(seen.hasCaughtUpOn(number)).isFalse();
    assertThat(a.node().isEveryNodeLevel()).isFalse();
  }

  @Test
  void aNodeThatReturnsSpeaksForAShardOnceItHasItsChanges() {
    String other = deviceWhoseShard(shard -> true, cluster.map.numberOf(DEVICE));
    c.kill();
    save(a, entries(1, 1));
    save(a, packets(other, 1));
    lose(c, PeerMessage::hasCopies);

    c.start();
    await(() -> c.node().isReady());
    time.runFor(SECOND);

    assertThat(c.node().toldShards().contains(cluster.map.numberOf(DEVICE))).isFalse();
    assertThat(c.node().toldShards().contains(cluster.map.numberOf(other))).isTrue();
    assertThat(c.node().stateLag()).isEqualTo(StateLag.LAG_RETURNING);
    assertThat(statusOf(c).hasItsOwn()).isFalse();
  }

  @Test
  void anEmptiedNodeSpeaksForNoShardOfANodeThatIsDown() {
    Machine d = fourthNode();
    String shared = deviceWhoseShard(shard -> shard.involves(a.name) && shard.involves(b.name));
    String apart = deviceWhoseShard(shard -> !shard.involves(a.name));
    save(d, change(shared, 1));
    save(d, change(apart, 1));
    settle();

    a.kill();
    b.wipe();
    b.start();
    await(() -> b.node().toldShards().contains(cluster.map.numberOf(apart)));
    time.runFor(5 * SECOND);

    assertThat(b.log(new StreamId(apart, 1, StreamKind.STATE)).entries).hasSize(1);
    assertThat(b.node().toldShards().contains(cluster.map.numberOf(shared))).isFalse();
  }

  /** C6844. The planner's first moves have 4 MB to copy, which took a minute. */
  @Test
  void aNodeThatIsDrainedBecauseItIsSlowDoesNotHoldTheCopyingUp() {
    Machine d = fourthNode();
    String moving = deviceWhoseShard(shard -> !shard.involves(d.name));
    IntStream.rangeClosed(1, 200).forEach(seq -> save(a, packets(moving, seq)));
    cluster.network.filter = (from, _, message) -> slowing(c, from, message);
    time.runFor(SECOND);

    changes.drain(c);
    await(() -> shardOf(moving).involves(d.name));

    assertThat(time.runUntil(() -> !shardOf(moving).involves(c.name), 8 * SECOND, MILLISECOND))
        .isTrue();
  }

  /** C8204. */
  @Test
  void aShardIsNotCopiedFromSeveralPeersAtOnce() {
    Machine d = fourthNode();
    String moving = deviceWhoseShard(shard -> !shard.involves(d.name));
    IntStream.rangeClosed(1, 200).forEach(seq -> save(a, packets(moving, seq)));
    cluster.network.latency = 20 * MILLISECOND;
    long before = d.node().gauges().copiedBytes();

    changes.drain(c);
    await(() -> !shardOf(moving).involves(c.name));

    assertThat(d.node().gauges().copiedBytes() - before)
        .isCloseTo(200L * packets(moving, 1).build().getSerializedSize(), withinPercentage(10));
  }

  /** C8203. Other shards' moves make the maps of a real drain. */
  @Test
  void aBusyNodeCopiesAShardWhileTheMapKeepsChanging() {
    Machine d = fourthNode();
    String moving = deviceWhoseShard(shard -> !shard.involves(d.name));
    IntStream.rangeClosed(1, 200).forEach(seq -> save(a, packets(moving, seq)));
    cluster.network.filter =
        (from, to, message) -> {
          if (to.equals(d.name) && message.hasCopies()) {
            long wait = time.between(200 * MILLISECOND, 400 * MILLISECOND);
            time.after(wait, () -> d.inProcess(node -> node.receive(from, message)));
            return null;
          }
          return message;
        };
    changes.tamper = next -> cluster.map.next(next.members(), next.shards());

    changes.drain(c);
    await(() -> shardOf(moving).involves(d.name));

    assertThat(time.runUntil(() -> isHandedOver(moving), 10 * SECOND, MILLISECOND)).isTrue();
  }

  /** C8206. */
  @Test
  void aHoleIsFilledAtOnceWhileAHandoverLeavesTwoVoters() {
    Machine d = fourthNode();
    String moving = deviceWhoseShard(shard -> !shard.involves(d.name));
    save(a, change(moving, 1));
    lose(b, Story::carriesEntries);
    for (int seq = 2; seq <= 40; seq++) {
      save(
          a,
          Batches.batch(moving, seq, Batches.record(T + seq * SECOND, (seq + " ").repeat(9_000))));
    }
    cluster.network.filter =
        (from, to, message) ->
            to.equals(b.name) && message.hasCopies() ? null : slowing(c, from, message);
    changes.drain(c);
    await(() -> isHandedOver(moving));
    cluster.network.filter =
        (from, to, message) ->
            to.equals(d.name) && message.hasHeads() ? null : slowing(c, from, message);
    await(() -> a.node().map().shardOf(moving).handover() != null);
    long sentAt = time.now();

    save(a, change(moving, 41));

    assertThat(time.now() - sentAt).isLessThan(SECOND);
  }

  /** C6505. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCheckDoesNotWaitForAVoteThatCannotCome(boolean onTheEmptiedNode) {
    save(a, entries(1, 1));
    settle();
    a.kill();
    b.wipe();
    b.start();
    time.runFor(5 * SECOND);
    assertThat(isBusy(attempt(c, entries(2, 2)))).isTrue();
    long askedAt = time.now();

    assertThat(isCertain(onTheEmptiedNode ? b : c)).isFalse();

    assertThat(time.now() - askedAt).isLessThan(50 * MILLISECOND);
    a.start();
    settle();
    assertThat(isCertain(onTheEmptiedNode ? b : c)).isTrue();
  }

  /** C8205. */
  @Test
  void aTailThatAnEmptiedNodeMayNotTakeIsNotSentAgainAndAgain() {
    save(a, entries(1, 1));
    settle();
    a.kill();
    b.wipe();
    b.start();
    time.runFor(SECOND);
    assertThat(isBusy(attempt(c, entries(2, 2)))).isTrue();
    time.runFor(5 * SECOND);
    int[] repairs = {0};
    cluster.network.filter =
        (_, _, message) -> {
          repairs[0] += message.hasFetch() || message.hasPropose() ? 1 : 0;
          return message;
        };

    time.runFor(5 * SECOND);

    assertThat(repairs[0]).as("a fetch for each pass of the survey").isLessThan(5);
    assertThat(b.log(STREAM).entries).hasSize(1);
    assertThat(statusOf(b).hasItsOwn()).isFalse();
    a.start();
    settle();
    assertThat(shown(b)).hasSize(2);
  }

  private Machine fourthNode() {
    Machine d = changes.add();
    d.start();
    changes.start();
    await(() -> cluster.map.shards().stream().anyMatch(shard -> shard.involves(d.name)));
    await(changes::isAtRest);
    settle();
    return d;
  }

  private String deviceWhoseShard(Predicate<ClusterMap.Shard> test, int... except) {
    return IntStream.range(0, 1000)
        .mapToObj(i -> "leaf-" + i)
        .filter(device -> IntStream.of(except).noneMatch(n -> n == cluster.map.numberOf(device)))
        .filter(device -> test.test(shardOf(device)))
        .findFirst()
        .orElseThrow();
  }

  private ClusterMap.Shard shardOf(String device) {
    return cluster.map.shardOf(device);
  }

  private boolean isHandedOver(String device) {
    return shardOf(device).handover() != null;
  }

  private NodeStatus statusOf(Machine machine) {
    return c.node().nodes().stream()
        .filter(node -> node.name().equals(machine.name))
        .findAny()
        .orElseThrow();
  }

  private static Batch.Builder change(String device, long seq) {
    return Batches.batch(device, seq, entry(seq));
  }

  private static Batch.Builder packets(String device, long seq) {
    return Batches.batch(device, seq, Batches.packetBlock(T + seq * SECOND, 7_000))
        .setKind(Kind.KIND_PACKETS)
        .setBegan(T);
  }

  /** Has the node say that its changes are half a second late. */
  private static PeerMessage slowing(Machine slow, String from, PeerMessage message) {
    return from.equals(slow.name) && message.hasPing()
        ? message.toBuilder().setPing(message.getPing().toBuilder().setDelayMs(500)).build()
        : message;
  }

  private void lose(Machine target, Predicate<PeerMessage> lost) {
    cluster.network.filter =
        (_, to, message) -> to.equals(target.name) && lost.test(message) ? null : message;
  }

  private void await(BooleanSupplier condition) {
    assertThat(time.runUntil(condition, 60 * SECOND, 100)).isTrue();
  }
}
