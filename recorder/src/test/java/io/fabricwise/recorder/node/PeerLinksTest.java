package io.fabricwise.recorder.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.common.TlsKeyPair;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.access.Credential;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.recorder.cluster.KnownMap;
import io.fabricwise.recorder.streams.Network.Link;
import io.fabricwise.wire.peer.Closed;
import io.fabricwise.wire.peer.Envelope;
import io.fabricwise.wire.peer.PeerGrpc;
import io.fabricwise.wire.peer.PeerMessage;
import io.fabricwise.wire.peer.Ping;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real links to a peer that speaks only gRPC, and reads one envelope of each. */
class PeerLinksTest {
  private static final String SELF = "recorder-0";
  private static final String PEER = "recorder-1";

  private final List<PeerMessage> received = new CopyOnWriteArrayList<>();

  @Test
  void aPingPassesLinksThatAreFull(@TempDir Path directory) throws IOException {
    ClusterFolder folder = LocalCluster.create(directory, 2);
    PeerMessage bulk =
        PeerMessage.newBuilder().setMap(ByteString.copyFrom(new byte[1 << 20])).build();
    PeerMessage ping = PeerMessage.newBuilder().setPing(Ping.newBuilder().setRun(7)).build();
    List<Link> others = List.of(Link.STATE, Link.PACKETS, Link.REPAIR);
    var known = new KnownMap(folder.map(), _ -> {});

    try (var _ = stalledPeer(folder.asNode(PEER));
        var links = new PeerLinks(folder.asNode(SELF), SELF, known)) {
      others.forEach(link -> links.send(PEER, link, bulk));
      turnUntil(links, () -> received.size() == others.size());
      for (Link link : others) {
        turnUntil(links, () -> !links.send(PEER, link, bulk));
      }

      assertThat(links.send(PEER, Link.PINGS, ping)).isTrue();

      turnUntil(links, () -> received.contains(ping));
      assertThat(received).hasSize(others.size() + 1);
    }
  }

  private static void turnUntil(PeerLinks links, BooleanSupplier done) {
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(5))
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              links.tick(List.of());
              links.flush();
              return done.getAsBoolean();
            });
  }

  private Server stalledPeer(ClusterFolder folder) throws IOException {
    Credential credential = Credential.read(folder.credential());
    Server server =
        Server.builder()
            .port(
                new InetSocketAddress(LocalCluster.HOST, folder.node(PEER).port()),
                SessionProtocol.HTTPS)
            .tls(TlsKeyPair.of(credential.key(), credential.certificate()))
            .maxRequestLength(0)
            .requestTimeoutMillis(0)
            .service(GrpcService.builder().addService(new ReadsOne()).build())
            .build();
    server.start().join();
    return server;
  }

  private final class ReadsOne extends PeerGrpc.PeerImplBase implements StreamObserver<Envelope> {
    @Override
    public StreamObserver<Envelope> send(StreamObserver<Closed> closed) {
      var call = (ServerCallStreamObserver<Closed>) closed;
      call.disableAutoRequest();
      call.request(1);
      return this;
    }

    @Override
    public void onNext(Envelope envelope) {
      received.addAll(envelope.getMessagesList());
    }

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onCompleted() {}
  }
}
