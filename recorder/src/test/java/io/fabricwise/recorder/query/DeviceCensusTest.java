package io.fabricwise.recorder.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StoreOptions;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.wire.DeviceNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who may say that there are no other devices. */
class DeviceCensusTest {
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final Set<StreamKind> CAUGHT_UP = EnumSet.allOf(StreamKind.class);
  private static final Set<StreamKind> BEHIND = Set.of();

  @TempDir Path folder;
  private final Map<String, Replica> up = new HashMap<>();
  private final Closer stores = Closer.create();

  @AfterEach
  void close() throws IOException {
    stores.close();
  }

  @Test
  void twoEmptiedNodesDoNotVouchForAnEmptyList() throws IOException {
    start("a", BEHIND);
    start("b", BEHIND);
    assertThat(devices().complete()).isFalse();

    confirm(hold(start("c", BEHIND), "tor-1"));
    assertThat(devices()).isEqualTo(new ClusterHistory.Devices(List.of("tor-1"), true));
  }

  @Test
  void nodesWithAnotherMapAreNoWitnesses() throws IOException {
    start("a", CAUGHT_UP);
    for (String node : List.of("b", "c")) {
      up.put(
          node,
          listing(
              CompletableFuture.completedFuture(
                  DeviceNames.newBuilder().setMapVersion(7).addCaughtUp(0).build())));
    }
    assertThat(devices().complete()).isFalse();
  }

  @Test
  void aDeviceThatIsNotConfirmedAgainAfterACrashKeepsTheListIncomplete() throws IOException {
    List<StreamLog> copies = new ArrayList<>();
    for (String node : NODES) {
      copies.add(hold(start(node, BEHIND), "tor-1"));
    }
    assertThat(devices()).isEqualTo(new ClusterHistory.Devices(List.of(), false));

    copies.forEach(DeviceCensusTest::confirm);
    assertThat(devices()).isEqualTo(new ClusterHistory.Devices(List.of("tor-1"), true));
  }

  @Test
  void whatWasNeverAcknowledgedIsLeftOutOnceThatIsCertain() throws IOException {
    hold(start("a", CAUGHT_UP), "tor-1");
    start("b", CAUGHT_UP);
    assertThat(devices()).isEqualTo(new ClusterHistory.Devices(List.of(), true));
  }

  @Test
  void aPausedNodeIsNotWaitedFor() throws IOException {
    start("a", CAUGHT_UP);
    start("b", CAUGHT_UP);
    up.put("c", listing(new CompletableFuture<>()));
    assertThat(CompletableFuture.supplyAsync(this::devices))
        .succeedsWithin(Gather.LIMIT.minusSeconds(1))
        .matches(ClusterHistory.Devices::complete);
  }

  private Store start(String node, Set<StreamKind> refreshable) throws IOException {
    Store store = Store.open(folder.resolve(node), StoreOptions.DEFAULTS, _ -> {});
    stores.register(store::close);
    up.put(
        node,
        new LocalReplica(
            store.history(() -> 9), new FakeStreams(NODES, () -> 9, refreshable), Runnable::run));
    return store;
  }

  private static StreamLog hold(Store store, String device) {
    StreamLog log = store.create(new StreamId(device, 1, StreamKind.STATE), 1);
    log.mark(new Mark(0, 5));
    return log;
  }

  private static void confirm(StreamLog log) {
    log.confirm(new StreamLog.Confirmed(0, log.mark()));
  }

  private static Replica listing(CompletableFuture<DeviceNames> devices) {
    return new Replica() {
      @Override
      public CompletableFuture<Reply> fetch(Request request) {
        return Replica.GONE.fetch(request);
      }

      @Override
      public CompletableFuture<DeviceNames> devices() {
        return devices;
      }
    };
  }

  private ClusterHistory.Devices devices() {
    return new ClusterHistory(
            new FakeStreams(NODES, () -> 9, BEHIND), node -> up.getOrDefault(node, Replica.GONE))
        .devices();
  }
}
