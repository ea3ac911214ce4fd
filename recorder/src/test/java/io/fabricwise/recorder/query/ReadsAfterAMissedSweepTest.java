package io.fabricwise.recorder.query;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.store.SweepNews;
import io.fabricwise.recorder.streams.simulation.Batches;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** C1575. The node that is read has just resumed, and has had no reply to a ping. */
class ReadsAfterAMissedSweepTest {
  private static final RecordId OLD = new RecordId("app", 1, 1);
  private static final RecordId YOUNG = new RecordId("app", 1, 2);

  @Test
  void aPeerThatKnowsOfTheSweepGetsOnlyWhatItCannotHaveTaken(@TempDir Path folder)
      throws IOException {
    ClusterFolder cluster = LocalCluster.create(folder.resolve("cluster"), 1).asNode("recorder-0");
    try (Store store = Store.open(folder.resolve("store"), StoreOptions.DEFAULTS, _ -> {})) {
      StreamLog log = store.create(OLD.stream(), SECOND);
      log.append(List.of(Batches.record(SECOND, "old"), Batches.record(20 * SECOND, "young")));
      log.confirm(new StreamLog.Confirmed(2, Mark.NONE));
      store.sweepNews().note(6, 6, 0, () -> 10 * SECOND);
      SweepNews askers = new SweepNews();

      try (Server resumed = serve(store, cluster);
          RemoteReplica peer =
              new RemoteReplica(
                  new ClusterFolder.Node("recorder-0", "127.0.0.1", resumed.activeLocalPort()),
                  cluster.tls(),
                  askers)) {
        askers.note(6, 6, 0, () -> 10 * SECOND);
        assertThat(found(peer)).containsExactly(OLD, YOUNG);

        askers.note(7, 7, 0, () -> 10 * SECOND);
        assertThat(found(peer)).containsExactly(YOUNG);
      }
    }
  }

  private static List<RecordId> found(Replica peer) {
    List<RecordId> ids = List.of(OLD, YOUNG);
    var records =
        peer.fetch(new Replica.Request(List.of(), ids, List.of(), Replica.Refresh.NONE, false))
            .join()
            .records();
    return ids.stream().filter(id -> records.get(id) instanceof Lookup.Found).toList();
  }

  private static Server serve(Store store, ClusterFolder cluster) {
    File credential = cluster.credential().toFile();
    var streams = new FakeStreams(List.of("a"), () -> 30 * SECOND, EnumSet.allOf(StreamKind.class));
    var local = new LocalReplica(store.history(streams::now), streams, Runnable::run);
    var reads =
        new PeerReadService(local, Runnable::run, Runnable::run, store.sweepNews(), () -> 0);
    Server server =
        Server.builder()
            .https(new InetSocketAddress("127.0.0.1", 0))
            .tls(credential, credential)
            .service(GrpcService.builder().addService(reads).build())
            .build();
    server.start().join();
    return server;
  }
}
