package io.fabricwise.agent;

import static io.fabricwise.agent.Samples.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.IngestGrpc;
import io.grpc.Server;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The agent's own threads and sockets, against three small servers that share one history. */
class GrpcAgentTest {
  private final MemoryHistory history = new MemoryHistory();
  private final MemoryTransport recorder = new MemoryTransport(history);

  @Test
  void severalThreadsRecordThroughATinyMemoryWhileANodeDies(@TempDir Path folder) throws Exception {
    ClusterFolder cluster = LocalCluster.create(folder, 3);
    List<Server> servers = List.of(serve(cluster, 0), serve(cluster, 1), serve(cluster, 2));
    ExecutorService writers = Executors.newFixedThreadPool(4);
    try (Agent agent = Agent.connect(cluster, new AgentOptions().memoryBytes(32 << 10))) {
      List<Device> devices =
          List.copyOf(
              agent.devices(IntStream.range(0, 20).mapToObj(i -> "tor-" + i).toList()).values());
      Runnable write =
          () ->
              IntStream.range(0, 5000).forEach(i -> devices.get(i % 20).insert(entry(i, i), null));
      List<CompletableFuture<Void>> running =
          Stream.generate(() -> CompletableFuture.runAsync(write, writers)).limit(4).toList();
      await()
          .pollInterval(Duration.ofMillis(1))
          .atMost(Duration.ofMinutes(1))
          .until(() -> agent.stats().acknowledgedRecords() > 1000);
      servers.get(0).shutdownNow();
      running.forEach(CompletableFuture::join);

      long now = agent.now();
      assertThat(agent.flush(Duration.ofMinutes(1))).isTrue();
      for (Device device : devices) {
        assertThat(history.export(device.name()))
            .hasSize(1000)
            .isSortedAccordingTo(StateRecord.ORDER);
        assertThat(history.coverage(device.name(), StreamKind.STATE).unknownDuring(0, now - 1))
            .isEmpty();
      }
    } finally {
      writers.shutdownNow();
      servers.forEach(Server::shutdownNow);
    }
  }

  private Server serve(ClusterFolder cluster, int index) throws IOException {
    ClusterFolder.Node node = cluster.nodes().get(index);
    return NettyServerBuilder.forAddress(
            new InetSocketAddress(node.host(), node.port()),
            TlsServerCredentials.newBuilder()
                .keyManager(cluster.asNode(node.name()).tls().identity())
                .build())
        .addService(
            new IngestGrpc.IngestImplBase() {
              @Override
              public StreamObserver<Frame> append(StreamObserver<FrameReply> replies) {
                return new Appender(replies);
              }
            })
        .build()
        .start();
  }

  private final class Appender implements StreamObserver<Frame> {
    private final StreamObserver<FrameReply> replies;

    Appender(StreamObserver<FrameReply> replies) {
      this.replies = replies;
    }

    @Override
    public void onNext(Frame frame) {
      replies.onNext(
          recorder.append(frame).toBuilder().setClusterTime(Times.of(Instant.now())).build());
    }

    @Override
    public void onError(Throwable cause) {}

    @Override
    public void onCompleted() {
      replies.onCompleted();
    }
  }
}
