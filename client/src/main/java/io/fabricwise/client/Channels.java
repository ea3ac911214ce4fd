package io.fabricwise.client;

import io.fabricwise.client.access.Tls;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.util.internal.logging.InternalLoggerFactory;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.util.concurrent.TimeUnit;

/** Opens connections to a cluster's nodes. */
public final class Channels {
  /** The largest message that a node sends or accepts. */
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  private Channels() {}

  /**
   * Call this before starting a thread that opens channels. Netty would set up SLF4J there, which
   * can fail for good if another thread asks for its first logger at that moment.
   */
  public static void prepare() {
    InternalLoggerFactory.getDefaultFactory();
  }

  /** A client for the HTTP API. */
  public static HttpClient http(ClusterFolder cluster) {
    return new WatchedHttpClient(cluster.tls());
  }

  /**
   * Each call opens a connection of its own. Callbacks run on the network thread and must not
   * block. A node that has come back is found at once after {@code resetConnectBackoff()}.
   */
  public static ManagedChannel open(ClusterFolder cluster, String node) {
    ClusterFolder.Node address = cluster.node(node);
    return to(address.host(), address.port(), cluster.tls()).build();
  }

  /** The settings of every gRPC connection. */
  public static ManagedChannelBuilder<?> to(String host, int port, Tls tls) {
    return NettyChannelBuilder.forAddress(
            host,
            port,
            TlsChannelCredentials.newBuilder()
                .trustManager(tls.trust())
                .keyManager(tls.identity())
                .build())
        .eventLoopGroup(LinkThreads.GRPC.get())
        .channelFactory(() -> LinkThreads.newChannel(tls.trust()), InetSocketAddress.class)
        .directExecutor()
        .disableRetry()
        // A path through the network can fail in silence for one connection, and spare the others.
        .keepAliveTime(10, TimeUnit.SECONDS)
        .keepAliveTimeout(15, TimeUnit.SECONDS)
        .proxyDetector(unused -> null)
        .maxInboundMessageSize(MAX_MESSAGE_BYTES);
  }
}
