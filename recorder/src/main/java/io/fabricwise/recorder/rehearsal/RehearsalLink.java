package io.fabricwise.recorder.rehearsal;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fabricwise.client.access.Grant;
import io.fabricwise.client.access.Role;
import io.fabricwise.client.local.RehearsedFault;
import io.fabricwise.client.local.RehearsedFault.Kind;
import io.fabricwise.wire.IngestGrpc;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.PendingWriteQueue;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.nio.channels.ClosedChannelException;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * One connection to this node's port, just inside TLS. A partition holds its bytes back and tells
 * neither end, and they arrive late if the connection outlasts it, as they would over TCP.
 */
final class RehearsalLink extends ChannelDuplexHandler {
  /**
   * An agent is a client that speaks gRPC, or asks for a direct link. Questions come over HTTP/1.1.
   */
  private record End(@Nullable String recorder, boolean agent) {}

  private final String clusterId;
  private final End self;
  private final Supplier<List<RehearsedFault>> faults;
  private final ArrayDeque<Object> unread = new ArrayDeque<>();
  private @Nullable PendingWriteQueue unwritten;
  private @Nullable End caller;
  private boolean watching;

  RehearsalLink(String clusterId, String node, Supplier<List<RehearsedFault>> faults) {
    this.clusterId = clusterId;
    this.self = new End(node, false);
    this.faults = faults;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (caller == null) {
      caller = identify(context.pipeline().get(SslHandler.class), (ByteBuf) bytes);
    }
    if (unread.isEmpty() && !isCut(caller, self)) {
      context.fireChannelRead(bytes);
    } else {
      unread.add(bytes);
      watch(context);
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    if (unwritten == null && (caller == null || !isCut(self, caller))) {
      var _ = context.write(bytes, promise);
      return;
    } else if (unwritten == null) {
      unwritten = new PendingWriteQueue(context);
    }
    unwritten.add(bytes, promise);
    watch(context);
  }

  private void watch(ChannelHandlerContext context) {
    if (!watching) {
      watching = true;
      var _ =
          context
              .executor()
              .schedule(() -> release(context), Rehearsal.POLL.toMillis(), MILLISECONDS);
    }
  }

  private void release(ChannelHandlerContext context) {
    watching = false;
    PendingWriteQueue held = unwritten;
    if (caller == null || !context.channel().isActive()) {
      unread.forEach(ReferenceCountUtil::release);
      unread.clear();
      if (held != null) {
        held.removeAndFailAll(new ClosedChannelException());
      }
      return;
    }
    if (held != null && !isCut(self, caller)) {
      unwritten = null;
      var _ = held.removeAndWriteAll();
      context.flush();
    }
    if (!unread.isEmpty() && !isCut(caller, self)) {
      while (!unread.isEmpty()) {
        context.fireChannelRead(unread.remove());
      }
      context.fireChannelReadComplete();
    }
    if (unwritten != null || !unread.isEmpty()) {
      watch(context);
    }
  }

  private boolean isCut(End from, End to) {
    for (RehearsedFault fault : faults.get()) {
      if (separates(fault, from, to) || (!fault.oneWay() && separates(fault, to, from))) {
        return true;
      }
    }
    return false;
  }

  private static boolean separates(RehearsedFault fault, End victim, End other) {
    return fault.node().equals(victim.recorder())
        && (fault.kind() == Kind.CUT_FROM_EVERYONE
            || (fault.kind() == Kind.CUT_FROM_RECORDERS && other.recorder() != null)
            || (fault.kind() == Kind.CUT_FROM_AGENTS && other.agent()));
  }

  private End identify(SslHandler tls, ByteBuf first) {
    Optional<Grant> grant;
    try {
      var certificate = (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
      grant = Grant.of(certificate, clusterId);
    } catch (SSLPeerUnverifiedException anonymous) {
      grant = Optional.empty();
    }
    boolean agent =
        ApplicationProtocolNames.HTTP_2.equals(tls.applicationProtocol())
            || first.toString(US_ASCII).startsWith("GET /" + IngestGrpc.SERVICE_NAME);
    return grant
        .filter(each -> each.role() == Role.NODE)
        .map(each -> new End(each.name(), false))
        .orElse(new End(null, agent));
  }
}
