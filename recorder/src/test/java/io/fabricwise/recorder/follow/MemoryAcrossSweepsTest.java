package io.fabricwise.recorder.follow;

import static io.fabricwise.model.Times.MINUTE;
import static io.fabricwise.model.Times.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fabricwise.diagnosis.index.ForwardingFilter;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.DeviceMemory;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.query.FakeStreams;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.store.SweptCopies.Taken;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * C6801. A node follows an app's home, and reads another replica. Each is swept in its own time.
 */
class MemoryAcrossSweepsTest {
  private static final String APP = "app";
  private static final Prefix RACK = Prefix.parse("10.0.1.0/24");

  /** They come to be held as a followed table, a destination's slice, and a select's result. */
  private static final Map<String, KeyFilter> KEPT =
      Map.of(
          "policy", KeyFilter.ALL,
          "route", KeyFilter.ALL.overlaps("dst", RACK),
          "acl", KeyFilter.ALL);

  private final Map<String, List<StateRecord>> versions = new HashMap<>();
  private long now = 100 * SECOND;
  private long floor;
  private Set<RecordId> doomed = Set.of();
  private int fetches;
  private Store home;
  private Store replica;
  private ClusterHistory cluster;
  private FrameWriter writer;
  private FrameReader reader;

  @BeforeEach
  void fillTheCaches(@TempDir Path folder) throws IOException {
    home = Store.open(folder.resolve("home"), StoreOptions.DEFAULTS, _ -> {});
    replica = Store.open(folder.resolve("replica"), StoreOptions.DEFAULTS, _ -> {});
    var streams = new FakeStreams(List.of("a"), () -> now, EnumSet.allOf(StreamKind.class));
    cluster = FakeStreams.historyOf(replica, streams, () -> fetches++);
    writer = new FrameWriter(home.history(() -> now), _ -> true, _ -> null);
    reader = new FrameReader(cluster.copies(), _ -> new byte[0]);
    for (int i = 0; i < FeedLimits.LEAST_INDEXED_DEVICES; i++) {
      StreamLog log = home.create(new StreamId("idle-" + i, 1, StreamKind.STATE), SECOND);
      log.mark(new Mark(0, SECOND));
      log.confirm(new StreamLog.Confirmed(0, log.mark()));
    }
    List.of(home, replica).forEach(it -> it.create(new StreamId(APP, 1, StreamKind.STATE), now));
    changeEverything(6);
    warm();
  }

  @AfterEach
  void close() throws IOException {
    home.close();
    replica.close();
  }

  @Test
  void nothingIsReadAgainAndWhatWasSweptIsGone() throws IOException {
    propose(3);
    assertAllIsInMemoryAsIn(replica);
    decide();
    assertAllIsInMemoryAsIn(replica);
    sweep(home);
    assertAllIsInMemoryAsIn(replica);
    sweep(replica);
    cluster.withheld().release();

    assertAllIsInMemoryAsIn(home);
    assertThat(memory().select(whole("acl"))).isEqualTo(versions.get("acl").subList(3, 6));
    assertThat(cluster.records(doomed).values()).containsOnly(new Lookup.Missing<>(Reason.EXPIRED));
    RecordId kept = versions.get("route").getLast().id();
    fetches = 0;
    assertThat(cluster.records(List.of(kept)).get(kept)).isInstanceOf(Lookup.Found.class);
    assertThat(fetches).isZero();
  }

  @Test
  void whatIsReadFromOneReplicaAfterASweepGoesWithTheWordOfAnother() throws IOException {
    propose(3);
    sweep(home);
    sweep(replica);
    cluster.forgetRecords();

    warm();

    assertAllIsInMemoryAsIn(home);
    assertThat(cluster.read(ClusterHistory.coverageOf(APP, now)).coverage())
        .isEqualTo(memory().coverage());
  }

