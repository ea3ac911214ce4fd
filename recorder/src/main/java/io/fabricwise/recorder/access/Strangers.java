package io.fabricwise.recorder.access;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * The connections that have not yet shown a credential. Together they get a small share of the
 * node. When it is used up the oldest goes, since refusing the newest would lock everyone out:
 * every connection begins as a stranger.
 */
final class Strangers {
  /** A stranger has nothing to send but a handshake and the headers of a few requests. */
  static final int MAX_BYTES = 64 << 10;

  /** Each may hold one of the page's files, unread. */
  static final int MAX_REQUESTS = 128;

  private final int most;
  private final SequencedMap<Channel, Stranger> oldestFirst = new LinkedHashMap<>();
  private int requests;

  Strangers(int most) {
    this.most = most;
  }

  synchronized void onAccept(Channel connection) {
    if (oldestFirst.size() == most) {
      evict(oldestFirst.firstEntry().getKey());
    }
    Stranger stranger = new Stranger();
    oldestFirst.put(connection, stranger);
    connection.pipeline().addFirst(stranger);
    var _ = connection.closeFuture().addListener(_ -> forget(connection));
  }

  /** It has shown a credential, or has closed. */
  synchronized void forget(Channel connection) {
    Stranger stranger = oldestFirst.remove(connection);
    if (stranger != null) {
      stranger.counted = false;
      requests -= stranger.underWay;
    }
  }

  synchronized void onRequest(Channel connection) {
    Stranger stranger = oldestFirst.get(connection);
    if (stranger != null) {
      stranger.underWay++;
      if (++requests > MAX_REQUESTS) {
        evict(
            oldestFirst.entrySet().stream()
                .filter(each -> each.getValue().underWay > 0)
                .findFirst()
                .orElseThrow()
                .getKey());
      }
    }
  }

  synchronized void onReplySent(Channel connection) {
    Stranger stranger = oldestFirst.get(connection);
    if (stranger != null) {
      stranger.underWay--;
      requests--;
    }
  }

  /** Whether to end it in good order now, as that of a health check, before its bytes run out. */
  synchronized boolean isHalfSpent(Channel connection) {
    Stranger stranger = oldestFirst.get(connection);
    return stranger != null && stranger.bytes > MAX_BYTES / 2;
  }

  private void evict(Channel connection) {
    forget(connection);
    Connections.close(connection);
  }

  /** Counts bytes as they arrive, since Armeria gathers some bodies before any route sees them. */
  private static final class Stranger extends ChannelInboundHandlerAdapter {
    volatile boolean counted = true;
    long bytes;
    int underWay;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      bytes += message instanceof ByteBuf read ? read.readableBytes() : 0;
      context.fireChannelRead(message);
      if (counted && bytes > MAX_BYTES) {
        counted = false;
        if (!hasCertificate(context)) {
          Connections.close(context.channel());
        }
      }
    }

    private static boolean hasCertificate(ChannelHandlerContext context) {
      SslHandler tls = context.pipeline().get(SslHandler.class);
      try {
        return tls != null
            && tls.handshakeFuture().isSuccess()
            && tls.engine().getSession().getPeerCertificates().length > 0;
      } catch (SSLPeerUnverifiedException none) {
        return false;
      }
    }
  }
}
