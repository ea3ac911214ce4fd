package io.fabricwise.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.wire.peer.PeerGrpc;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ChannelsTest {
  /** The peer opens its side of HTTP/2, and from then on its path loses everything. */
  @Test
  @Timeout(120)
  void aConnectionThatDiesInSilenceIsGivenUp(@TempDir Path directory) throws Exception {
    ClusterFolder folder = LocalCluster.create(directory, 1);
    SSLContext tls = folder.asNode("recorder-0").tls().context();
    try (ServerSocket peer =
        tls.getServerSocketFactory().createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ManagedChannel channel =
          Channels.to(LocalCluster.HOST, peer.getLocalPort(), folder.tls())
              .keepAliveTimeout(1, TimeUnit.SECONDS)
              .build();
      CompletableFuture<Status> ended = new CompletableFuture<>();
      channel
          .newCall(PeerGrpc.getSendMethod(), CallOptions.DEFAULT)
          .start(
              new ClientCall.Listener<>() {
                @Override
                public void onClose(Status status, Metadata trailers) {
                  ended.complete(status);
                }
              },
              new Metadata());
      try (SSLSocket connection = (SSLSocket) peer.accept()) {
        connection.setHandshakeApplicationProtocolSelector((socket, offered) -> "h2");
        byte[] emptySettings = {0, 0, 0, 4, 0, 0, 0, 0, 0};
        connection.getOutputStream().write(emptySettings);

        assertThat(ended.get(1, TimeUnit.MINUTES).getDescription()).contains("Keepalive failed");
      } finally {
        channel.shutdownNow();
      }
    }
  }
}