  @Test
  void theFloorRisesAtTheDecisionWhicheverReplicaHasBeenSwept() throws IOException {
    propose(3);
    assertThat(floors()).containsOnly(0L);
    decide();
    assertThat(floors()).containsOnly(floor);
    sweep(replica);
    assertThat(floors()).containsOnly(floor);
  }

  @Test
  void aSweepThatIsGivenUpChangesNothing() {
    propose(3);
    cluster.withheld().release();

    assertThat(floors()).containsOnly(0L);
    assertAllIsInMemoryAsIn(home);
  }

  @Test
  void memoryResolvesNoCitationToAWithheldVersion() {
    long time = versions.get("policy").getFirst().time();
    var cited = new Read.Select(APP, "policy", KeyFilter.ALL, time, time, true);
    DeviceMemory before = memory();
    assertThat(before.select(cited)).hasSize(1);

    propose(3);
    assertThat(memory().select(cited)).isNull();
    decide();
    assertThat(before.select(cited)).isNull();
  }

  @Test
  void whatASweepHasThinnedIsNotShownWithTheFloorFromBeforeIt() throws IOException {
    DeviceMemory before = memory();
    sweepAll(3);
    assertAllIsInMemoryAsIn(home);

    assertThat(KEPT.keySet()).allMatch(relation -> before.select(whole(relation)) == null);
  }

  @Test
  void whatWasNotUsedBetweenTwoSweepsIsReadAgain() throws IOException {
    sweepAll(2);
    sweepAll(4);

    assertThat(KEPT.keySet()).allMatch(relation -> memory().select(whole(relation)) == null);
    warm();
    assertAllIsInMemoryAsIn(home);
  }

  @Test
  void soIsWhatHasMetASweepOfWhichTheNodeWasNotTold() throws IOException {
    sweepAll(2);
    assertAllIsInMemoryAsIn(home);
    floor = versions.get("acl").get(4).time() + 1;
    doomed = firstVersions(4);
    sweep(home);

    assertThat(KEPT.keySet()).allMatch(relation -> memory().select(whole(relation)) == null);
  }

  @Test
  void aReplicaThatHasMissedTheRemovalLeavesNoExpiredRecordInMemory() throws IOException {
    propose(3);
    decide();
    sweep(home);
    cluster.withheld().release();
    cluster.forgetRecords();
    warm();
    sweep(replica);

    assertThat(KEPT.keySet()).allMatch(relation -> memory().select(whole(relation)) == null);
    assertThat(cluster.records(doomed).values()).containsOnly(new Lookup.Missing<>(Reason.EXPIRED));
  }

