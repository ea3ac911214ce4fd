package io.fabricwise.recorder.query;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.Reason;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.streams.Streams;
import io.fabricwise.recorder.streams.Streams.NodeStatus;
import io.fabricwise.wire.DeviceNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * W3700, W3701. The asked node has a mark past the window, and missed a gap that was stated over
 * it.
 */
class LateGapTest {
  private static final String TOR = "tor-17";
  private static final long ASKED_ABOUT = 50 * SECOND;
  private static final long NOW = 100 * SECOND;

  private static final List<NodeStatus> CAUGHT_UP =
      List.of(new NodeStatus("asked", true, true), new NodeStatus("peer", true, true));

  private long now = NOW;
  private final Streams unchecked =
      new FakeStreams(List.of("asked", "other", "peer"), () -> now, Set.of());
  private Store behind;
  private Store whole;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    behind = Store.open(folder.resolve("behind"), StoreOptions.DEFAULTS, _ -> {});
    whole = Store.open(folder.resolve("whole"), StoreOptions.DEFAULTS, _ -> {});
    var stream = new StreamId(TOR, 1, StreamKind.STATE);
    confirm(behind.create(stream, SECOND), new Mark(0, 80 * SECOND));
    StreamLog log = whole.create(stream, SECOND);
    Tuple gap = Gaps.gap(StreamKind.STATE, ASKED_ABOUT - SECOND, 90 * SECOND, "test");
    var record =
        new StateRecord(new RecordId(TOR, 1, 1), 90 * SECOND, Op.GAP, gap, "", List.of(), null);
    log.append(List.of(ByteString.copyFrom(RecordCodec.encode(record))));
    confirm(log, new Mark(1, NOW));
  }

  @AfterEach
  void close() throws IOException {
    behind.close();
    whole.close();
  }

  @Test
  void aHedgedReadOfAReplicaThatIsCatchingUpIsChecked() {
    Replica peer = replicaOf(whole);
    Replica lateAtFirst =
        new Replica() {
          @Override
          public CompletableFuture<Reply> fetch(Request request) {
            return request.refresh() == Refresh.NONE
                ? new CompletableFuture<>()
                : peer.fetch(request);
          }

          @Override
          public CompletableFuture<DeviceNames> devices() {
            return peer.devices();
          }
        };

    assertThat(unknown(lateAtFirst, true)).contains(Reason.GAP);
  }

  @Test
  void andIsNotBelievedIfTheCheckFails() {
    assertThat(unknown(Replica.GONE, true)).contains(Reason.UNREACHABLE);
  }

  @Test
  void norIsOneThatIsCutOff() {
    assertThat(unknown(Replica.GONE, false)).isPresent();
  }

  @Test
  void oneThatTakesItselfForCaughtUpIsComparedWithoutACheck() {
    assertThat(unknown(replicaOf(whole), CAUGHT_UP, false)).contains(Reason.GAP);
  }

  @Test
  void alsoIfTheGapCameWithNoNewMark() {
    confirm(behind.streamsOf(TOR).getFirst(), new Mark(0, NOW));
    now = NOW + 10 * SECOND;
    List<NodeStatus> three =
        List.of(CAUGHT_UP.getFirst(), new NodeStatus("other", true, true), CAUGHT_UP.getLast());

    // The other node, which lacks it too, replies last.
    assertThat(unknown(replicaOf(whole), three, false)).contains(Reason.GAP);
  }

  @Test
  void whileEveryNodeIsLevelOneReplicaWillDo() {
    assertThat(unknown(Replica.GONE, CAUGHT_UP, true)).isEmpty();
  }

  private Optional<Reason> unknown(Replica peer, boolean peerIsUp) {
    return unknown(
        peer,
        List.of(new NodeStatus("asked", true, false), new NodeStatus("peer", peerIsUp, true)),
        false);
  }

  private Optional<Reason> unknown(Replica peer, List<NodeStatus> nodes, boolean level) {
    Streams streams =
        Reflection.newProxy(
            Streams.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "nodes" -> nodes;
                  case "isEveryNodeLevel" -> level;
                  default -> method.invoke(unchecked, arguments);
                });
    return new ClusterHistory(streams, name -> name.equals("peer") ? peer : replicaOf(behind))
        .read(ClusterHistory.coverageOf(TOR, ASKED_ABOUT))
        .coverage()
        .unknownDuring(ASKED_ABOUT, ASKED_ABOUT);
  }

  private Replica replicaOf(Store store) {
    return new LocalReplica(store.history(() -> NOW), unchecked, Runnable::run);
  }

  private static void confirm(StreamLog log, Mark mark) {
    log.mark(mark);
    log.confirm(new StreamLog.Confirmed(log.length(), log.mark()));
  }
}
