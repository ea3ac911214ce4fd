package io.fabricwise.recorder.node;

import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.node.SupervisedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.agent.Device;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Train;
import io.fabricwise.recorder.store.LocalHistory;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.streams.simulation.Batches;
import io.fabricwise.wire.Batch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an agent sends in the place of damaged entries goes through real nodes and their stores. */
class DamagedSpoolTest {
  private static final long T = Times.parse("2020-01-01T00:00:00Z");
  private static final String DEVICE = "tor-1";
  private static final int ROUNDS = 3;

  private final List<RecordId> ids = new ArrayList<>();
  private final Flow flow = Batches.flowThrough(new RecordId(DEVICE, 1, 1));

  @Test
  void allButTheDamagedEntryOfEachStreamIsStored(@TempDir Path directory, @TempDir Path spool)
      throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(directory, "")) {
      spoolRounds(Agent.connect(cluster.folder, options(spool)));
      damageTheSecondOfEachKind(spool.resolve("000000000001.spool1"));

      try (Agent next = Agent.connect(cluster.folder, options(spool))) {
        eventually().until(() -> next.stats().spoolBytes() == 0);
      }

      Store store = cluster.store(cluster.folder.names().getFirst());
      eventually().untilAsserted(() -> assertAllButTheSecond(store.history(() -> 0)));
      store.flush();
      assertAllButTheSecond(store.history(() -> 0));
    }
  }

  private static AgentOptions options(Path spool) {
    return new AgentOptions().startAt(T).spool(spool, 1 << 20);
  }

  private void spoolRounds(Agent agent) {
    Device device = agent.device(DEVICE);
    device.holdBack(true);
    for (int i = 0; i < ROUNDS; i++) {
      long now = agent.now();
      ids.add(device.insert(Tuple.of("route", Map.of("dst", i), Map.of()), null));
      device.ended(now, flow, new Train().add(now, 1500, i));
      agent.advanceTo(now + 10 * SECOND);
      assertThat(agent.flush(Duration.ofSeconds(60))).isTrue();
      eventually().until(() -> agent.stats().memoryBytes() == 0);
    }
    agent.abort();
  }

  private static void damageTheSecondOfEachKind(Path file) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    while (bytes.hasRemaining()) {
      byte[] body = new byte[bytes.getInt()];
      bytes.getInt();
      bytes.get(body);
      bytes.array()[bytes.position() - 1] ^=
          (byte) (Batch.parseFrom(body).getFirstSeq() == 2 ? 1 : 0);
    }
    Files.write(file, bytes.array());
  }

  private void assertAllButTheSecond(LocalHistory history) {
    Map<RecordId, Lookup<StateRecord>> found = history.records(ids);
    assertThat(ids)
        .map(id -> ((Lookup.Found<StateRecord>) found.get(id)).value().op())
        .containsExactly(Op.INSERT, Op.GAP, Op.INSERT);
    long end = T + 100 * SECOND;
    assertThat(history.read(new Read.Packets(DEVICE, flow.pair(), T, end, 100)).items()).hasSize(2);
    assertThat(history.read(new Read.Traffic(DEVICE, flow.pair(), T, end)).items()).hasSize(2);
    for (StreamKind kind : StreamKind.values()) {
      assertThat(history.coverage(DEVICE, kind).completeThrough()).isLessThan(T + 11 * SECOND);
    }
  }
}