  /** As in dating a standing fault, whose windows move with the clock. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void looksFurtherAndFurtherBackAreCutFromOneSlice(boolean swept) throws IOException {
    if (swept) {
      sweepAll(3);
    }
    now += 70 * MINUTE;
    cluster.forgetRecords();
    for (int question = 0; question < 3; question++) {
      tick();
      fetches = 0;
      long until = now;
      for (long back : List.of(15 * MINUTE, MINUTE, 50 * MINUTE, 5 * MINUTE)) {
        Read.Select look = whole("route").during(until - back, until);
        assertThat(cluster.followed().read(look).items())
            .isEqualTo(home.history(() -> now).read(look).items());
        until -= back;
      }
      assertThat(fetches).isEqualTo(question == 0 ? 3 : 0);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void noQuestionWaitsForAFeedThatIsWaitingForTheIndex() throws InterruptedException {
    long mark = now;
    Thread feed = Thread.ofPlatform().unstarted(this::tick);
    synchronized (cluster.copies().indexFeed.filterLock) {
      feed.start();
      while (feed.getState() != Thread.State.BLOCKED) {
        Thread.onSpinWait();
      }
      assertThat(memory().coverage().completeThrough()).isEqualTo(mark);
      assertThat(memory().select(whole("policy").during(0, mark))).hasSize(6);
    }
    feed.join();
  }

  private void assertAllIsInMemoryAsIn(Store store) {
    fetches = 0;
    for (String relation : KEPT.keySet()) {
      List<StateRecord> stored = store.history(() -> now).read(whole(relation)).items();
      assertThat(memory().select(whole(relation))).as(relation).isEqualTo(stored);
      assertThat(cluster.followed().read(whole(relation)).items()).as(relation).isEqualTo(stored);
    }
    assertThat(fetches).isZero();
  }

  private List<Long> floors() {
    Coverage word = requireNonNull(cluster.tables().justHeard(APP, now));
    Coverage read = cluster.read(new Read.Latest(whole("acl"), 1)).coverage();
    return List.of(word.expiredBefore(), read.expiredBefore(), memory().coverage().expiredBefore());
  }

  private DeviceMemory memory() {
    return requireNonNull(cluster.followed().inMemory(APP));
  }

  private Read.Select whole(String relation) {
    return new Read.Select(APP, relation, requireNonNull(KEPT.get(relation)), 0, now);
  }

  private void warm() {
    for (int step = 0; step < 12; step++) {
      tick();
      var _ = memory().select(whole("policy"));
      var _ = cluster.copies().loadNext(cluster);
    }
    var _ = cluster.followed().read(List.of(whole("route"), whole("acl")));
  }

  private void propose(int ofEachKey) {
    doomed = firstVersions(ofEachKey);
    floor = requireNonNull(versions.get("acl")).get(ofEachKey).time() + 1;
    cluster.withheld().hold(doomed::contains, taken(), false);
  }

  private Set<RecordId> firstVersions(int count) {
    return versions.values().stream()
        .flatMap(all -> all.stream().limit(count))
        .map(StateRecord::id)
        .collect(Collectors.toSet());
  }

  private void decide() {
    cluster.withheld().hold(doomed::contains, taken(), true);
  }

  private Map<String, Taken> taken() {
    return Map.of(APP, new Taken(floor, Forgotten.NOTHING));
  }

  private void sweepAll(int ofEachKey) throws IOException {
    propose(ofEachKey);
    decide();
    sweep(home);
    sweep(replica);
    cluster.withheld().release();
  }

  private void sweep(Store store) throws IOException {
    StreamId stream = new StreamId(APP, 1, StreamKind.STATE);
    Roaring64NavigableMap seqs = new Roaring64NavigableMap();
    doomed.forEach(id -> seqs.addLong(id.seq()));
    store.expiry().sealTail(stream);
    Forgotten rise = Forgotten.sweep(now, store.sweptCopies().taken(APP).floor());
    assertThat(store.expiry().sweep(stream, seqs, floor, rise)).isPositive();
    tick();
  }

  private void changeEverything(int times) {
    for (int i = 0; i < times; i++) {
      for (String relation : KEPT.keySet()) {
        RecordId id = new RecordId(APP, 1, home.streamsOf(APP).getFirst().length() + 1);
        Tuple tuple = Tuple.of(relation, Map.of("dst", RACK), Map.of("version", i));
        var record = new StateRecord(id, now + 1, Op.INSERT, tuple, "", List.of(), null);
        versions.computeIfAbsent(relation, _ -> new ArrayList<>()).add(record);
        ByteString encoded = ByteString.copyFrom(RecordCodec.encode(record));
        List.of(home, replica).forEach(it -> it.streamsOf(APP).getFirst().append(List.of(encoded)));
      }
      tick();
    }
  }

  private void tick() {
    now += SECOND;
    for (Store store : List.of(home, replica)) {
      StreamLog log = store.streamsOf(APP).getFirst();
      log.mark(new Mark(log.length(), now));
      log.confirm(new StreamLog.Confirmed(log.length(), log.mark()));
    }
    reader.take(writer.next(_ -> true, ForwardingFilter.NO_RACKS), now);
  }
}
