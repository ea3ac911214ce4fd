package io.fabricwise.recorder.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.fabricwise.recorder.streams.Network.Link;
import io.fabricwise.wire.peer.Closed;
import io.fabricwise.wire.peer.Envelope;
import io.fabricwise.wire.peer.PeerGrpc;
import io.fabricwise.wire.peer.PeerMessage;
import io.fabricwise.wire.peer.Ping;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.stub.StreamObserver;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PeerLinkTest {
  private static final PeerMessage PING =
      PeerMessage.newBuilder().setPing(Ping.getDefaultInstance()).build();
  private static final PeerMessage DATA =
      PeerMessage.newBuilder().setMap(ByteString.copyFrom(new byte[1 << 20])).build();

  private final CompletableFuture<PeerMessage> first = new CompletableFuture<>();

  @Test
  void aPingGoesAheadOfAFullQueue() {
    try (Server peer =
        Server.builder()
            .http(new InetSocketAddress("127.0.0.1", 0))
            .service(GrpcService.builder().addService(new Peer()).build())
            .build()) {
      peer.start().join();
      var channel =
          Grpc.newChannelBuilderForAddress(
                  "127.0.0.1", peer.activeLocalPort(), InsecureChannelCredentials.create())
              .proxyDetector(_ -> null)
              .build();
      try (PeerLink link = new PeerLink("a", channel, _ -> {}, Link.STATE)) {
        link.connect(0);
        while (link.send(DATA)) {
          assertThat(link.isEmpty()).isFalse();
        }

        assertThat(link.send(PING)).isTrue();

        await()
            .atMost(Duration.ofMinutes(1))
            .pollInSameThread()
            .until(() -> link.flush(System.nanoTime()) > 0 && first.isDone());
        assertThat(first.join().hasPing()).isTrue();
      }
    }
  }

  private final class Peer extends PeerGrpc.PeerImplBase {
    @Override
    public StreamObserver<Envelope> send(StreamObserver<Closed> closed) {
      return new StreamObserver<>() {
        @Override
        public void onNext(Envelope envelope) {
          first.complete(envelope.getMessages(0));
        }

        @Override
        public void onError(Throwable error) {}

        @Override
        public void onCompleted() {}
      };
    }
  }
}
