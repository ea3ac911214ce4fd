package io.fabricwise.recorder.query;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.wire.DeviceNames;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One replica has been stopped, and a check between the other two takes seconds. */
class SlowPeerTest {
  private static final String TOR = "tor-17";
  private static final long NOW = 100 * SECOND;
  private static final Read.Traffic COUNTS =
      new Read.Traffic(TOR, new RackPair(17, 903), 20 * SECOND, 30 * SECOND);

  private final List<Replica.Request> asked = new ArrayList<>();
  private Store store;
  private ClusterHistory cluster;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    store = Store.open(folder, StoreOptions.DEFAULTS, _ -> {});
    StreamLog log = store.create(new StreamId(TOR, 2, StreamKind.STATE), 10 * SECOND);
    log.mark(new Mark(0, 50 * SECOND));
    log.confirm(new StreamLog.Confirmed(0, log.mark()));
    Streams streams =
        new FakeStreams(
            List.of("asked", "stopped"), () -> NOW, EnumSet.allOf(StreamKind.class), 2 * SECOND);
    Replica own = noting(new LocalReplica(store.history(() -> NOW), streams, Runnable::run));
    cluster = new ClusterHistory(streams, name -> name.equals("asked") ? own : Replica.GONE);
  }

  @AfterEach
  void close() throws IOException {
    store.close();
  }

  @Test
  void aSwitchWithoutCountsIsNotCalledUnreachable() {
    assertThat(unknown(COUNTS)).contains(Reason.UNRECORDED);
  }

  @Test
  void norIsATimeBeforeItsFirstKnownIncarnation() {
    assertThat(unknown(ClusterHistory.coverageOf(TOR, 5 * SECOND))).isEmpty();
  }

  @Test
  void norIsARecordThatHasYetToArrive() {
    RecordId id = new RecordId(TOR, 2, 1);

    assertThat(cluster.records(List.of(id)))
        .containsEntry(id, new Lookup.Missing<>(Reason.IN_FLIGHT));
  }

  @Test
  void aReadThatHasAResultIsNotKeptWaitingWithThem() {
    Read<?> lagging = ClusterHistory.coverageOf(TOR, 90 * SECOND);

    cluster.<Object>read(List.of(COUNTS, lagging));

    assertThat(asked)
        .filteredOn(request -> request.refresh() == Replica.Refresh.PATIENT)
        .singleElement()
        .matches(request -> request.reads().equals(List.of(COUNTS)));
  }

  @Test
  void howeverSlowThePeersHaveBeenAPlainReadIsHedgedWithinTensOfMilliseconds() {
    Replicas replicas =
        new Replicas(new FakeStreams(List.of("a"), () -> NOW, Set.of()), _ -> Replica.GONE);
    for (int i = 0; i < 200; i++) {
      replicas.learn(Duration.ofSeconds(1));
    }

    assertThat(replicas.hedgeAfter(1, false)).isLessThan(Duration.ofMillis(50));
    assertThat(replicas.hedgeAfter(1, true)).isGreaterThan(Duration.ofMillis(400));
  }

  @Test
  void aRequestWhoseCheckHasTimedOutMakesOnlyThoseThatItCannotDoWithout() {
    var _ =
        new PeerWaits(() -> () -> {})
            .of(
                () -> {
                  PeerWaits.onCheckTimedOut();
                  return cluster.<Object>read(
                      List.of(COUNTS, ClusterHistory.coverageOf(TOR, 90 * SECOND)));
                });

    assertThat(asked)
        .map(Replica.Request::refresh)
        .containsExactly(Replica.Refresh.NONE, Replica.Refresh.PATIENT);
  }

  /** C6505's kind: each such round took 4.5 s. */
  @Test
  void waitsThatComeToNothingDrawOnOneBudgetAndAnswersStillComeWhenItIsSpent() {
    Streams streams = new FakeStreams(List.of("asked"), () -> NOW, EnumSet.allOf(StreamKind.class));
    Replica own = new LocalReplica(store.history(() -> NOW), streams, Runnable::run);
    var stuck = new AtomicBoolean(true);
    Replica checking =
        new Replica() {
          @Override
          public CompletableFuture<Reply> fetch(Request request) {
            return request.refreshes() && stuck.get()
                ? new CompletableFuture<>()
                : own.fetch(request);
          }

          @Override
          public CompletableFuture<DeviceNames> devices() {
            return own.devices();
          }
        };
    cluster = new ClusterHistory(streams, _ -> checking);

    Optional<Reason> afterwards =
        new PeerWaits(() -> () -> {}, Duration.ofMillis(100))
            .of(
                () -> {
                  assertThat(unknown(COUNTS)).contains(Reason.UNREACHABLE);
                  assertThat(PeerWaits.patience()).isZero();
                  stuck.set(false);
                  return unknown(COUNTS);
                });

    assertThat(afterwards).contains(Reason.UNRECORDED);
  }

  @Test
  void aSlowCheckThatIsAnsweredDrawsNothing() {
    Duration left =
        new PeerWaits(() -> () -> {})
            .of(
                () -> {
                  assertThat(unknown(COUNTS)).contains(Reason.UNRECORDED);
                  return PeerWaits.patience();
                });

    assertThat(left).isEqualTo(Gather.LIMIT);
  }

  private Optional<Reason> unknown(Read<?> read) {
    return cluster.read(read).coverage().unknownDuring(read.since(), read.until());
  }

  private Replica noting(Replica replica) {
    return new Replica() {
      @Override
      public CompletableFuture<Reply> fetch(Request request) {
        asked.add(request);
        return replica.fetch(request);
      }

      @Override
      public CompletableFuture<DeviceNames> devices() {
        return replica.devices();
      }
    };
  }
}
