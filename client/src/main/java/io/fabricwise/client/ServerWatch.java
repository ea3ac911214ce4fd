package io.fabricwise.client;

import io.fabricwise.client.access.ClusterTrust;
import io.fabricwise.client.access.Identity;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelInitializer;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Closes one outbound connection once its server's certificate has expired or been revoked. */
final class ServerWatch extends ChannelInitializer<Channel> {
  static final long PERIOD_MILLIS = 500;

  private final ClusterTrust trust;
  private @Nullable Identity server;

  ServerWatch(ClusterTrust trust) {
    this.trust = trust;
  }

  @Override
  protected void initChannel(Channel channel) {
    Runnable check =
        () -> {
          if (hasEnded(channel.pipeline().get(SslHandler.class))) {
            // From the front, since HTTP/2 would wait for its calls to end.
            var unused = channel.pipeline().firstContext().close();
          }
        };
    Future<?> watch =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(check, PERIOD_MILLIS, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    var unused = channel.closeFuture().addListener(closed -> watch.cancel(false));
  }

  private boolean hasEnded(@Nullable SslHandler tls) {
    try {
      if (server == null && tls != null && tls.handshakeFuture().isSuccess()) {
        server = trust.serverOf(tls.engine().getSession());
      }
      return server != null && trust.hasEnded(server);
    } catch (SSLPeerUnverifiedException anonymous) {
      return true;
    }
  }
}
